// Package reactor runs a host.Process on real sockets, clocks and disks.
//
// The process and each of its strands run in iterations, which a runQueue orders. A goroutine that has input posts it.
// If the event loops are paced, each of their threads runs its share of the pending strands in its next round, between
// reading and writing. Otherwise that goroutine runs them. An iteration samples the clock, hands over the posted
// input and calls Flush. The thread performs the requested system calls afterwards, so that they never block a strand.
package reactor

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/internal/clock"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/limiter"
	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
)

const (
	// closeTimeout bounds the delivery of queued output after the process has stopped.
	closeTimeout      = time.Second
	closePollInterval = time.Millisecond
	// maxRoundInterval bounds the interval between the rounds of an event loop. See journal/pacing.md.
	maxRoundInterval = 500 * time.Microsecond
	// diskTimeout bounds the wait for running disk jobs after the process has stopped.
	diskTimeout = 10 * time.Second
	// defaultValidityCheckInterval is long, because a check visits thousands of connections.
	defaultValidityCheckInterval = 10 * time.Second
)

// ErrShutdownTimeout reports a process that did not call Stop in time after Shutdown.
var ErrShutdownTimeout = errors.New("graceful shutdown timed out")

// Identity holds the rights of a connection's remote side.
type Identity struct {
	// Name is the identity to which limits apply. It is empty on a plaintext connection.
	Name string
	// Caller authorizes its requests. A nil Caller has every right.
	Caller host.Caller
	// IsMember permits it to send member messages.
	IsMember bool
	// MayMonitor permits it to read the metrics and the status page.
	MayMonitor bool
	// CheckValidity, if not nil, returns an error once the certificate has expired or has lost its authority.
	CheckValidity func() error
	// EncodeClaims returns what a ticket says about the remote side, and the end of its validity. A session has none.
	EncodeClaims func() (claims []byte, expiry time.Time)

	// isGateway is the claim of the connection's Hello.
	isGateway bool
	// ticket is set for a session or a joined connection.
	ticket ticket.Reference
}

// getConnectionCost is 0 for a member's gateway, which must work while clients are at their limit.
func (i *Identity) getConnectionCost() int64 {
	if i.IsMember && (i.Name != "" || i.isGateway) {
		return 0
	}
	return 1
}

// Security enables TLS on all of a server's connections.
type Security struct {
	// ServerTLS is used for accepted connections, and DialTLS for links to other members.
	ServerTLS, DialTLS *tls.Config
	// Authenticate maps a completed handshake to an Identity. An error rejects the connection.
	Authenticate func(state tls.ConnectionState) (Identity, error)
	// DecodeClaims maps the claims of an authentic ticket to an Identity. An error refuses the join. It must not block.
	DecodeClaims func(claims []byte) (Identity, error)
	// Reload, if set, is called periodically, so that DecodeClaims and its identities notice a change of the authorities.
	Reload func()
	// ListAuthorities returns a hash of each trusted root certificate.
	ListAuthorities func() [][]byte
	// GetExpiry returns the end of the validity of the server's current certificate.
	GetExpiry func() time.Time
	// GetScopeName returns the name of the authenticated identity that has scope, or "". It may be nil.
	GetScopeName func(scope uint64) string
}

// Config holds the settings of a Server.
type Config struct {
	// Name is the member's ID, which its links send in Hello.
	Name string
	// Address is the member's advertised address, by which other members' links identify it.
	Address string
	// Listener accepts clients and members. The Server closes it.
	Listener net.Listener
	// DatagramSockets is empty, or the datagram.ListenGroup for the address of Listener and the event loops.
	// The caller closes them after Wait.
	DatagramSockets []*datagram.Socket
	// ClusterKeys seals and opens tickets. While it is empty, clients must use TCP.
	ClusterKeys *ticket.Keyring
	// Sessions, if not nil, bounds the datagram sessions.
	Sessions *limiter.Pool
	Logger   *slog.Logger
	// Security is nil for plaintext, where every connection has every right.
	Security *Security
	// Connections, if not nil, bounds the client connections. Members are accepted beyond it.
	Connections *limiter.Pool
	// Buffers bounds the clients' partly received requests and unread responses. nil selects the default bound.
	Buffers *limiter.Buffers
	// MaxUnsentBytes bounds the responses that one identity has not read. The default is DefaultMaxUnsentBytes.
	MaxUnsentBytes int64
	// HelloTimeout bounds the time from accept to Hello. The default is 5 seconds.
	HelloTimeout time.Duration
	// ValidityCheckInterval is the period of the check of the accepted connections' certificates. The default is
	// 10 seconds. A connection that fails it is closed after half a period.
	ValidityCheckInterval time.Duration
	// EventLoopCount is the number of event loops that read the clients' connections. It needs eventloop.CanPoll.
	// With 0, each connection has a goroutine.
	EventLoopCount int
	// HasBatchedInput is as in eventloop.Pace.
	HasBatchedInput func() bool
}

