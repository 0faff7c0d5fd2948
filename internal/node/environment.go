package node

import (
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/admission"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// environment is what the parts of one strand embed a pointer to. Node's own calls count as a strand.
type environment struct {
	*nodeIdentity
	host     host.StrandHost
	counters Counters
}

// nodeIdentity holds the settings and the registration, which all strands read.
type nodeIdentity struct {
	config Config
	tuning Tuning
	logger *slog.Logger

	// Only Node sets the fields of this group.
	clusterID uint64
	layout    routing.Layout
	// self and incarnation are 0 until the node has registered.
	self        ids.Node
	incarnation ids.Incarnation
	// clusterVersion is the highest that the controller or a peer has announced to this process, and at least
	// ids.MinClusterVersion.
	clusterVersion ids.ClusterVersion
	// restore is nil unless the cluster was bootstrapped to await one.
	restore *wire.RestoreState

	// background tells snapshots, catch-up, expiry and other deferrable work when to run.
	background admission.BackgroundShare
	// catchUpRate further limits the catch-up while the node's links have a queue.
	catchUpRate catchUpRate

	isStopped atomic.Bool
	// hasSpaceError is set if a disk job has failed with ENOSPC since the last checkDiskSpace.
	hasSpaceError atomic.Bool

	announcement routeAnnouncement
}

// addStrand returns the environment of a further strand.
func (e *environment) addStrand(strand host.Strand) *environment {
	return &environment{nodeIdentity: e.nodeIdentity, host: e.host.AddStrand(strand)}
}

func (e *environment) checkClusterID(envelope *wire.Envelope) error {
	if envelope.ClusterId != e.clusterID {
		return fmt.Errorf("message from cluster %016x, expected cluster %016x", envelope.ClusterId, e.clusterID)
	}
	return nil
}

func (e *environment) readWallClock() time.Time {
	if e.config.ReadWallClock == nil {
		return time.Unix(0, 0).Add(e.host.Now())
	}
	return e.config.ReadWallClock()
}

func (e *environment) isRegistered() bool { return e.incarnation != 0 }

func (e *environment) stop(err error) {
	wasStopped := e.isStopped.Swap(true)
	if !wasStopped {
		e.host.Stop(err)
	}
}

func (e *environment) isParticipant(info *wire.PartitionInfo) bool {
	return slices.Contains(replication.ListParticipants(info), uint32(e.self))
}

func (e *environment) sendEnvelope(address string, envelope *wire.Envelope) {
	e.sendEnvelopeOn(host.ChannelMain, address, envelope)
}

func (e *environment) sendEnvelopeOn(channel host.Channel, address string, envelope *wire.Envelope) {
	envelope.ClusterId, envelope.ReplyAddress = e.clusterID, e.config.Address
	e.host.Send(address, channel, envelope)
}
