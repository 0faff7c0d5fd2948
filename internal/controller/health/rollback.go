package health

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// If a majority of the controller's members lose their disks, the map can lack committed changes. An epoch from that map
// could seal former members, and serve beside the real owner. So a partition stops changing once a report is ahead of it.
//
// A leader that is deposed, or has yet to apply a commit, sees such reports too. Its proposals then fail their precondition.

// RollbackEvidence is what the reports have shown to be missing from a partition's record.
type RollbackEvidence struct {
	// lostChangeRevision is the last revision of the record that lacked a split or a change of members, which
	// the node at the address LostChangeReporter reported at LostChangeAt.
	lostChangeRevision uint64
	LostChangeReporter string
	LostChangeAt       time.Duration
	// HasLostMove is set once such a node was no participant.
	HasLostMove bool
	// OutdatedRevision is the last revision of the record that lacked any change.
	OutdatedRevision uint64
}

// IsFrozen reports whether the record of p is known to lack a split or a change of members.
func (h *View) IsFrozen(p *state.Partition) bool {
	return p.IsRolledBack || h.GetEvidence(p).lostChangeRevision == p.Info.Revision
}

// ForgetSilentUnregisteredNodes removes the addresses that no longer report from UnregisteredAt.
func (h *View) ForgetSilentUnregisteredNodes() {
	maps.DeleteFunc(h.UnregisteredAt, func(_ string, reportedAt time.Duration) bool {
		return h.clock.Now()-max(reportedAt, h.ListeningSince) > h.policy.SilenceTimeout
	})
}

// MayLackEpoch reports whether, if the controller has lost commands, an epoch after the active one of p can have served.
func (h *View) MayLackEpoch(p *state.Partition) bool {
	return p.Info.Active != nil && (p.Info.Target != nil || h.GetHighestPromise(p) > p.Info.Active.Number)
}

// DetectRollback compares report with the map, and returns the partitions whose records lack a change.
// The registry need not have its node or its incarnation.
func (h *View) DetectRollback(address string, report *wire.Report) (affected []*state.Partition) {
	if n := h.FindNode(report.Node); n == nil {
		h.UnregisteredAt[strings.Clone(address)] = h.clock.Now()
	} else if report.Incarnation > n.Info.Incarnation {
		h.GetHealth(n).HasLostRegistration, h.GetHealth(n).discardedReportAt = true, h.clock.Now()
	}
	h.ReportedRevision = max(h.ReportedRevision, report.KnownRevision, report.Incarnation)
	for _, copyReport := range report.Copies {
		h.ReportedRevision = max(h.ReportedRevision, copyReport.InfoRevision)
		id, p, exists := h.Partitions.FindCovering(routing.Partition(copyReport.Partition))
		if !exists {
			continue
		}
		hasLaterEpoch := copyReport.GetLast().GetEpoch() > p.GetLatestEpoch().Number
		isOutsider := func() bool { return !slices.Contains(replication.ListParticipants(p.Info), report.Node) }
		switch {
		case uint64(id) != copyReport.Partition, hasLaterEpoch && isOutsider():
			h.GetEvidence(p).lostChangeRevision, h.GetEvidence(p).LostChangeReporter, h.GetEvidence(p).LostChangeAt = p.Info.Revision, address, h.clock.Now()
			h.GetEvidence(p).HasLostMove = h.GetEvidence(p).HasLostMove || isOutsider()
		case hasLaterEpoch || copyReport.InfoRevision > p.Info.Revision:
			h.GetEvidence(p).OutdatedRevision = p.Info.Revision
		default:
			continue
		}
		affected = append(affected, p)
	}
	return affected
}

// GetEvidence returns what the reports have shown to be missing from the record of p.
func (h *View) GetEvidence(p *state.Partition) *RollbackEvidence { return h.evidence.Get(p) }
