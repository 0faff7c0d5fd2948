package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochkv/epochkv/internal/controller"
	"github.com/epochkv/epochkv/internal/controller/fsm"
	"github.com/epochkv/epochkv/internal/wire"
)

// NewControllerHandler serves the metrics of a controller member. It calls getSample once for each scrape.
func NewControllerHandler(getSample func() (Sample[controller.Stats], error)) http.Handler {
	return newHandler(getSample, func(w writer, stats controller.Stats) {
		w.writeMember(&stats)
		w.writeDecisions(&stats.Control.Counters)
		if stats.Control.IsLeader {
			w.writeCluster(&stats.Control)
			w.writeZones(stats.Control.Zones)
		}
	})
}

func (w writer) writeMember(stats *controller.Stats) {
	w.writeBoolean("controller_leader", "1 on the controller's leader.", stats.IsLeader)
	w.writeBoolean("controller_ready", "1 if the member votes, has caught up and knows a leader.", stats.CheckReady() == nil)
	w.writeBoolean("controller_recovering", "1 if the member waits for reports after a restart.", stats.IsRecovering)
	w.writeGauge("controller_members", "Members of the controller's group.", float64(stats.MemberCount))
	w.writeGauge("controller_term", "The member's Raft term.", float64(stats.Term))
	w.writeGauge("controller_applied_index", "The last Raft index that the member has applied.", float64(stats.AppliedIndex))
	w.writeGauge("controller_log_bytes", "Size of the member's write-ahead log.", float64(stats.LogBytes))
	w.writeGauge("controller_pending_write_age_seconds", "Age of the oldest write that is not durable yet.", stats.OldestWriteAge.Seconds())
	w.writeCounter("controller_leader_changes_total", "Leader changes that the member has seen.", stats.LeaderChangeCount)
}

func (w writer) writeDecisions(counters *fsm.Counters) {
	w.writeCounter("controller_registrations_total", "Node starts that the member has applied.", counters.Registrations)
	w.writeCounter("controller_activations_total", "Completed epoch changes that the member has applied.", counters.Activations)
	w.writeCounter("controller_adoptions_total", "Epochs that the map lacked, and has taken from a node.", counters.Adoptions)
	w.writeCounter("controller_splits_total", "Splits that the member has applied.", counters.Splits)
	w.writeCounter("controller_failovers_total", "Failovers that the member began as the leader.", counters.Failovers)
	w.writeCounter("controller_superseded_changes_total", "Stalled epoch changes that the member superseded as the leader.", counters.Supersessions)
	w.writeCounter("controller_plans_total", "Repairs, moves and splits that the member planned as the leader.", counters.Plans)
	w.writeCounter("controller_abandoned_plans_total", "Plans that the member abandoned as the leader.", counters.AbandonedPlans)
}

// writeCluster emits the series that only the leader knows. On a follower they are absent, because 0 would be wrong.
func (w writer) writeCluster(stats *fsm.Stats) {
	w.writeGauge("cluster_nodes", "Registered nodes, without removed ones.", float64(stats.NodeCount))
	w.writeGauge("cluster_up_nodes", "Nodes that report to the leader.", float64(stats.UpNodeCount))
	w.writeGauge("cluster_slow_nodes", "Nodes that are slower than their peers, or on probation after that.",
		float64(stats.SlowNodeCount))
	w.writeGauge("cluster_partitions", "Partitions.", float64(stats.PartitionCount))
	w.writeGauge("cluster_serving_partitions", "Partitions whose owner serves with a quorum.", float64(stats.ServingPartitionCount))
	w.writeGauge("cluster_waiting_partitions", "Partitions that do not serve, and have an absent member.",
		float64(stats.WaitingPartitionCount))
	w.writeGauge("cluster_degraded_partitions", "Serving partitions with fewer than three current copies.", float64(stats.DegradedPartitionCount))
	w.writeGauge("cluster_changing_partitions", "Partitions with a planned or begun change.", float64(stats.ChangingPartitionCount))
	w.writeGauge("cluster_mismatched_partitions", "Partitions whose copies have different state hashes.", float64(stats.HashMismatchCount))
	w.writeGauge("cluster_records", "Records, each counted once.", float64(stats.RecordCount))
	w.writeGauge("cluster_live_bytes", "Size of the records, each counted once.", float64(stats.LiveBytes))
}

// writeZones names its label cluster_zone, because service discovery often gives each target a label zone.
func (w writer) writeZones(zones []*wire.ZoneStatus) {
	stateValues := map[string]float64{"up": 0, "slow": 1, "down": 2}
	riskValues := map[string]float64{wire.VerdictYes: 0, wire.VerdictUnknown: 0.5, wire.VerdictNo: 1}
	for _, zone := range zones {
		labels := prometheus.Labels{"cluster_zone": zone.Name}
		w.writeLabeledGauge("zone_state", "0 if the zone is up, 1 if it is slow, and 2 if it is down.", labels, stateValues[zone.State])
		w.writeLabeledGauge("zone_up_nodes", "Nodes of the zone that report to the leader.", labels, float64(zone.UpNodeCount))
		w.writeLabeledGauge("zone_owned_partitions", "Partitions whose owner is in the zone.", labels, float64(zone.OwnerCount))
		for _, check := range zone.LossChecks {
			w.writeLabeledGauge("zone_loss_risk", "0 if the cluster could lose the zone now, 1 if not, and 0.5 if that is unknown.",
				prometheus.Labels{"cluster_zone": zone.Name, "subject": check.Subject}, riskValues[check.Verdict])
		}
	}
}
