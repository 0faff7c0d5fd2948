package metrics

import (
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/latency"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/node/admission"
	"github.com/epochkv/epochkv/internal/node/kv"
)

// NewNodeHandler serves the metrics of a storage node. It calls getSample once for each scrape.
func NewNodeHandler(getSample func() (Sample[node.Stats], error)) http.Handler {
	return newHandler(getSample, func(w writer, stats node.Stats) {
		w.writeRequests(&stats)
		w.writeStages(&stats)
		w.writeAdmission(&stats)
		w.writeWatches(&stats)
		w.writeLeases(&stats)
		w.writeCopies(&stats)
		w.writeStorage(&stats)
		w.writeNamespaces(&stats)
	})
}

func (w writer) writeRequests(stats *node.Stats) {
	for value, name := range api.Operation_name {
		if value != int32(api.Operation_OPERATION_UNSPECIFIED) {
			w.writeLabeledCounter("requests_total", "Requests that the node evaluated as the owner.",
				prometheus.Labels{"operation": formatEnum(name)}, stats.Requests[value])
		}
	}
	for value, name := range api.Status_name {
		w.writeLabeledCounter("responses_total", "Responses, rejections and redirects included.",
			prometheus.Labels{"status": formatEnum(name)}, stats.Responses[value])
	}
	const durationHelp = "Time from a request's evaluation until its response was released."
	w.writeHistogram("request_duration_seconds", durationHelp, prometheus.Labels{"kind": "read"}, &stats.ReadLatency)
	w.writeHistogram("request_duration_seconds", durationHelp, prometheus.Labels{"kind": "write"}, &stats.WriteLatency)
	w.writeGauge("pending_requests", "Requests that wait for a commit, a confirmation or an epoch change.", float64(stats.PendingCount))
	w.writeCounter("datagram_heartbeats_total", "Heartbeats that the node sent over UDP because a link had stalled.", stats.DatagramHeartbeats)
	w.writeCounter("session_checks_total", "Questions about the session of an attached record.", stats.SessionChecks)
	w.writeCounter("held_requests_total", "Requests that were held during an epoch change.", stats.HeldRequests)
	w.writeCounter("replica_reads_total", "Reads that the node answered as a replica.", stats.ReplicaReads)
	w.writeCounter("relayed_requests_total", "Requests that the node relayed to their owner.", stats.RelayedRequests)
}

func (w writer) writeStages(stats *node.Stats) {
	w.writeHistogram("peer_round_trip_seconds", "Round trip to another node, with the queues of both.",
		nil, &stats.PeerRoundTrip)
	w.writeHistogram("link_send_delay_seconds", "Wait of a sampled message to a member until its write.",
		nil, new(latency.LinkSend.GetHistogram()))
	w.writeHistogram("response_delay_seconds", "Wait of a sampled batch of responses for its event loop.",
		nil, new(latency.Response.GetHistogram()))
}

func (w writer) writeAdmission(stats *node.Stats) {
	w.writeCounter("received_requests_total", "Native and relayed requests that reached the node.", stats.ReceivedRequests)
	for reason := admission.ReasonNone + 1; reason < admission.ReasonCount; reason++ {
		w.writeLabeledCounter("rejections_total", "Requests that were not admitted.",
			prometheus.Labels{"reason": reason.String()}, stats.Rejections[reason])
	}
	w.writeHistogram("queue_delay_seconds", "Wait of a batch of requests until its admission, in sockets too.",
		nil, &stats.QueueDelay)
	w.writeBoolean("overloaded", "1 while the node limits its clients because of its queue delay.", stats.IsOverloaded)
}

func (w writer) writeLeases(stats *node.Stats) {
	counts := stats.LeaseIncidents
	w.writeCounter("lease_expiries_total", "Leases that ended because they were not renewed.", counts[kv.LeaseExpired])
	w.writeCounter("lease_revocations_total", "Leases that an administrator revoked.", counts[kv.LeaseRevoked])
	w.writeCounter("lease_late_renewals_total", "Renewals with less than a quarter of the TTL remaining.",
		counts[kv.LeaseRenewedLate])
}

