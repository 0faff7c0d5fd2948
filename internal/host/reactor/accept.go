package reactor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

const (
	defaultHelloTimeout = 5 * time.Second
	acceptRetryDelay    = 100 * time.Millisecond
)

// rejection is an error that ends a connection, and that the remote side is told.
type rejection struct {
	status api.Status
	error
}

// greetingError adds a greeting to a rejection: it describes an unexpected server, or has a ticket beyond the connection limit.
type greetingError struct {
	greeting *api.Greeting
	error
}

func (s *Server) acceptConnections() {
	for {
		runtime.Gosched() // The goroutines of earlier connections run first, which keeps Go's run queues short.
		connection, err := s.config.Listener.Accept()
		switch {
		case err == nil:
			removePending := s.config.Connections.AddPending(connection)
			s.networkTasks.Go(func() { s.serveConnection(connection, removePending) })
		case errors.Is(err, net.ErrClosed):
			return
		default:
			s.config.Logger.Warn("accepting a connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// serveConnection completes the handshake, and then reads the connection or leaves that to an event loop.
// It calls removePending once the connection is admitted or closed.
func (s *Server) serveConnection(socket net.Conn, removePending func()) {
	defer removePending()
	config := s.serverTLS
	shared, isShared := socket.(sharedPortConn)
	if isShared {
		config = nil
	}
	conn := transport.NewServerConn(socket, config)
	defer context.AfterFunc(s.closed, func() { conn.Close() })()
	accepted := &connection{conn: conn, output: transport.Outbox{MaxBytes: maxQueuedBytes}}
	accepted.output.Attach(conn)
	_, accepted.isPipe = socket.(*transport.Pipe)
	reader := frame.NewReader(conn, transport.MaxHelloBytes)

	authenticate := s.authenticate
	if isShared {
		authenticate = shared.authenticate
	}
	hello, err := s.shakeHands(accepted, reader, authenticate)
	if err == nil {
		err = s.admit(accepted, hello, reader)
	}
	if err == nil {
		removePending()
	}
	if accepted.sharedLink != nil {
		conn.SetUserTimeout(linkUserTimeout)
	} else if err == nil {
		accepted.output.Transmit()
	}
	poller, loopIndex := s.clientPoller, s.getLoopIndex(accepted.id)
	if accepted.isMember {
		poller, loopIndex = s.memberPoller, 0
		conn.PreferEarlyReset()
	}
	reason, isRejection := errors.AsType[rejection](err)
	switch {
	case isRejection:
		s.reject(accepted, reason)
		_, _ = io.Copy(io.Discard, socket)
	case err != nil:
	case accepted.isPipe || isShared || poller == nil:
		s.readConnection(accepted, reader)
	default:
		err = poller.AddTo(loopIndex, conn, reader, &accepted.output, accepted)
		if err == nil {
			if accepted.sharedLink != nil {
				s.runReturnLink(accepted, hello.ReturnAddress)
			}
			return
		}
		s.config.Logger.Warn("cannot poll a connection", "remote_address", socket.RemoteAddr(), "error", err)
	}
	conn.Close()
	if accepted.id != 0 {
		s.removeConnection(accepted)
	}
}

// shakeHands authenticates a connection and reads its Hello.
func (s *Server) shakeHands(accepted *connection, reader *frame.Reader, authenticate func(*connection) error) (*api.Hello, error) {
	if err := accepted.conn.SetDeadline(time.Now().Add(s.config.HelloTimeout)); err != nil {
		return nil, err
	}
	if err := authenticate(accepted); err != nil {
		return nil, err
	}
	payload, err := reader.ReadFrame()
	if deadlineErr := accepted.conn.SetDeadline(time.Time{}); deadlineErr != nil {
		return nil, deadlineErr
	}
	if _, isOversized := errors.AsType[*frame.SizeError](err); isOversized {
		return nil, rejection{api.Status_STATUS_INVALID,
			fmt.Errorf("the first frame is not a Hello (this port serves epochkv's native protocol, not HTTP or gRPC): %w", err)}
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, rejection{api.Status_STATUS_INVALID, fmt.Errorf("no Hello within %v", s.config.HelloTimeout)}
	}
	if err != nil {
		return nil, err
	}
	hello, err := transport.ParseHello(payload)
	if err != nil {
		return nil, rejection{api.Status_STATUS_INVALID, err}
	}
	return hello, nil
}

// authenticate sets the identity of a connection.
func (s *Server) authenticate(accepted *connection) error {
	secured := accepted.conn.GetTLS()
	if secured == nil {
		accepted.identity = Identity{IsMember: true}
		return nil
	}
	join, err := accepted.conn.ReadJoin()
	if join != nil {
		return s.acceptJoin(accepted, join)
	}
	if err == nil {
		err = secured.Handshake()
	}
	if err != nil {
		s.rejectHandshake(secured.NetConn(), err)
		return err
	}
	s.updateStats(func(stats *Stats) { stats.HandshakeCount++ })
	accepted.identity, err = s.config.Security.Authenticate(secured.ConnectionState())
	if err != nil {
		return rejection{api.Status_STATUS_PERMISSION_DENIED, err}
	}
	return nil
}

// rejectHandshake lets the remote side read the TLS alert for err, or a rejection if it speaks plaintext.
func (s *Server) rejectHandshake(socket net.Conn, err error) {
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
		return // A health check that only connects, or a client that has exited.
	}
	s.config.Logger.Warn("connection refused", "remote_address", socket.RemoteAddr(), "error", err)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return // No alert was sent.
	}
	var reply []byte
	if transport.IsPlaintextPeer(err) {
		reply = frame.AppendMessage(nil, &api.Response{
			Status: api.Status_STATUS_PERMISSION_DENIED, Message: "the server requires TLS with a client certificate: set --tls-dir, or Config.TLS in Go",
		})
	}
	transport.CloseAfterReply(socket, reply)
}

// admit gives a connection its number and its frame limit, and queues its greeting.
func (s *Server) admit(accepted *connection, hello *api.Hello, reader *frame.Reader) error {
	accepted.isMember, accepted.identity.isGateway = hello.MemberName != "", hello.IsGateway
	if accepted.isMember && !accepted.identity.IsMember {
		return rejection{api.Status_STATUS_PERMISSION_DENIED,
			fmt.Errorf("the certificate does not permit messages as member %q", hello.MemberName)}
	}
	if accepted.isMember && accepted.conn.IsJoined() { // Members' messages carry later keys.
		return rejection{api.Status_STATUS_PERMISSION_DENIED,
			fmt.Errorf("a ticket does not permit messages as member %q", hello.MemberName)}
	}
	var issued *api.Ticket
	if hello.WantsTicket && !accepted.isMember && !accepted.conn.IsJoined() {
		issued = s.issueTicket(accepted.identity)
	}
	if !accepted.isMember {
		s.admissionMutex.Lock()
		defer s.admissionMutex.Unlock()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped.Load() || s.hasClientOutage.Load() && !accepted.isMember {
		return net.ErrClosed
	}
	greeting := transport.NewGreeting(hello, s.config.Name, s.config.Address, s.clusterID.Load())
	if err := transport.CheckRecipient(hello, greeting); err != nil {
		return rejection{api.Status_STATUS_WRONG_SERVER, greetingError{greeting, err}}
	}
	if accepted.isMember {
		reader.SetLimit(host.MaxMemberFrameBytes)
		accepted.heartbeatKeys = s.heartbeats.addKeys(accepted.conn, false)
	} else if err := s.config.Connections.Acquire(accepted.identity.Name, accepted.identity.getConnectionCost()); err != nil {
		err = fmt.Errorf("%s: %w", s.config.Name, err)
		if greeting.Ticket = issued; issued != nil { // UDP sessions have their own limit, and end without a new ticket.
			err = greetingError{greeting, err}
		}
		return rejection{api.Status_STATUS_OVERLOADED, err}
	} else {
		reader.SetLimit(api.MaxClientFrameBytes)
		accepted.openAccounts(s.config.Buffers, reader)
		if s.stats.ClientCount++; accepted.conn.IsJoined() {
			s.stats.JoinedConnectionCount++
		}
	}
	s.lastConnection++
	accepted.id, s.connections[s.lastConnection] = s.lastConnection, accepted
	s.validity.Add(accepted.conn, accepted.identity)
	greeting.SharesConnections = s.canAcceptSharing(hello)
	if greeting.SharesConnections && hello.ReturnAddress != "" {
		accepted.sharedLink = s.newLinkConnection(accepted.conn)
		configureLinkOutbox(&accepted.output)
	}
	greeting.Ticket = issued
	if greeting.ProtocolVersion >= transport.MinGreetingVersion {
		accepted.output.AddMessage(&api.Response{Greeting: greeting})
	}
	return nil
}