// Stats counts a server's connections and what it has dropped.
type Stats struct {
	// RejectedRequestCount counts the requests that the process has not seen. BufferRejectionCount counts those of
	// them that were rejected for a lack of buffers.
	RejectedRequestCount, BufferRejectionCount uint64
	// ExpiredRequestCount counts the requests that were dropped, because they had queued beyond their timeout.
	ExpiredRequestCount uint64

	// HandshakeCount counts the completed TLS handshakes.
	HandshakeCount uint64
	// JoinedConnectionCount counts the connections that a ticket has opened instead.
	JoinedConnectionCount uint64

	ClientCount int
	LinkCount   int
	// DroppedMessageCount counts the member messages that found their link's queue full or closed.
	DroppedMessageCount uint64
	LinkFailureCount    uint64
	Datagrams           DatagramStats
}

// Server is the host of one process.
type Server struct {
	config Config
	// serverTLS is nil for plaintext.
	serverTLS  *tls.Config
	heartbeats heartbeatSocket
	clock      *clock.Clock
	// stopped is canceled when the process stops, and closed when the connections must end.
	stopped, closed       context.Context
	markStopped, closeAll context.CancelFunc
	// networkTasks and diskTasks count the goroutines that Wait waits for.
	networkTasks, diskTasks sync.WaitGroup
	// replyTasks counts the replyBatches that have not reached their outboxes.
	replyTasks sync.WaitGroup
	// replyQueues is indexed by event loop.
	replyQueues []replyQueue
	// dispatchers is indexed by event loop.
	dispatchers []*dispatcher
	// logWorker runs host.QueueLog if there are event loops.
	logWorker      *eventloop.Worker
	closeLogWorker sync.Once
	// pace is that of all event loops. linkCounter adapts it to the number of peers.
	pace        eventloop.Pace
	linkCounter linkCounter
	// clientPoller and memberPoller are nil if each connection has its own goroutine.
	clientPoller, memberPoller *eventloop.Poller[*connection]
	effectPool                 sync.Pool
	backlog                    *backlog
	validity                   ValidityChecker
	// datagrams is indexed by event loop. It is empty without Config.DatagramSockets.
	datagrams    []*datagramServer
	requestTimes requestTimes
	ticketCount  atomic.Uint64

	// process, router and strands are constant once the process is constructed. router is process, or nil.
	process host.Process
	router  host.Router
	// pings and announcer are process, or nil.
	pings     host.PingAnswerer
	announcer host.VersionAnnouncer
	// strands starts with that of the process itself.
	strands []*strand
	// isStopped ends the calls of the process and its strands. stopErr is valid once stopped is canceled.
	isStopped atomic.Bool
	stopErr   error
	// clusterID is that of the process after its last iteration.
	clusterID atomic.Uint64
	disks     [host.QueueCount]diskQueue

	runQueue runQueue
	// detachedBytes is the size of the members' messages that wait for a strand, and no longer hold their connection.
	detachedBytes atomic.Int64

	linkMutex sync.Mutex
	links     map[linkKey]*link

	// admissionMutex lets only one new client wait for mutex. An event loop would otherwise wait behind all of them for
	// each connection that it removes.
	admissionMutex sync.Mutex
	// mutex guards the fields below.
	mutex          sync.RWMutex
	connections    map[host.Connection]*connection
	lastConnection host.Connection
	stats          Stats
	// hasClientOutage is set by SetClientOutage. Reading it needs no mutex.
	hasClientOutage atomic.Bool
}

