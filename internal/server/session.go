package server

import (
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport"
)

// maxQueuedBytes is the unsent output at which a link drops messages and a client's connection ends.
const maxQueuedBytes = 64 << 20

// session is an accepted connection.
type session struct {
	output transport.Outbox
	// id is 0 until the session is admitted.
	id         host.Connection
	connection *transport.Conn
	identity   Identity
	// isRefused makes the server discard further input.
	isMember, isRefused bool
}

// readSession reads a connection in its own goroutine, with one turn for all the frames of a read.
func (s *Server) readSession(accepted *session, reader *transport.Reader) {
	for err := error(nil); err == nil; err = reader.Fill() {
		if s.beginTurn() {
			s.handleFramesLocked(accepted, reader)
			s.endTurn()
		} else {
			reader.Discard()
		}
	}
}

// handleStreams passes the input that an event loop has read from many connections to the process, in one turn.
func (s *Server) handleStreams(streams []*transport.Stream[*session]) {
	s.lockProcess()
	for _, stream := range streams {
		s.handleFramesLocked(stream.Value, stream.Reader)
		if stream.Err != nil {
			s.removeSessionLocked(stream.Value)
		}
	}
	s.endTurn()
}

// handleFramesLocked takes all complete frames from reader. An invalid one ends the session.
func (s *Server) handleFramesLocked(accepted *session, reader *transport.Reader) {
	for !accepted.isRefused && !s.isStopped {
		payload, isComplete, err := reader.Next()
		status := api.Status_STATUS_TOO_LARGE
		if isComplete {
			status, err = api.Status_STATUS_INVALID, s.handleFrameLocked(accepted, payload)
		}
		if err != nil {
			accepted.isRefused = true
			s.deferTaskLocked(func() { s.refuse(accepted, refusal{status, err}) })
		} else if !isComplete {
			return
		}
	}
	reader.Discard()
}

func (s *Server) handleFrameLocked(accepted *session, payload []byte) (err error) {
	if accepted.isMember {
		err = s.process.HandleMessage(payload)
	} else {
		err = s.process.HandleRequest(accepted.id, accepted.identity.Caller, payload)
	}
	if err != nil {
		return fmt.Errorf("invalid frame of %d bytes: %w", len(payload), err)
	}
	return nil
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
		}
	}
}
