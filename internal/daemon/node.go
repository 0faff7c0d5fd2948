package daemon

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/daemon/backend"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/node/admission"
)

// NodeSettings holds the settings of a storage node.
type NodeSettings struct {
	Settings
	Rack string
	// Machine identifies the host, so that a partition's copies avoid sharing one.
	Machine string
	// Controllers holds the address of at least one controller member.
	Controllers []string
	// MemoryQuotaBytes and DiskQuotaBytes are the usage above which growth is rejected. 0 selects a part of the capacity.
	MemoryQuotaBytes, DiskQuotaBytes int64
	ClientLimits                     admission.ClientLimits
	// UsesReadLeases is as in node.Config.
	UsesReadLeases bool
	// AllowsUnorderedWrites is as in gateway.Config.
	AllowsUnorderedWrites bool
	Tuning                node.Tuning
	Etcd                  EtcdSettings
}

// StartNode recovers a storage node and starts to serve. If it succeeds, the caller must call Run.
func StartNode(settings NodeSettings) (*Daemon, error) {
	if len(settings.Controllers) == 0 {
		return nil, newSettingsError("--controllers is empty: expected the controller members' host:port")
	}
	for _, address := range settings.Controllers {
		if err := checkRemoteAddress("--controllers", address); err != nil {
			return nil, err
		}
	}
	if limits := settings.ClientLimits; limits.RequestCount < 0 || limits.WaitingCount < 0 {
		return nil, newSettingsError("--max-client-requests %d, --max-client-waiting %d: neither may be negative", limits.RequestCount, limits.WaitingCount)
	}
	if count := settings.Tuning.ShardCount; count < 0 || count > node.MaxShardCount {
		return nil, newSettingsError("--shards is %d, expected 1 to %d", count, node.MaxShardCount)
	}
	if err := settings.Etcd.validate(&settings.Settings); err != nil {
		return nil, err
	}
	var getScopeName func(scope uint64) string
	var listAuthorities func() [][]byte
	if settings.Security != nil {
		getScopeName, listAuthorities = settings.Security.GetScopeName, settings.Security.ListAuthorities
	}
	var process *node.Node
	return start(settings.Settings, assembly{
		role: RoleNode,
		newProcess: func(d *Daemon, nonce uint64, h host.StrandHost) (_ host.Process, err error) {
			process, err = node.New(node.Config{
				Name: settings.Name, Zone: settings.Zone, Rack: settings.Rack, Machine: settings.Machine,
				Address: d.address, HTTPAddress: d.httpAddress, Controllers: settings.Controllers,
				FS: d.directory, Marker: d.marker, Nonce: nonce, Logger: d.settings.Logger,
				MemoryQuotaBytes: cmp.Or(settings.MemoryQuotaBytes, getDefaultMemoryQuota()),
				DiskQuotaBytes:   cmp.Or(settings.DiskQuotaBytes, getDefaultDiskQuota(settings.DataDirectory)),
				Tuning:           settings.Tuning,
				ClientLimits:     settings.ClientLimits,
				UsesReadLeases:   settings.UsesReadLeases,
				ReadCPUTime:      readCPUTimePerCore,
				ReadWallClock:    time.Now,
				RelayAdmin:       d.newAdminRelay(),
				ClusterKeys:      &d.clusterKeys,
				KeySource:        rand.Reader,
				ListAuthorities:  listAuthorities,
				GetScopeName:     getScopeName,

				CountDroppedDatagrams: countDroppedDatagrams,

				HandoverTimeout: d.settings.ShutdownTimeout + time.Second, // Run ends the handover first, with a warning.
			}, h)
			return process, err
		},
		newHandlers: func(d *Daemon) (http.Handler, *grpc.Server, error) {
			mux := d.newMux(process.CheckReady)
			d.addNodeMonitoring(mux, process)
			return d.newGateway(process, mux, settings.AllowsUnorderedWrites)
		},
		serveEtcd: func(d *Daemon) error { return d.serveEtcd(process, settings.Etcd) },
	})
}

