package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochkv/epochkv/internal/daemon/etcdapi"
	"github.com/epochkv/epochkv/internal/node"
)

func (w writer) writeNamespaces(stats *node.Stats) {
	w.writeGauge("namespaces", "Namespaces in the partitions that the node serves.", float64(stats.Namespaces.Count))
	w.writeGauge("namespace_quota_usage_ratio", "Used part of the quota of the fullest of those namespaces. At 1, puts are rejected.",
		stats.Namespaces.HighestQuotaUsage)
}

func (w writer) writeEtcd(stats *etcdapi.Stats) {
	for code, count := range stats.CallCounts {
		w.writeLabeledCounter("etcd_calls_total", "Unary calls of the etcd listener, by their gRPC code.", prometheus.Labels{"code": code}, count)
	}
	w.writeGauge("etcd_watches", "Open watches of the etcd listener.", float64(stats.WatchCount))
	w.writeCounter("etcd_watch_events_total", "Events that the etcd listener has sent to watches.", stats.EventCount)
}
