package node

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
)

// journal/hot-keys.md has the reasons for these values.
const (
	// A partition's reads are not spread below minReadRate per second, or below minReadShare of its owner's requests.
	minReadRate  = 1000
	minReadShare = 0.25
	// A replica gets reads if the owner would otherwise have spreadLoadRatio times the replica's other requests.
	spreadLoadRatio = 1.5
	// spreadHysteresis multiplies all thresholds for a replica that already gets reads.
	spreadHysteresis = 0.8
)

// readSpreader selects the replicas to which an owner asks its clients to send a share of their GETs.
// That affects only cost: a replica's answer is linearizable whether it is selected or not.
type readSpreader struct {
	// replicas is in the order of the route.
	replicas []spreadReplica
	// readCount counts the GETs that the owner has received since the last measurement.
	readCount uint64
	// replicaReadRatio is the number of GETs that replicas served for each of the owner's, at the last measurement.
	replicaReadRatio float64
	// mask is the read_replicas of the owner's responses.
	mask uint32
}

type spreadReplica struct {
	node      ids.Node
	readCount uint64
	// hasSpareCapacity is true if its load, relative to the owner's, calls for a share.
	hasSpareCapacity bool
}

func newReadSpreader(members []uint32, owner ids.Node) (spreader readSpreader) {
	for _, member := range members {
		if ids.Node(member) != owner {
			spreader.replicas = append(spreader.replicas, spreadReplica{node: ids.Node(member)})
		}
	}
	return spreader
}

func (r *readSpreader) countReplicaReads(node ids.Node, readCount uint64) {
	for index := range r.replicas {
		if r.replicas[index].node == node {
			r.replicas[index].readCount += readCount
		}
	}
}

// compareLoads decides from the last elapsed time which replicas have spare capacity. It compares the request rates
// that the nodes would have if the owner served all of the partition's reads, so that its decision does not feed back.
func (r *readSpreader) compareLoads(elapsed time.Duration, ownRate float64, getRate func(ids.Node) float64) {
	replicaReadRate := 0.0
	for _, replica := range r.replicas {
		replicaReadRate += float64(replica.readCount) / elapsed.Seconds()
	}
	readRate, unspreadRate := float64(r.readCount)/elapsed.Seconds()+replicaReadRate, ownRate+replicaReadRate
	for index := range r.replicas {
		replica, factor := &r.replicas[index], 1.0
		if replica.hasSpareCapacity {
			factor = spreadHysteresis
		}
		otherRate := getRate(replica.node) - float64(replica.readCount)/elapsed.Seconds()
		replica.hasSpareCapacity = readRate >= factor*max(minReadRate, minReadShare*unspreadRate) &&
			unspreadRate >= factor*spreadLoadRatio*otherRate
		replica.readCount = 0
	}
	r.readCount, r.replicaReadRatio = 0, replicaReadRate/max(readRate-replicaReadRate, 1)
}

func (o *ownerState) measureReadLoad(elapsed time.Duration) {
	s := o.partition.shard
	o.spreader.compareLoads(elapsed, s.peers.getRequestRate(s.self), s.peers.getRequestRate)
}

// selectReadReplicas selects the replicas that have spare capacity, and would answer promptly.
func (o *ownerState) selectReadReplicas(inSyncFollowers []uint32) {
	p, s := o.partition, o.partition.shard
	o.spreader.mask = 0
	for index, replica := range o.spreader.replicas {
		// With a read lease, the owner answers one round trip sooner than a replica.
		isUseful := replica.hasSpareCapacity && !s.config.UsesReadLeases
		if isUseful && slices.Contains(inSyncFollowers, uint32(replica.node)) && s.peers.canServeReads(replica.node) &&
			p.copy.GetReadIndex(replica.node, o.epoch) != 0 {
			o.spreader.mask |= 2 << index
		}
	}
}

// getRequestRate returns the client requests per second of node, which can be this one.
func (s *peerSet) getRequestRate(node ids.Node) float64 {
	if p := s.byNode[node]; p != nil && node != s.self {
		return float64(p.requestRate)
	}
	return float64(s.delays.getRequestRate())
}

// getAnnouncedRequestRate returns the requests_per_second of the node's peer messages. It is 0 while the controller has
// marked the node as slow, so that no owner takes the load that it has handed over for spare capacity.
func (n *Node) getAnnouncedRequestRate() uint64 {
	if n.controller.ownershipLimits.GetProbationMs() != 0 {
		return 0
	}
	return max(n.peers.delays.getRequestRate(), 1)
}

// canServeReads reports whether node is a staying peer that supports reads at replicas, and is not slow.
func (s *peerSet) canServeReads(node ids.Node) bool {
	return s.isStayingPeer(uint32(node)) && s.byNode[node].requestRate != 0 && !s.byNode[node].timer.isSlow()
}
