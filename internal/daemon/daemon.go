// Package daemon assembles a storage node or a controller member from its settings: the data directory, the marker,
// the listeners, the server and the HTTP handlers.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/epochkv/epochkv/internal/daemon/etcdapi"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/host/reactor"
	"github.com/epochkv/epochkv/internal/limiter"
	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/storage/restartmarker"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// DefaultShutdownTimeout is the default of Settings.ShutdownTimeout.
const DefaultShutdownTimeout = 15 * time.Second

// Role is the kind of a server process.
type Role string

// The roles.
const (
	RoleController Role = "controller"
	RoleNode       Role = "node"
)

// Settings holds what a node and a controller member have in common.
type Settings struct {
	// Name is the process's ID.
	Name string
	// Zone is the failure domain above racks, or empty.
	Zone          string
	DataDirectory string
	// AllowsVolatileStorage permits a DataDirectory on a file system that is held in memory.
	AllowsVolatileStorage bool
	// MarkerDirectory is on tmpfs. If it is empty, marker.GetDefaultDirectory is used.
	MarkerDirectory string
	// ListenAddress serves the native protocol.
	ListenAddress string
	// AdvertisedAddress is where others reach ListenAddress. The default is the listener's address.
	AdvertisedAddress string
	// HTTPListenAddress serves HTTP, and gRPC on a node. If it is empty, neither is served.
	HTTPListenAddress string
	// HTTPHosts are further host names by which plaintext HTTP clients may address the process.
	HTTPHosts []string
	// DebugListenAddress, if not empty, serves pprof. It must be a loopback address.
	DebugListenAddress string
	// IsInsecure permits plaintext listeners on addresses other than loopback.
	IsInsecure bool
	// Security is nil for plaintext.
	Security *reactor.Security
	// MaxConnectionCount bounds the client connections on all ports, and MaxClientConnectionCount those of one identity.
	// 0 selects what the open-file limit permits, and three quarters of that.
	MaxConnectionCount, MaxClientConnectionCount int
	// MaxBufferedBytes bounds the partly received requests and unread responses on all ports. 0 selects the default.
	MaxBufferedBytes int64
	// MaxUnsentBytes is as in server.Config.
	MaxUnsentBytes int64
	// EventLoopCount is as in reactor.Config.
	EventLoopCount int
	// IsTCPOnly opens no UDP port.
	IsTCPOnly bool
	// ShutdownTimeout bounds a graceful exit.
	ShutdownTimeout time.Duration
	Logger          *slog.Logger
	// WrapFS, if not nil, returns the file system through which the process accesses its data directory. No flag sets it.
	WrapFS func(vfs.FS) vfs.FS
}

// Daemon is a running node or controller member.
type Daemon struct {
	settings Settings
	// address and httpAddress are the advertised addresses.
	address, httpAddress   string
	listener, httpListener net.Listener
	directory              vfs.FS
	process                host.Process
	marker                 *restartmarker.File
	server                 *reactor.Server
	clusterKeys            ticket.Keyring
	connections            *limiter.Pool
	buffers                *limiter.Buffers
	// httpPoller is nil if httpListener is.
	httpPoller        *pacedconn.Poller
	httpInput         *pacedconn.Queue
	httpLateCallCount atomic.Uint64
	httpWrites        gateway.WriteCounts
	httpValidity      reactor.ValidityChecker
	isStopping        atomic.Bool
	// etcd is nil unless the process serves etcd's API.
	etcd *etcdapi.Server
	// opened is closed once server is set.
	opened chan struct{}
	// cleanups run in reverse order when the process has stopped.
	cleanups []func() error
}

// assembly holds the steps of a start that depend on the role.
type assembly struct {
	role Role
	// newProcess constructs the process. nonce is random for each start.
	newProcess func(d *Daemon, nonce uint64, h host.StrandHost) (host.Process, error)
	// newHandlers returns what the HTTP listener serves. The gRPC server can be nil. The process is running.
	newHandlers func(d *Daemon) (http.Handler, *grpc.Server, error)
	// serveEtcd, if not nil, starts the etcd listener. The process is running.
	serveEtcd func(d *Daemon) error
}

func start(settings Settings, parts assembly) (*Daemon, error) {
	if settings.ShutdownTimeout <= 0 {
		settings.ShutdownTimeout = DefaultShutdownTimeout
	}
	settings.Logger = limitRepeats(settings.Logger).With(string(parts.role), settings.Name)
	d := &Daemon{httpInput: pacedconn.NewQueue(nil), settings: settings, connections: newConnectionPool(settings)}
	d.opened = make(chan struct{})
	d.buffers = limiter.NewBuffers(settings.MaxBufferedBytes)
	if err := d.open(parts); err != nil {
		return nil, errors.Join(err, d.release())
	}
	settings.Logger.Info("started", "address", d.address, "http_address", d.httpAddress, "data_dir", settings.DataDirectory)
	return d, nil
}

