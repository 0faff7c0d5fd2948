package server

import (
	"fmt"
	"sync"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport"
)

// prefetchCount is the number of requests that a host.Prefetcher sees at once.
const prefetchCount = 32

type frameKind uint8

const (
	frameRequest frameKind = iota
	frameMessage
	// frameBacklogged is a request of a client that has too many unread responses.
	frameBacklogged
	// frameDiscarded follows a frame for which its connection was refused.
	frameDiscarded
)

// sender repeats what a turn needs from a session.
type sender struct {
	session *session
	id      host.Connection
	caller  host.Caller
	kind    frameKind
}

// ending is a session whose input is over: at an oversized frame if sizeErr is set, and else with its connection.
type ending struct {
	session *session
	sizeErr error
}

// input holds the frames of one or more reads in consecutive memory, so that a turn touches nothing that belongs to
// a connection. With thousands of connections, each such access is a cache miss.
type input struct {
	pool     *sync.Pool
	payloads [][]byte
	senders  []sender
	copies   []byte
	endings  []ending
	// nextIndex is the first frame that the process has not seen.
	nextIndex int
	// batch, if not nil, holds the connections, which are not read again until the last frame has been handled.
	batch *transport.Batch[*session]
}

// Members' inputs are few and large, and clients' are many and small.
var memberInputs, clientInputs sync.Pool

func newInput(source *session) *input {
	pool := &clientInputs
	if source.isMember {
		pool = &memberInputs
	}
	if in, isPooled := pool.Get().(*input); isPooled {
		return in
	}
	return &input{pool: pool}
}

func collectInput(batch *transport.Batch[*session]) *input {
	in := newInput(batch.Streams[0].Value)
	in.batch = batch
	for _, stream := range batch.Streams {
		if in.addFrames(stream.Value, stream.Reader); stream.Err != nil {
			in.endings = append(in.endings, ending{session: stream.Value})
		}
	}
	return in
}

// addFrames takes all complete frames from reader.
func (in *input) addFrames(accepted *session, reader *transport.Reader) {
	source := sender{session: accepted, id: accepted.id, caller: accepted.identity.Caller}
	if accepted.isMember {
		source.kind = frameMessage
	} else if accepted.isBacklogged.Load() {
		source.kind = frameBacklogged
	}
	for !accepted.isRefused {
		payload, isComplete, err := reader.Next()
		if err != nil {
			in.endings = append(in.endings, ending{accepted, err})
			break
		}
		if !isComplete {
			return
		}
		if start := len(in.copies); reader.IsBorrowing() {
			in.copies = append(in.copies, payload...)
			payload = in.copies[start:len(in.copies):len(in.copies)]
		}
		in.payloads, in.senders = append(in.payloads, payload), append(in.senders, source)
	}
	reader.Discard()
}

func (in *input) release() {
	if in.batch != nil {
		in.batch.Release()
	}
	clear(in.payloads)
	clear(in.senders)
	*in = input{pool: in.pool, payloads: in.payloads[:0], senders: in.senders[:0], copies: in.copies[:0]}
	in.pool.Put(in)
}

// handleInputLocked passes up to maxCount frames to the process. After the last one it releases in.
func (s *Server) handleInputLocked(in *input, maxCount int) (handledCount int, isFinished bool) {
	handledCount = min(maxCount, len(in.payloads)-in.nextIndex)
	for end := in.nextIndex + handledCount; in.nextIndex < end; {
		groupEnd := min(in.nextIndex+prefetchCount, end)
		if s.prefetcher != nil && groupEnd > in.nextIndex+1 && in.senders[in.nextIndex].kind != frameMessage && !s.isStopped {
			s.prefetcher.PrefetchRequests(in.payloads[in.nextIndex:groupEnd])
		}
		for ; in.nextIndex < groupEnd; in.nextIndex++ {
			s.handleFrameLocked(in)
		}
	}
	if in.nextIndex < len(in.payloads) {
		return handledCount, false
	}
	for _, ended := range in.endings {
		if ended.sizeErr == nil {
			s.removeSessionLocked(ended.session)
		} else if !ended.session.isRefused {
			s.refuseLocked(ended.session, refusal{api.Status_STATUS_TOO_LARGE, ended.sizeErr})
		}
	}
	in.release()
	return handledCount, true
}

func (s *Server) handleFrameLocked(in *input) {
	if s.isStopped {
		return
	}
	var err error
	source, payload := &in.senders[in.nextIndex], in.payloads[in.nextIndex]
	switch source.kind {
	case frameRequest:
		err = s.process.HandleRequest(source.id, source.caller, payload)
	case frameMessage:
		err = s.process.HandleMessage(payload)
	case frameBacklogged:
		err = s.refuseBackloggedLocked(source.id, payload)
	case frameDiscarded:
	}
	if err == nil {
		return
	}
	s.refuseLocked(source.session, refusal{api.Status_STATUS_INVALID, fmt.Errorf("invalid frame of %d bytes: %w", len(payload), err)})
	for index := in.nextIndex + 1; index < len(in.senders) && in.senders[index].id == source.id; index++ {
		in.senders[index].kind = frameDiscarded
	}
}
