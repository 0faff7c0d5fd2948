package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport"
)

const (
	defaultHelloTimeout = 5 * time.Second
	acceptRetryDelay    = 100 * time.Millisecond
)

// refusal is an error that ends a connection, and that the remote side is told.
type refusal struct {
	status api.Status
	error
}

// session is an accepted connection.
type session struct {
	connection net.Conn
	reader     *transport.Reader
	output     *outbox
	identity   Identity
}

func (s *Server) acceptConnections() {
	for {
		connection, err := s.config.Listener.Accept()
		switch {
		case err == nil:
			s.networkTasks.Go(func() { s.serveConnection(connection) })
		case errors.Is(err, net.ErrClosed):
			return
		default:
			s.config.Logger.Warn("accepting a connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) serveConnection(socket net.Conn) {
	defer socket.Close()
	defer context.AfterFunc(s.closed, func() { socket.Close() })()
	accepted := &session{connection: socket, output: &outbox{buffers: &s.buffers}}
	if s.config.Security != nil {
		accepted.connection = tls.Server(socket, s.config.Security.ServerTLS)
	}
	accepted.reader = transport.NewReader(accepted.connection, transport.MaxHelloBytes)
	accepted.output.attach(accepted.connection)

	hello, err := s.shakeHands(accepted)
	switch {
	case err != nil:
	case hello.MemberName == "":
		err = s.serveClient(accepted)
	default:
		err = s.serveMember(accepted, hello.MemberName)
	}
	if reason, isRefusal := errors.AsType[refusal](err); isRefusal {
		s.config.Logger.Warn("connection refused", "remote_address", socket.RemoteAddr(), "error", err)
		accepted.refuse(reason)
	}
}

// shakeHands authenticates a connection and reads its Hello.
func (s *Server) shakeHands(accepted *session) (*api.Hello, error) {
	if err := accepted.connection.SetDeadline(time.Now().Add(s.config.HelloTimeout)); err != nil {
		return nil, err
	}
	if err := s.authenticate(accepted); err != nil {
		return nil, err
	}
	payload, err := accepted.reader.ReadFrame()
	if deadlineErr := accepted.connection.SetDeadline(time.Time{}); deadlineErr != nil {
		return nil, deadlineErr
	}
	if _, isOversized := errors.AsType[*transport.FrameSizeError](err); isOversized {
		return nil, refusal{api.Status_STATUS_INVALID,
			fmt.Errorf("the first frame is not a Hello (this port serves epochkv's native protocol, not HTTP or gRPC): %w", err)}
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, refusal{api.Status_STATUS_INVALID, fmt.Errorf("no Hello within %v", s.config.HelloTimeout)}
	}
	if err != nil {
		return nil, err
	}
	hello, err := transport.ParseHello(payload)
	if err != nil {
		return nil, refusal{api.Status_STATUS_INVALID, err}
	}
	return hello, nil
}

// authenticate sets the identity of a connection.
func (s *Server) authenticate(accepted *session) error {
	secured, isSecured := accepted.connection.(*tls.Conn)
	if !isSecured {
		accepted.identity = Identity{IsMember: true}
		return nil
	}
	err := secured.Handshake()
	if errors.Is(err, io.EOF) {
		return err
	}
	if err == nil {
		accepted.identity, err = s.config.Security.Authenticate(secured.ConnectionState())
	}
	if err != nil {
		return refusal{api.Status_STATUS_PERMISSION_DENIED, err}
	}
	return nil
}

// refuse sends reason as the last frame, and discards input until the remote side closes or lingerTimeout passes.
func (c *session) refuse(reason refusal) {
	c.output.enqueueMessage(&api.Response{Status: reason.status, Message: reason.Error()})
	c.output.finish()
	_, _ = io.Copy(io.Discard, c.connection)
}

func (s *Server) serveMember(accepted *session, name string) error {
	if !accepted.identity.IsMember {
		return refusal{api.Status_STATUS_PERMISSION_DENIED,
			fmt.Errorf("the certificate does not permit messages as member %q", name)}
	}
	accepted.reader.SetLimit(host.MaxMemberFrameBytes)
	defer context.AfterFunc(s.stopped, func() { accepted.connection.Close() })()
	return s.receiveFrames(accepted.reader, s.process.HandleMessage)
}

// receiveFrames passes each frame of a connection to handle, with one turn for all the frames of a read.
// Once the process has stopped, it discards them.
func (s *Server) receiveFrames(reader *transport.Reader, handle func(payload []byte) error) error {
	for {
		if err := s.handleFrames(reader, handle); err != nil {
			return err
		}
		if err := reader.Fill(); err != nil {
			return err
		}
	}
}

// handleFrames passes the buffered frames to handle, in one turn. Every error is a refusal.
func (s *Server) handleFrames(reader *transport.Reader, handle func(payload []byte) error) error {
	payload, isComplete, err := reader.Next()
	isInTurn := isComplete && s.beginTurn()
	for ; isComplete; payload, isComplete, err = reader.Next() {
		if !isInTurn || s.isStopped {
			continue
		}
		if err := handle(payload); err != nil {
			s.endTurn()
			return refusal{api.Status_STATUS_INVALID, fmt.Errorf("invalid frame of %d bytes: %w", len(payload), err)}
		}
	}
	if isInTurn {
		s.endTurn()
	}
	if err != nil {
		return refusal{api.Status_STATUS_TOO_LARGE, err}
	}
	return nil
}
