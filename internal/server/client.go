package server

import (
	"fmt"
	"net"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
)

// clientOutput is all that the process's side of the server knows of a client's connection. No method blocks.
type clientOutput interface {
	// enqueueReply copies payload into a frame, within a turn. If it returns true, transmit is called after the turn.
	// A connection whose queue is full drops the reply and ends.
	enqueueReply(payload []byte) (needsTransmit bool)
	// transmit starts to write the queued frames.
	transmit()
	// finish ends the connection after the queued frames.
	finish()
}

// serveClient reads a client's requests in the connection's own goroutine.
func (s *Server) serveClient(accepted *session) error {
	connection, err := s.addClient(accepted.output)
	if err != nil {
		return err
	}
	defer s.removeClient(connection)
	accepted.reader.SetLimit(api.MaxClientFrameBytes)
	return s.receiveFrames(accepted.reader, func(payload []byte) error {
		return s.process.HandleRequest(connection, accepted.identity.Caller, payload)
	})
}

// addClient makes output the destination of the replies to a new host.Connection.
func (s *Server) addClient(output clientOutput) (host.Connection, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped {
		return 0, net.ErrClosed
	}
	if limit := s.config.MaxClientCount; limit > 0 && len(s.clients) >= limit {
		return 0, refusal{api.Status_STATUS_OVERLOADED,
			fmt.Errorf("%s has reached its limit of %d client connections", s.config.Name, limit)}
	}
	s.lastConnection++
	s.clients[s.lastConnection] = output
	return s.lastConnection, nil
}

func (s *Server) removeClient(connection host.Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.clients, connection)
}
