package fsm

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// exchangeClusterKeys takes the keys out of report, and returns those for its answer. The keys are in no log or snapshot,
// so they reach no disk, and survive the loss of the controller. Below cluster version 4 there are none, because
// clients with a ticket expect every node to answer a join.
func (l *leader) exchangeClusterKeys(report *wire.Report) []*wire.ClusterKey {
	now := l.clock.Now()
	l.authorities.Add(report.Authorities, now)
	if l.policy.ListAuthorities != nil {
		l.authorities.Add(l.policy.ListAuthorities(), now)
	}
	trusted := l.authorities.List(now)
	l.clusterKeys.Merge(report.ClusterKeys, trusted, now)
	report.ClusterKeys = nil
	if l.policy.KeySource != nil && (!l.clusterKeys.IsEmpty() || !l.awaitsReport()) {
		l.clusterKeys.RotateIfDue(l.policy.KeySource, l.ClusterVersion >= ids.ClusterVersion5, trusted, now)
	}
	return l.clusterKeys.Export(now)
}

// awaitsReport reports whether a node that may hold keys has yet to report to this leader.
func (l *leader) awaitsReport() bool {
	return slices.ContainsFunc(l.Nodes, func(n *state.Node) bool {
		return !n.Info.IsRemoved && l.health.GetReport(n) == nil && !l.health.IsSilent(n)
	})
}
