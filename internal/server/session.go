package server

import (
	"fmt"
	"sync/atomic"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport"
)

const (
	// maxQueuedBytes is the unsent output at which a link drops messages and a client's connection ends.
	maxQueuedBytes = 64 << 20
	// prefetchCount is the number of requests that a host.Prefetcher sees at once.
	prefetchCount = 32
)

// session is an accepted connection.
type session struct {
	output transport.Outbox
	// id is 0 until the session is admitted.
	id         host.Connection
	connection *transport.Conn
	identity   Identity
	// isRefused makes the server discard further input.
	isMember, isRefused bool
	// isBacklogged makes the server refuse requests until the client has read its responses.
	isBacklogged atomic.Bool
}

// readSession reads a connection in its own goroutine, with one turn for all the frames of a read.
func (s *Server) readSession(accepted *session, reader *transport.Reader) {
	for err := error(nil); err == nil; err = reader.Fill() {
		s.lockProcess()
		s.collectFramesLocked(accepted, reader)
		s.handleRequestsLocked()
		s.endTurn()
	}
}

// handleBatchesLocked passes the streams of batches to the process, from streams[nextIndex] of the first, until they
// exceed maxFrameCount frames. It releases the batches that it has finished, and returns the position that follows.
func (s *Server) handleBatchesLocked(batches []*transport.Batch[*session], nextIndex, maxFrameCount int) (finishedCount, _ int) {
	for frameCount := 0; finishedCount < len(batches) && frameCount < maxFrameCount; {
		streams := batches[finishedCount].Streams
		frameCount += s.collectFramesLocked(streams[nextIndex].Value, streams[nextIndex].Reader)
		if nextIndex++; nextIndex == len(streams) {
			finishedCount, nextIndex = finishedCount+1, 0
		}
	}
	s.handleRequestsLocked()
	for _, batch := range batches[:finishedCount] {
		for _, stream := range batch.Streams {
			if stream.Err != nil {
				s.removeSessionLocked(stream.Value)
			}
		}
		batch.Release()
	}
	return finishedCount, nextIndex
}

// requestBatch holds requests that the process has not seen yet, and their senders.
type requestBatch struct {
	payloads [prefetchCount][]byte
	senders  [prefetchCount]*session
	count    int
}

// collectFramesLocked takes all complete frames from reader. The caller then calls handleRequestsLocked.
func (s *Server) collectFramesLocked(accepted *session, reader *transport.Reader) (frameCount int) {
	for ; !accepted.isRefused && !s.isStopped; frameCount++ {
		payload, isComplete, err := reader.Next()
		switch batch := &s.requests; {
		case err != nil:
			s.handleRequestsLocked()
			s.refuseLocked(accepted, refusal{api.Status_STATUS_TOO_LARGE, err})
		case !isComplete:
			return frameCount
		case accepted.isMember:
			s.handleFrameLocked(accepted, payload)
		default:
			batch.payloads[batch.count], batch.senders[batch.count] = payload, accepted
			if batch.count++; batch.count == prefetchCount {
				s.handleRequestsLocked()
			}
		}
	}
	reader.Discard()
	return frameCount
}

func (s *Server) handleRequestsLocked() {
	batch := &s.requests
	if s.prefetcher != nil && batch.count > 1 && !s.isStopped {
		s.prefetcher.PrefetchRequests(batch.payloads[:batch.count])
	}
	for index, payload := range batch.payloads[:batch.count] {
		s.handleFrameLocked(batch.senders[index], payload)
	}
	clear(batch.payloads[:batch.count])
	batch.count = 0
}

func (s *Server) handleFrameLocked(accepted *session, payload []byte) {
	var err error
	switch {
	case accepted.isRefused || s.isStopped:
	case accepted.isMember:
		err = s.process.HandleMessage(payload)
	case accepted.isBacklogged.Load():
		err = s.refuseBackloggedLocked(accepted, payload)
	default:
		err = s.process.HandleRequest(accepted.id, accepted.identity.Caller, payload)
	}
	if err != nil {
		s.refuseLocked(accepted, refusal{api.Status_STATUS_INVALID, fmt.Errorf("invalid frame of %d bytes: %w", len(payload), err)})
	}
}

func (s *Server) refuseLocked(accepted *session, reason refusal) {
	accepted.isRefused = true
	s.deferTaskLocked(func() { s.refuse(accepted, reason) })
}

// refuse sends reason as the last frame. The connection closes after the remote side has had time to read it.
func (s *Server) refuse(accepted *session, reason refusal) {
	s.config.Logger.Warn("connection refused", "remote_address", accepted.connection.RemoteAddr(), "error", reason.error)
	accepted.output.AddMessage(&api.Response{Status: reason.status, Message: reason.Error()})
	accepted.output.Finish()
}

func (s *Server) removeSessionLocked(accepted *session) {
	if _, exists := s.sessions[accepted.id]; exists {
		delete(s.sessions, accepted.id)
		if !accepted.isMember {
			s.stats.ClientCount--
			s.config.Connections.Release(accepted.identity.Name, accepted.identity.getConnectionCost())
		}
	}
}
