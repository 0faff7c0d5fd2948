package node

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

const (
	// Of each kind of incident, maxLoggedIncidentCount are logged in each incidentLogWindow. The others cost only
	// an increment, so logging does not slow a mass expiry.
	maxLoggedIncidentCount = 20
	incidentLogWindow      = 10 * time.Second
	// maxReportedNameBytes bounds a key or a holder in a log record or a traffic sample.
	maxReportedNameBytes = 200
)

var incidentMessages = [kv.LeaseIncidentCount]string{
	kv.LeaseExpired: "lease expired", kv.LeaseRevoked: "lease revoked", kv.LeaseRenewedLate: "lease renewed late",
	kv.FenceReset: "fence reset", kv.LeaseDelayShortened: "lease delay shortened", kv.LeaseDelayStarted: "lease delay started",
}

// leaseMonitor counts and logs the lease incidents of a shard's partitions. It implements kv.LeaseMonitor.
type leaseMonitor struct {
	*environment
	window *incidentWindow
}

// incidentWindow counts the incidents of all shards since startedAt.
type incidentWindow struct {
	startedAt time.Duration
	counts    [kv.LeaseIncidentCount]atomic.Int64
}

func (m *leaseMonitor) ReadWallClock() time.Time { return m.readWallClock() }

func (m *leaseMonitor) ObserveIncident(incident kv.LeaseIncident, lease *records.Record, remaining time.Duration) {
	m.counters.LeaseIncidents[incident]++
	count := m.window.counts[incident].Add(1)
	if count > maxLoggedIncidentCount {
		return
	}
	attributes := []any{"key", string(truncateName(lease.Key.Name))}
	if incident < kv.FenceReset {
		attributes = append(attributes, "holder", string(truncateName(lease.Holder)), "ttl_ms", lease.TTLMs, "remaining_ms", remaining.Milliseconds())
	}
	if len(lease.Actor) > 0 {
		attributes = append(attributes, "actor", string(lease.Actor))
	}
	m.logger.Info(incidentMessages[incident], attributes...)
}

// advance starts the next window if it is due, and logs the number of incidents that the last one suppressed.
func (w *incidentWindow) advance(now time.Duration, logger *slog.Logger) {
	if now-w.startedAt < incidentLogWindow {
		return
	}
	for incident := range w.counts {
		count := w.counts[incident].Swap(0)
		if count > maxLoggedIncidentCount {
			logger.Warn("lease records suppressed",
				"record", incidentMessages[incident], "suppressed_count", count-maxLoggedIncidentCount)
		}
	}
	w.startedAt = now
}

func truncateName(name []byte) []byte { return name[:min(len(name), maxReportedNameBytes)] }
