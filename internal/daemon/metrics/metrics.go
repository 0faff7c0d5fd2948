// Package metrics exports the statistics of a node or a controller member to Prometheus.
// Label values come only from enumerations, so the number of series does not depend on the cluster or its clients.
package metrics

import (
	"net/http"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/daemon/etcdapi"
	"github.com/epochkv/epochkv/internal/host/reactor"
	"github.com/epochkv/epochkv/internal/ids"
)

const (
	namePrefix = "epochkv_"
	// maxScrapeCount bounds the concurrent scrapes, each of which takes an iteration of the process.
	maxScrapeCount = 4
)

// Sample holds the statistics of a process at one moment. Process is a node.Stats or a controller.Stats.
type Sample[T any] struct {
	Process T
	Server  reactor.Stats
	// BufferedBytes is the use of --max-buffered-bytes.
	BufferedBytes int64
	// GatewayWrites is the result of gateway.WriteCounts.GetCounts. It is nil on a controller member.
	GatewayWrites map[string]uint64
	// Etcd is nil without an etcd listener.
	Etcd *etcdapi.Stats
	// CertificateExpiry is zero without TLS.
	CertificateExpiry time.Time
}

// collector is an unchecked prometheus.Collector, since its series depend on the process's state.
type collector[T any] struct {
	getSample    func() (Sample[T], error)
	writeProcess func(writer, T)
}

func newHandler[T any](getSample func() (Sample[T], error), writeProcess func(writer, T)) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collector[T]{getSample, writeProcess}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount})
}

func (collector[T]) Describe(chan<- *prometheus.Desc) {}

func (c collector[T]) Collect(output chan<- prometheus.Metric) {
	sample, err := c.getSample()
	if err != nil {
		output <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	w := writer(output)
	c.writeProcess(w, sample.Process)
	w.writeBuildInfo()
	w.writeGauge("client_connections", "Open client connections on the native port.", float64(sample.Server.ClientCount))
	w.writeGauge("buffered_bytes", "Partly received requests and unread responses.", float64(sample.BufferedBytes))
	w.writeCounter("link_failures_total", "Connections to other members that failed or were rejected.", sample.Server.LinkFailureCount)
	w.writeCounter("dropped_messages_total", "Messages to other members that found their link full or closed.", sample.Server.DroppedMessageCount)
	w.writeCounter("tls_handshakes_total", "Completed TLS handshakes on the native port.", sample.Server.HandshakeCount)
	w.writeCounter("joined_connections_total", "Connections that a ticket has opened without a TLS handshake.", sample.Server.JoinedConnectionCount)
	w.writeDatagramStats(sample.Server.Datagrams)
	for proof, count := range sample.GatewayWrites {
		w.writeLabeledCounter("gateway_writes_total", "HTTP and gRPC writes that need a permit, by their proof of order.",
			prometheus.Labels{"proof": proof}, count)
	}
	if sample.Etcd != nil {
		w.writeEtcd(sample.Etcd)
	}
	if !sample.CertificateExpiry.IsZero() {
		w.writeGauge("certificate_expiry_timestamp_seconds", "Time at which the process's certificate expires.", float64(sample.CertificateExpiry.Unix()))
	}
}

// writer emits the series of one scrape.
type writer chan<- prometheus.Metric

func describe(name, help string, labels prometheus.Labels) *prometheus.Desc {
	return prometheus.NewDesc(namePrefix+name, help, nil, labels)
}

func (w writer) writeGauge(name, help string, value float64) {
	w.writeLabeledGauge(name, help, nil, value)
}

func (w writer) writeLabeledGauge(name, help string, labels prometheus.Labels, value float64) {
	w <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.GaugeValue, value)
}

func (w writer) writeBoolean(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value)
}

func (w writer) writeCounter(name, help string, value uint64) {
	w.writeLabeledCounter(name, help, nil, value)
}

func (w writer) writeLabeledCounter(name, help string, labels prometheus.Labels, value uint64) {
	w <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, float64(value))
}

func (w writer) writeDatagramStats(stats reactor.DatagramStats) {
	w.writeGauge("datagram_sessions", "Clients that have a UDP session.", float64(stats.SessionCount))
	w.writeCounter("datagram_requests_total", "Requests that arrived over UDP.", stats.RequestCount)
	w.writeCounter("datagram_joins_total", "Joins that opened a UDP session.", stats.JoinCount)
	w.writeCounter("tickets_issued_total", "Tickets in the greetings of clients' connections.", stats.TicketCount)
	w.writeCounter("datagrams_discarded_total", "Invalid, duplicate or refused UDP packets.", stats.DiscardedCount)
}

func (w writer) writeBuildInfo() {
	labels := prometheus.Labels{"version": ids.Release, "build": "", "protocol_version": strconv.Itoa(api.MaxProtocolVersion)}
	if info, exists := debug.ReadBuildInfo(); exists {
		labels["build"] = info.Main.Version
	}
	w <- prometheus.MustNewConstMetric(describe("build_info", "Always 1. The labels identify the binary.", labels), prometheus.GaugeValue, 1)
}
