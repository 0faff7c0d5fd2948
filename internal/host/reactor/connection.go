package reactor

import (
	"errors"
	"sync/atomic"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/limiter"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// maxQueuedBytes is the unsent output at which a link drops messages and a client's connection ends.
const maxQueuedBytes = 64 << 20

// connection is an accepted connection, or the receiving direction of a shared one that this server has dialed.
type connection struct {
	output transport.Outbox
	// id is 0 until the connection is admitted. Its remainder by the number of event loops selects a client's loop.
	id               host.Connection
	conn             *transport.Conn
	isMember, isPipe bool
	// isRejected makes the server discard further input.
	isRejected atomic.Bool
	// isBacklogged makes the server reject requests until the client has read its responses.
	isBacklogged atomic.Bool
	identity     Identity
	// heartbeatKeys is set for an admitted member.
	heartbeatKeys heartbeatKeys
	// sharedLink is set if a link sends on the connection.
	sharedLink *linkConnection
	// queuedBytes and queuedCount measure the requests in the dispatcher's queue, and suspended is the stream while
	// hasQueuedTooMuch. resumeCount, unless it is 0, is the queuedCount that ends that. All belong to the connection's event loop.
	queuedBytes, queuedCount, resumeCount int
	suspended                             *eventloop.Stream[*connection]
	// inputAccount and outputAccount count the buffers of an admitted client.
	inputAccount, outputAccount *limiter.Account
}

// openAccounts makes the buffers of a client's connection count toward buffers.
func (client *connection) openAccounts(buffers *limiter.Buffers, reader *frame.Reader) {
	abort := func() { client.conn.Close() }
	client.inputAccount = buffers.NewAccount(client.identity.Name, abort)
	client.outputAccount = buffers.NewAccount(client.identity.Name, abort)
	reader.SetAccount(client.inputAccount)
}

// readConnection posts a connection's input from the calling goroutine, and reads more once that has been handled.
func (s *Server) readConnection(accepted *connection, reader *frame.Reader) {
	handled := make(chan struct{}, 1)
	for err := error(nil); err == nil; err = reader.Fill() {
		collected := spareInputs.Get()
		collected.handled = handled
		collected.addFrames(accepted, reader, eventloop.GetCurrentArrivalTime())
		s.postInput(collected)
		select {
		case <-handled:
		case <-s.closed.Done():
			return
		}
	}
}

// startRejection calls reject in a new goroutine, unless the connection has been rejected already.
func (s *Server) startRejection(accepted *connection, reason rejection) {
	wasRejected := accepted.isRejected.Swap(true)
	if !wasRejected {
		go s.reject(accepted, reason)
	}
}

// reject sends reason as the last frame. The connection closes after the remote side has had time to read it.
func (s *Server) reject(accepted *connection, reason rejection) {
	s.config.Logger.Warn("connection refused", "remote_address", accepted.conn.RemoteAddr(), "error", reason.error)
	if accepted.sharedLink != nil {
		accepted.sharedLink.end(reason) // The remote side reads only member messages.
		return
	}
	detail, _ := errors.AsType[greetingError](reason.error)
	accepted.output.AddMessage(&api.Response{Status: reason.status, Message: reason.Error(), Greeting: detail.greeting})
	accepted.output.Finish()
}

func (s *Server) removeConnection(accepted *connection) {
	if accepted.sharedLink != nil {
		accepted.sharedLink.end(errSharedConnectionEnded)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, exists := s.connections[accepted.id]; exists {
		delete(s.connections, accepted.id)
		s.validity.Remove(accepted.conn)
		s.heartbeats.removeKeys(accepted.heartbeatKeys)
		if !accepted.isMember {
			s.stats.ClientCount--
			accepted.inputAccount.Close()
			s.config.Connections.Release(accepted.identity.Name, accepted.identity.getConnectionCost())
		}
	}
}
