package reactor

import (
	"context"
	"errors"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// Two servers with event loops share one connection for their ChannelMain links, so that TCP's acknowledgements need
// no packets of their own. The server with the lower address dials it. See journal/peer-packets.md.

var errSharedConnectionEnded = errors.New("the shared connection has ended")

// canOfferSharing reports whether this server is the one that dials the shared connection for target.
func (s *Server) canOfferSharing(target *link) bool {
	return s.memberPoller != nil && target.channel == host.ChannelMain && s.config.Address < target.address
}

// canAcceptSharing reports whether hello comes from a member that knows this server's cluster.
func (s *Server) canAcceptSharing(hello *api.Hello) bool {
	clusterID := s.clusterID.Load()
	return s.memberPoller != nil && hello.MemberName != "" && clusterID != 0 && hello.ExpectedClusterId == clusterID
}

// pollSharedConnection makes the members' loop read a connection that this server has dialed.
func (s *Server) pollSharedConnection(dialed *linkConnection, reader *frame.Reader) error {
	reader.SetLimit(host.MaxMemberFrameBytes)
	dialed.PreferEarlyReset()
	source := &connection{conn: dialed.Conn, isMember: true, sharedLink: dialed}
	return s.memberPoller.AddTo(0, dialed.Conn, reader, &source.output, source)
}

// runReturnLink makes accepted the link to address, in place of any other, and blocks until the connection ends.
// It sends the greeting only after that change, because the dialer answers that by ending the previous shared connection.
func (s *Server) runReturnLink(accepted *connection, address string) {
	target := &link{linkKey: linkKey{address, host.ChannelMain}, output: &accepted.output, isAccepted: true}
	target.routeHeartbeats(accepted.conn, accepted.heartbeatKeys)
	startedAt, ended := time.Now(), accepted.sharedLink.ended
	s.Call(func() {
		s.linkMutex.Lock()
		defer s.linkMutex.Unlock()
		if previous := s.links[target.linkKey]; previous != nil {
			if previous.isAccepted {
				previous.detachOutput() // An end that preceded the greeting would be a failure for the dialer.
			}
			s.closeLink(previous)
		}
		s.links[target.linkKey], target.lastSendAt = target, s.strands[0].now
		s.reportReplacement(target)
	})
	accepted.output.Transmit()
	<-ended.Done()
	s.Call(func() { s.failLink(target, time.Since(startedAt), context.Cause(ended)) })
}

func (l *link) detachOutput() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.output = nil
}

// substituteSharedLink follows a failed dial of bulk. If only the member can dial, its shared connection carries the
// queued messages, and the later ones. It is a call of the process.
func (s *Server) substituteSharedLink(bulk *link) {
	s.linkMutex.Lock()
	shared := s.links[linkKey{bulk.address, host.ChannelMain}]
	s.linkMutex.Unlock()
	if output := shared.getAcceptedOutput(); output != nil {
		bulk.output.MoveFrames(output)
		bulk.setSubstitute(shared)
	}
}

func (l *link) setSubstitute(substitute *link) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.substitute = substitute
}

// getAcceptedOutput returns nil unless l is an open link whose connection the member has dialed.
func (l *link) getAcceptedOutput() *transport.Outbox {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isAccepted || l.isClosed {
		return nil
	}
	return l.output
}