func (d *Daemon) getCluster(process *node.Node) (cluster gateway.Cluster, _ error) {
	err := d.callProcess(func() error {
		cluster = gateway.Cluster{ID: process.GetClusterID(), PredecessorIDs: process.GetPredecessorClusterIDs(), Version: process.GetClusterVersion()}
		if cluster.ID == 0 {
			return fmt.Errorf("node %q has not registered with the controller yet", d.settings.Name)
		}
		return nil
	})
	return cluster, err
}

// newClusterIDGetter pins the node's own clients to its cluster, because its advertised name can resolve to another server.
func (d *Daemon) newClusterIDGetter(process *node.Node) func() (uint64, error) {
	return func() (uint64, error) {
		cluster, err := d.getCluster(process)
		return cluster.ID, err
	}
}

func (d *Daemon) newAdminRelay() node.AdminRelay {
	config := admin.Config{IsRelay: true}
	if d.settings.Security != nil {
		config.TLS = d.settings.Security.DialTLS
	}
	controller := admin.New(config)
	return func(address string, request *api.Request, done func(*api.Response)) {
		go func() {
			<-d.opened // A request can arrive before d.server is set.
			response := controller.Relay(d.server.Context(), address, request)
			d.server.Call(func() { done(response) })
		}()
	}
}

// connectLocally returns nil unless address is the process's own.
func (d *Daemon) connectLocally(address string) net.Conn {
	if address != d.address {
		return nil
	}
	return d.server.ConnectLocally()
}

// getForwardingInterval lets the calls of one round of poller share a write to each owner. A node that lacks CPU
// time collects them for longer, because the owners' iterations and log writes would otherwise use most of it.
func (d *Daemon) getForwardingInterval(poller *pacedconn.Poller) time.Duration {
	const maxInterval = 100 * time.Millisecond
	return max(poller.GetInterval()/4, min(d.httpInput.GetDelay()/2, maxInterval))
}

// newFrontEndClients returns a client for calls and one for watches. Both learn their routes from the node.
func (d *Daemon) newFrontEndClients(process *node.Node, poller *pacedconn.Poller) (calls, watches *client.Client, err error) {
	config := client.Config{
		Endpoints: []string{d.address}, GetClusterID: d.newClusterIDGetter(process), ConnectLocally: d.connectLocally,
		GetWriteInterval: func() time.Duration { return d.getForwardingInterval(poller) }, SharesValues: true, TCPOnly: true,
	}
	if d.settings.Security != nil {
		config.TLS = d.settings.Security.DialTLS
	}
	var clients [2]*client.Client
	for index := range clients {
		if clients[index], err = client.New(config); err != nil {
			return nil, nil, err
		}
		d.addCleanup(clients[index].Close)
	}
	return clients[0], clients[1], nil
}

// newGateway returns the node's HTTP handler and gRPC server.
func (d *Daemon) newGateway(process *node.Node, fallback http.Handler, allowsUnorderedWrites bool) (http.Handler, *grpc.Server, error) {
	calls, watches, err := d.newFrontEndClients(process, d.httpPoller)
	if err != nil {
		return nil, nil, err
	}
	config := gateway.Config{
		Backend:    backend.NewFromClients(calls, watches),
		Fallback:   fallback,
		Buffers:    d.buffers,
		CheckReady: func() error { return d.checkReady(process.CheckReady) },
		GetCluster: func() (gateway.Cluster, error) { return d.getCluster(process) },
		Stopping:   d.server.Context(),

		AllowsUnorderedWrites: allowsUnorderedWrites, WriteCounts: &d.httpWrites, LateCallCount: &d.httpLateCallCount,
	}
	if security := d.settings.Security; security != nil {
		config.Authenticate = func(state *tls.ConnectionState) (host.Caller, error) {
			identity, err := security.Authenticate(*state)
			return identity.Caller, err
		}
	}
	front := gateway.New(config)
	return front, front.NewGRPCServer(), nil
}

func readCPUTimePerCore() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano()+usage.Stime.Nano()) / time.Duration(runtime.GOMAXPROCS(0))
}