func (d *Daemon) open(parts assembly) error {
	if err := d.settings.validate(); err != nil {
		return err
	}
	// The directory comes first, so that a repeated command is told of the lock and not of the ports.
	if err := d.openStorage(parts.role); err != nil {
		return err
	}
	if err := d.openListeners(); err != nil {
		return err
	}
	if err := d.openMarker(parts.role); err != nil {
		return err
	}
	if err := d.serveDebug(); err != nil {
		return err
	}
	var err error
	d.server, err = reactor.Start(reactor.Config{
		Name:            d.settings.Name,
		Address:         d.address,
		Listener:        d.listener,
		DatagramSockets: d.listenForDatagrams(),
		Logger:          d.settings.Logger,
		Security:        d.settings.Security,
		Connections:     d.connections,
		Sessions:        newSessionPool(d.settings),
		ClusterKeys:     &d.clusterKeys,
		Buffers:         d.buffers,
		MaxUnsentBytes:  d.settings.MaxUnsentBytes,
		EventLoopCount:  d.settings.EventLoopCount,
		// HTTP and gRPC clients spread over the nodes, so the other gateways have rounds if this one has.
		HasBatchedInput: func() bool { return d.httpPoller != nil && d.httpPoller.GetInterval() > 0 },
	}, func(h host.StrandHost) (_ host.Process, err error) {
		d.process, err = parts.newProcess(d, rand.Uint64(), h)
		return d.process, err
	})
	if err != nil {
		return fmt.Errorf("data directory %q: %w", d.settings.DataDirectory, err)
	}
	close(d.opened)
	if err := d.serveFrontEnds(parts); err != nil {
		d.server.Abort(err)
		return d.server.Wait()
	}
	return nil
}

func (d *Daemon) serveFrontEnds(parts assembly) error {
	if d.settings.Security != nil {
		go d.httpValidity.Run(d.server.Context(), certificateCheckInterval, d.settings.Logger)
	}
	if parts.serveEtcd != nil {
		if err := parts.serveEtcd(d); err != nil {
			return err
		}
	}
	if d.httpListener == nil {
		return nil
	}
	handler, grpcServer, err := parts.newHandlers(d)
	if err == nil {
		d.serveHTTP(handler, grpcServer)
	}
	return err
}

// Address returns the advertised address of the native protocol.
func (d *Daemon) Address() string { return d.address }

// HTTPAddress returns the advertised address of HTTP and gRPC, or "" if they are not served.
func (d *Daemon) HTTPAddress() string { return d.httpAddress }

// Run blocks until the process stops, and releases its resources. The end of ctx starts a graceful exit.
// Run returns nil unless the process has failed.
func (d *Daemon) Run(ctx context.Context) error {
	select {
	case <-ctx.Done():
		d.settings.Logger.Info("shutting down")
		d.isStopping.Store(true)
		d.server.Shutdown(d.settings.ShutdownTimeout)
	case <-d.server.Stopped():
	}
	err := d.server.Wait()
	if errors.Is(err, reactor.ErrShutdownTimeout) {
		// No data is at risk: the cluster treats the exit as a crash.
		d.settings.Logger.Warn("stopping without a complete handover", "error", err)
		err = nil
	}
	if err = errors.Join(err, d.release()); err != nil {
		return fmt.Errorf("%s stopped: %w", d.settings.Name, err)
	}
	d.settings.Logger.Info("stopped")
	return nil
}

// Inspect runs visit as a call of the process, which is a *node.Node or a *controller.Member. It fails if the process has stopped.
func (d *Daemon) Inspect(visit func(host.Process) error) error {
	return d.callProcess(func() error { return visit(d.process) })
}

// Kill stops the process without a handover, as a crash would. Run then returns.
func (d *Daemon) Kill() { d.server.Abort(nil) }

// SetClientOutage is as in reactor.Server.
func (d *Daemon) SetClientOutage(isActive bool) { d.server.SetClientOutage(isActive) }

func (d *Daemon) addCleanup(cleanup func() error) { d.cleanups = append(d.cleanups, cleanup) }

func (d *Daemon) release() error {
	var errs []error
	for _, cleanup := range slices.Backward(d.cleanups) {
		if err := cleanup(); !errors.Is(err, net.ErrClosed) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}