// Start constructs a process with newProcess, and runs it until it stops. If Start succeeds, the caller must call Wait.
func Start(config Config, newProcess func(host.StrandHost) (host.Process, error)) (*Server, error) {
	if config.HelloTimeout == 0 {
		config.HelloTimeout = defaultHelloTimeout
	}
	config.Sessions = cmp.Or(config.Sessions, &limiter.Pool{})
	config.Connections = cmp.Or(config.Connections, &limiter.Pool{})
	config.Buffers = cmp.Or(config.Buffers, limiter.NewBuffers(0))
	s := &Server{
		backlog:     newBacklog(cmp.Or(config.MaxUnsentBytes, DefaultMaxUnsentBytes)),
		config:      config,
		replyQueues: make([]replyQueue, max(config.EventLoopCount, 1)),
		clock:       clock.System.NewNodeClock(),
		connections: map[host.Connection]*connection{},
		links:       map[linkKey]*link{},
		heartbeats:  heartbeatSocket{keys: map[uint64]*datagram.HeartbeatKey{}},
	}
	if config.Security != nil {
		s.serverTLS = transport.LimitHandshakes(config.Security.ServerTLS, max(config.EventLoopCount, 1), config.HelloTimeout)
	}
	s.stopped, s.markStopped = context.WithCancel(context.Background())
	s.closed, s.closeAll = context.WithCancel(context.Background())

	own, pending := s.addStrand(), s.takeEffects()
	own.effects = pending
	own.RequestFlush()
	s.runQueue.startNext(selection{})
	process, err := newProcess(own)
	// The pollers read these from their start.
	s.router, _ = process.(host.Router)
	s.pings, _ = process.(host.PingAnswerer)
	s.announcer, _ = process.(host.VersionAnnouncer)
	if err == nil && len(config.DatagramSockets) > 0 {
		s.heartbeats.sender, err = net.ListenUDP("udp", nil)
	}
	if err == nil && config.EventLoopCount > 0 {
		err = s.startPollers()
	}
	if err != nil {
		s.stop(err)
	} else {
		s.process = process
		own.setTarget(process)
	}
	own.runIteration(pending)
	s.runQueue.markFinished(own)
	s.performEffects(pending)
	if err != nil {
		return nil, s.Wait()
	}
	s.networkTasks.Go(s.acceptConnections)
	s.networkTasks.Go(s.runTicker)
	validityCheckInterval := cmp.Or(config.ValidityCheckInterval, defaultValidityCheckInterval)
	s.validity.GracePeriod = validityCheckInterval / 2
	s.networkTasks.Go(func() { s.validity.Run(s.stopped, validityCheckInterval, config.Logger) })
	return s, nil
}

// startPollers gives members an event loop of their own, which every thread reads just before it runs the strands.
func (s *Server) startPollers() (err error) {
	s.logWorker, err = eventloop.StartWorker()
	if err != nil {
		return err
	}
	s.pace.MaxInterval, s.pace.HasBatchedInput = maxRoundInterval, s.config.HasBatchedInput
	for loopIndex := range s.config.EventLoopCount {
		s.dispatchers = append(s.dispatchers, &dispatcher{server: s, loopIndex: loopIndex})
	}
	s.clientPoller, s.memberPoller, err = eventloop.NewPollerPool(eventloop.PollerConfig{
		LoopCount: s.config.EventLoopCount, Pace: &s.pace, GetInterval: s.getRoundInterval, CountsCallers: true,
		Cores:    &eventloop.CoreTable{},
		EndInput: func(loopIndex int) bool { return s.dispatchers[loopIndex].dispatch() },
		RunWork:  s.runShare,
	}, s.handleBatch)
	if err == nil {
		s.startDatagramServers()
	}
	return err
}

// Call runs function as a call of the process. It returns false, without running it, if the process has stopped.
func (s *Server) Call(function func()) bool {
	done := make(chan struct{}, 1)
	s.post(func() {
		function()
		done <- struct{}{}
	})
	select {
	case <-done:
		return true
	case <-s.Stopped():
		return len(done) > 0
	}
}

