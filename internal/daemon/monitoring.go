package daemon

import (
	"net/http"

	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/daemon/metrics"
	"github.com/epochkv/epochkv/internal/daemon/statuspage"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/node/admission"
)

// newSampler returns the source of /metrics. getStats runs as a call of the process.
func newSampler[T any](d *Daemon, getStats func() T) func() (metrics.Sample[T], error) {
	return func() (metrics.Sample[T], error) {
		sample := metrics.Sample[T]{Server: d.server.GetStats(), BufferedBytes: d.buffers.GetTotalBytes()}
		if d.settings.Security != nil {
			sample.CertificateExpiry = d.settings.Security.GetExpiry()
		}
		err := d.callProcess(func() error {
			sample.Process = getStats()
			return nil
		})
		return sample, err
	}
}

// addNodeMonitoring adds /metrics and the status page to mux.
func (d *Daemon) addNodeMonitoring(mux *http.ServeMux, process *node.Node) {
	getProcessSample := newSampler(d, process.GetStats)
	getSample := func() (metrics.Sample[node.Stats], error) {
		sample, err := getProcessSample()
		sample.Process.ReceivedRequests += sample.Server.RejectedRequestCount
		sample.Process.Rejections[admission.ReasonBuffers] += sample.Server.BufferRejectionCount
		sample.Process.Rejections[admission.ReasonExpired] += sample.Server.ExpiredRequestCount
		sample.Process.Rejections[admission.ReasonQueueDelay] += d.httpLateCallCount.Load()
		sample.GatewayWrites = d.httpWrites.GetCounts()
		if d.etcd != nil {
			sample.Etcd = d.etcd.GetStats()
		}
		return sample, err
	}
	// The node names the controller's present members, which --controllers may not.
	adminConfig := admin.Config{Endpoints: []string{d.address}, GetClusterID: d.newClusterIDGetter(process)}
	if d.settings.Security != nil {
		adminConfig.TLS = d.settings.Security.DialTLS
	}
	mux.Handle("GET /metrics", metrics.NewNodeHandler(getSample))
	mux.Handle("GET /{$}", statuspage.New(statuspage.Config{
		NodeName: d.settings.Name, Controller: admin.New(adminConfig),
		GetNodeStats: func() (node.Stats, error) {
			sample, err := getSample()
			return sample.Process, err
		},
	}))
}
