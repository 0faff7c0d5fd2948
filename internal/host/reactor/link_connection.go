package reactor

import (
	"context"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

const (
	dialTimeout = 2 * time.Second
	// linkUserTimeout replaces a connection whose data is not acknowledged. Without it, a link would resume only
	// at TCP's next retransmission, whose delay grows with the length of a network cut.
	linkUserTimeout = 2 * time.Second
	// linkCheckInterval is the period of the check whether a link's connection needs a replacement.
	// It doubles after each replacement, up to maxLinkCheckInterval.
	linkCheckInterval    = time.Second
	maxLinkCheckInterval = 4 * time.Second
	greetingTimeout      = time.Second
)

// linkConnection is one of the successive connections of a link.
type linkConnection struct {
	*transport.Conn
	// ended is canceled, with the cause, when the connection fails. end closes the connection.
	ended context.Context
	end   context.CancelCauseFunc
	// heartbeatKeys is set if this server has dialed.
	heartbeatKeys heartbeatKeys
	// greeted is closed when the greeting has arrived. The remaining fields are valid from then on.
	greeted    chan struct{}
	isVerified bool
	// isShareable is set if a replacement of the connection would carry both directions.
	isShareable bool
}

func (s *Server) newLinkConnection(socket *transport.Conn) *linkConnection {
	c := &linkConnection{Conn: socket, greeted: make(chan struct{})}
	c.ended, c.end = context.WithCancelCause(s.closed)
	context.AfterFunc(c.ended, func() { socket.Close() })
	return c
}

// dialLink resolves the link's address, and connects to it. ctx bounds only the dial.
// With offersSharing, the caller must write nothing before the greeting, since the socket then moves to an event loop.
func (s *Server) dialLink(ctx context.Context, target *link, offersSharing bool) (*linkConnection, error) {
	clusterID := s.clusterID.Load()
	dialer := transport.NewLinkDialer(s.config.Name, clusterID, target.address, target.channel)
	dialer.UserTimeout, dialer.Rotation, dialer.SkipsReverification = linkUserTimeout, &target.rotation, true
	if offersSharing {
		dialer.ReturnAddress = s.config.Address
	}
	if s.config.Security != nil {
		dialer.TLS = s.config.Security.DialTLS
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := dialer.Dial(ctx, target.address)
	if err != nil {
		return nil, err
	}
	c := s.newLinkConnection(socket)
	c.heartbeatKeys = s.heartbeats.addKeys(socket, true)
	context.AfterFunc(c.ended, func() { s.heartbeats.removeKeys(c.heartbeatKeys) })
	go func() {
		if err := s.readLink(c, target, clusterID, offersSharing); err != nil {
			c.end(err)
		}
	}()
	return c, nil
}

// readLink returns an error as soon as the remote process dies, or nil once the members' loop reads the connection.
func (s *Server) readLink(c *linkConnection, target *link, clusterID uint64, offersSharing bool) error {
	reader := frame.NewReader(c.Conn, api.MaxClientFrameBytes)
	response, err := transport.ReadResponseOrGreeting(reader)
	if err == nil && transport.IsGreeting(response) {
		c.isVerified = transport.IsLinkVerified(response.Greeting, clusterID, target.address)
		if response.Greeting.SharesConnections && offersSharing {
			defer close(c.greeted)
			return s.pollSharedConnection(c, reader)
		}
		c.isShareable = response.Greeting.SharesConnections && s.canOfferSharing(target)
		close(c.greeted)
		response, err = transport.ReadResponse(reader)
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("rejected: %s", response.Message)
}

func (c *linkConnection) isGreeted() bool {
	select {
	case <-c.greeted:
		return true
	default:
		return false
	}
}

// runLink connects output, and blocks until the link fails. It replaces a connection that has not shown that it leads
// to the expected member, that rests on an outdated certificate, or that could be shared. A replacement is no failure.
func (s *Server) runLink(target *link, output *transport.Outbox) (lifetime time.Duration, _ error) {
	current, err := s.dialLink(s.closed, target, false)
	if err != nil {
		return 0, err
	}
	connectedAt := time.Now()
	target.setSubstitute(nil)
	output.Attach(current.Conn)
	for interval, greeted := linkCheckInterval, current.greeted; ; {
		select {
		case <-greeted:
			target.routeHeartbeats(current, current.heartbeatKeys)
			greeted = nil
			continue
		case <-time.After(interval):
		case <-current.ended.Done():
			return time.Since(connectedAt), context.Cause(current.ended)
		}
		verificationErr := current.ReverifyServer()
		hasOldCertificate := verificationErr != nil || current.IsOwnCertificateReplaced()
		if !hasOldCertificate && current.isGreeted() && current.isVerified && !current.isShareable {
			interval = linkCheckInterval
			continue
		}
		interval = min(2*interval, maxLinkCheckInterval)
		if replacement := s.replaceConnection(current.ended, target); replacement != nil {
			current, greeted = replacement, replacement.greeted
		} else if verificationErr != nil {
			current.end(verificationErr)
		}
	}
}

// replaceConnection moves the link to a new connection once that is accepted, and then ends the previous one after
// its queued messages. It returns nil, and changes nothing, if the new connection fails or ctx ends.
func (s *Server) replaceConnection(ctx context.Context, target *link) *linkConnection {
	replacement, err := s.dialLink(ctx, target, s.canOfferSharing(target))
	if err != nil {
		return nil
	}
	isAccepted := false
	select {
	case <-replacement.greeted:
		isAccepted = true
	case <-time.After(greetingTimeout):
	case <-replacement.ended.Done():
	case <-ctx.Done():
	}
	if isAccepted {
		isAccepted = s.switchOutput(target, replacement.Conn)
	}
	if !isAccepted {
		replacement.end(nil)
		return nil
	}
	return replacement
}

// switchOutput sends the link's further messages on connection. It returns false if the link has been closed.
func (s *Server) switchOutput(target *link, connection *transport.Conn) bool {
	output := newLinkOutbox()
	output.Attach(connection)
	var previous *transport.Outbox
	isOpen := false
	hasRun := s.Call(func() {
		target.mutex.Lock()
		defer target.mutex.Unlock()
		if previous, isOpen = target.output, !s.isStopped.Load() && !target.isClosed; isOpen {
			target.output = output
			s.reportReplacement(target)
		}
	})
	if !hasRun || !isOpen {
		return false
	}
	previous.Finish()
	return true
}

// reportReplacement is a call of the process.
func (s *Server) reportReplacement(target *link) {
	if observer, isObserver := s.process.(host.ReplacementObserver); isObserver && target.channel == host.ChannelMain {
		observer.HandleLinkReplacement(target.address)
	}
}