// GetStats returns the server's counters.
func (s *Server) GetStats() Stats {
	s.mutex.RLock()
	stats := s.stats
	s.mutex.RUnlock()
	stats.Datagrams = s.getDatagramStats()
	s.linkMutex.Lock()
	defer s.linkMutex.Unlock()
	stats.LinkCount = len(s.links)
	return stats
}

func (s *Server) updateStats(update func(*Stats)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.stats)
}

// Shutdown asks the process to exit gracefully, and blocks until it has stopped.
// After timeout it stops the process with ErrShutdownTimeout.
func (s *Server) Shutdown(timeout time.Duration) {
	s.Call(func() { s.process.Shutdown() })
	select {
	case <-s.Stopped():
	case <-time.After(timeout):
		s.Abort(fmt.Errorf("%w after %v", ErrShutdownTimeout, timeout))
	}
}

// Abort stops the process at once, as if it had called Stop(err).
func (s *Server) Abort(err error) {
	s.post(func() { s.stop(err) })
	<-s.Stopped()
}

// Stopped returns a channel that is closed when the process has stopped.
func (s *Server) Stopped() <-chan struct{} { return s.stopped.Done() }

// Context returns a context that ends when the process has stopped.
func (s *Server) Context() context.Context { return s.stopped }

// Wait blocks until the process has stopped, delivers its queued output, releases the server's resources,
// and returns the error with which the process stopped.
func (s *Server) Wait() error {
	<-s.Stopped()
	s.config.Listener.Close()
	s.finishOutputs()
	deadline := time.Now().Add(closeTimeout)
	waitWithTimeout(&s.networkTasks, closeTimeout)
	for s.GetStats().ClientCount > 0 && time.Now().Before(deadline) {
		time.Sleep(closePollInterval)
	}
	s.closeAll()
	s.networkTasks.Wait()
	if s.heartbeats.sender != nil {
		s.heartbeats.sender.Close()
	}
	for _, poller := range []*eventloop.Poller[*connection]{s.clientPoller, s.memberPoller} {
		if poller != nil {
			poller.Close()
		}
	}
	if !waitWithTimeout(&s.diskTasks, diskTimeout) {
		return errors.Join(s.stopErr, fmt.Errorf("a disk operation has not returned after %v", diskTimeout))
	}
	if s.logWorker != nil {
		s.closeLogWorker.Do(s.logWorker.Close)
	}
	return s.stopErr
}

// finishOutputs ends every outgoing stream after its queued data.
func (s *Server) finishOutputs() {
	var outputs []*transport.Outbox
	s.mutex.RLock()
	for _, accepted := range s.connections {
		outputs = append(outputs, &accepted.output)
	}
	s.mutex.RUnlock()
	for _, link := range s.links {
		link.mutex.Lock()
		if link.output != nil {
			outputs = append(outputs, link.output)
		}
		link.mutex.Unlock()
	}
	s.replyTasks.Wait()
	s.endSessions()
	for _, output := range outputs {
		output.Finish()
	}
}

// stop is called within an iteration. Those of other strands can still be running.
func (s *Server) stop(err error) {
	wasStopped := s.isStopped.Swap(true)
	if !wasStopped {
		s.stopErr = err
		s.strands[0].RequestFlush()
	}
}

// publishProcessState ends each iteration of the process, during which no strand runs.
func (s *Server) publishProcessState() {
	if s.isStopped.Load() {
		s.markStopped()
	} else {
		s.clusterID.Store(s.process.GetClusterID())
	}
}

func (s *Server) runTicker() {
	const ticksPerSweep = int(linkIdleTimeout / 4 / host.TickInterval)
	ticker := clock.NewTicker(host.TickInterval)
	defer ticker.Close()
	for tickCount := 1; ; tickCount++ {
		ticker.Wait()
		select {
		case <-s.Stopped():
			return
		default:
		}
		s.post(s.tickProcess)
		s.backlog.measureAll()
		if tickCount%ticksPerSweep == 0 {
			s.Call(s.closeIdleLinks)
		}
	}
}

// waitWithTimeout reports whether group finished within timeout.
func waitWithTimeout(group *sync.WaitGroup, timeout time.Duration) bool {
	done := make(chan struct{})
	go func() {
		group.Wait()
		close(done)
	}()
	select {
	case <-done:
		return true
	case <-time.After(timeout):
		return false
	}
}