func (w writer) writeWatches(stats *node.Stats) {
	w.writeGauge("watch_streams", "Streams on which the node pushes events.", float64(stats.Feed.StreamCount))
	w.writeGauge("watches", "Watches in those streams.", float64(stats.Feed.WatchCount))
	w.writeCounter("watch_fallbacks_total", "Times that a watch left its stream in a partition to read the history.", stats.Feed.FallbackCount)
	w.writeGauge("watch_history_bytes", "Memory of the copies' watch history.", float64(stats.HistoryBytes))
}

func (w writer) writeCopies(stats *node.Stats) {
	w.writeBoolean("node_registered", "1 once the node has registered with the controller.", stats.IsRegistered)
	w.writeGauge("copies", "Copies of partitions on the node.", float64(stats.CopyCount))
	w.writeGauge("recovering_copies", "Copies that count toward no quorum yet.", float64(stats.RecoveringCount))
	w.writeGauge("owned_partitions", "Partitions that the node serves.", float64(stats.OwnedCount))
	w.writeGauge("provisional_partitions", "Partitions that the node serves without their activation by the controller.", float64(stats.ProvisionalCount))
	w.writeGauge("unreachable_peers", "Nodes that share a partition with this one, and do not answer it.", float64(stats.UnreachablePeerCount))
	w.writeGauge("mismatched_copies", "Copies whose state hash differs from their owner's.", float64(stats.HashMismatchCount))
	w.writeCounter("hash_comparisons_total", "Comparisons of a copy's state hash with its owner's.", stats.HashComparisons)
	w.writeCounter("hash_mismatches_total", "Times at which a copy began to differ from its owner.", stats.HashMismatches)
}

func (w writer) writeStorage(stats *node.Stats) {
	w.writeGauge("records", "Records in the node's copies.", float64(stats.RecordCount))
	w.writeGauge("live_bytes", "Size of the records in the node's copies.", float64(stats.LiveBytes))
	w.writeGauge("memory_bytes", "Memory of the copies, with indexes, request outcomes and watch history.", float64(stats.MemoryBytes))
	w.writeGauge("log_memory_bytes", "Log entries kept in memory for lagging followers.", float64(stats.LogMemoryBytes))
	w.writeGauge("disk_bytes", "Size of the write-ahead log and the snapshots.", float64(stats.DiskBytes))
	w.writeGauge("memory_quota_usage_ratio", "Used part of the memory quota. Above 1, growth is rejected.", stats.MemoryQuotaUsage)
	w.writeGauge("disk_quota_usage_ratio", "Used part of the disk quota. Above 1, growth is rejected.", stats.DiskQuotaUsage)
	w.writeBoolean("over_quota", "1 while the node rejects growth.", stats.IsOverQuota)
	w.writeBoolean("disk_stalled", "1 while a log write has been running for over 2 s.", stats.IsDiskStalled)
	w.writeHistogram("log_write_duration_seconds", "Duration of one durable write of the log.", nil, &stats.LogWriteLatency)
	w.writeCounter("snapshots_saved_total", "Snapshots written to shorten the log.", stats.SnapshotsSaved)
	w.writeCounter("snapshots_installed_total", "Snapshots received from other nodes.", stats.SnapshotsInstalled)
	w.writeCounter("snapshot_failures_total", "Snapshots that could not be written.", stats.SnapshotFailures)
	w.writeCounter("snapshot_sent_bytes_total", "Snapshot data sent to other nodes.", stats.SnapshotBytesSent)
	w.writeGauge("damaged_at_start", "Logs and copies that the node found damaged when it started.", float64(stats.DamagedLogs+stats.DamagedCopies))
}

// formatEnum turns OPERATION_LEASE_RENEW into lease_renew.
func formatEnum(name string) string {
	_, suffix, _ := strings.Cut(name, "_")
	return strings.ToLower(suffix)
}

func (w writer) writeHistogram(name, help string, labels prometheus.Labels, histogram *latency.Histogram) {
	buckets := map[float64]uint64{}
	var totalCount uint64
	for index, count := range histogram.Counts {
		totalCount += count
		if index < latency.BucketCount {
			buckets[(latency.FirstBucketBound << index).Seconds()] = totalCount
		}
	}
	sumSeconds := float64(histogram.SumMicroseconds) * time.Microsecond.Seconds()
	w <- prometheus.MustNewConstHistogram(describe(name, help, labels), totalCount, sumSeconds, buckets)
}
