package node

import (
	"reflect"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/latency"
	"github.com/epochkv/epochkv/internal/node/admission"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/replication"
)

// enumCapacity exceeds the highest api.Operation and api.Status.
const enumCapacity = 64

// Counters counts events since the node started.
type Counters struct {
	// Requests counts evaluated requests by api.Operation, and Responses all responses by api.Status.
	Requests, Responses [enumCapacity]uint64
	// LeaseIncidents counts, by kv.LeaseIncident, those that the node has evaluated as an owner.
	LeaseIncidents [kv.LeaseIncidentCount]uint64

	HeldRequests, RelayedRequests                                           uint64
	ReplicaReads, RedirectedReplicaReads                                    uint64
	LogSyncs                                                                uint64
	SnapshotsSaved, SnapshotsInstalled, SnapshotFailures, SnapshotBytesSent uint64
	Forks, Deletions, ProvisionalEpochs                                     uint64
	MarkerRestarts, DamagedLogs, DamagedCopies                              uint64
	DatagramHeartbeats, SessionChecks                                       uint64
	HashComparisons, HashMismatches                                         uint64

	// ReadLatency and WriteLatency run from a request's evaluation to the release of its response.
	ReadLatency, WriteLatency, LogWriteLatency latency.Histogram
	// QueueDelay has one sample for each batch of requests.
	QueueDelay latency.Histogram
	// PeerRoundTrip has one sample for each message from a peer.
	PeerRoundTrip latency.Histogram
	// ReceivedRequests counts the requests from clients, relayed ones included.
	ReceivedRequests uint64
}

func (c *Counters) countRequest(operation api.Operation) { c.Requests[operation]++ }

func (c *Counters) countResponse(status api.Status) { c.Responses[status]++ }

// Stats is a view of a node at one moment.
type Stats struct {
	Counters
	Replication replication.Counters
	Feed        kv.FeedStats
	// Rejections counts the requests that were not admitted, by admission.Reason.
	Rejections   [admission.ReasonCount]uint64
	IsOverloaded bool

	IsRegistered, IsStopping, IsDiskStalled, IsOverQuota bool
	// CopyCount includes RecoveringCount and OwnedCount.
	CopyCount, RecoveringCount, OwnedCount, HashMismatchCount int
	// ProvisionalCount counts the owned partitions that are served provisionally.
	ProvisionalCount                                  int
	UnreachablePeerCount, PendingCount, RecordCount   int
	LiveBytes, MemoryBytes, LogMemoryBytes, DiskBytes int64
	HistoryBytes                                      int64
	// MemoryQuotaUsage and DiskQuotaUsage are ratios, and 0 without a quota.
	MemoryQuotaUsage, DiskQuotaUsage float64
	// Namespaces covers the owned partitions.
	Namespaces kv.NamespaceUsage
}

// GetStats is called like a method of host.Process.
func (n *Node) GetStats() Stats {
	stats := Stats{
		Counters:     n.counters,
		IsRegistered: n.isRegistered(), IsStopping: n.isStopping,
		IsDiskStalled: n.resources.isDiskStalled, IsOverQuota: n.resources.isOverQuota,
		UnreachablePeerCount: len(n.peers.detector.listUnreachable()),
		MemoryBytes:          n.resources.memoryBytes, DiskBytes: n.resources.diskBytes,
		MemoryQuotaUsage: n.resources.memoryQuotaUsage, DiskQuotaUsage: n.resources.diskQuotaUsage,
	}
	addCounts(&stats.Counters, &n.log.counters)
	for _, s := range n.shards {
		addCounts(&stats.Counters, &s.counters)
		addCounts(&stats.Replication, &s.replication.Counters)
		addCounts(&stats.Rejections, &s.admission.RejectionCounts)
		stats.PendingCount += s.admission.PendingCount
		stats.IsOverloaded = n.ledger.IsOverloaded()
	}
	n.partitions.fillStats(&stats)
	return stats
}

// addCounts adds each number in part to the same number in total. T consists of uint64s, arrays and structs.
func addCounts[T any](total, part *T) {
	addValues(reflect.ValueOf(total).Elem(), reflect.ValueOf(part).Elem())
}

func addValues(total, part reflect.Value) {
	switch total.Kind() {
	case reflect.Struct:
		for index := range total.NumField() {
			addValues(total.Field(index), part.Field(index))
		}
	case reflect.Array:
		for index := range total.Len() {
			addValues(total.Index(index), part.Index(index))
		}
	default:
		total.SetUint(total.Uint() + part.Uint())
	}
}

// fillStats sets the fields of stats that describe partitions and their requests.
func (s *partitionSet) fillStats(stats *Stats) {
	stats.PendingCount += len(s.held.requests)
	stats.Feed = s.feed.GetStats()
	for _, p := range s.partitionList {
		if !p.copy.GetState().HasCopy {
			continue
		}
		stats.CopyCount++
		if !p.copy.IsCurrent() {
			stats.RecoveringCount++
		}
		if p.serving != nil {
			stats.OwnedCount++
			p.serving.evaluator.AddNamespaceUsage(&stats.Namespaces)
		}
		if p.copy.IsServingProvisionally() {
			stats.ProvisionalCount++
		}
		if p.hasHashMismatch {
			stats.HashMismatchCount++
		}
		stats.RecordCount += p.store.RecordCount()
		stats.HistoryBytes += int64(p.store.HistoryBytes())
		stats.LiveBytes += p.store.LiveBytes()
		stats.LogMemoryBytes += int64(p.copy.Log().Bytes())
	}
}
