package clientcore

import (
	"errors"
	"slices"
	"strings"

	"github.com/epochkv/epochkv/api"
)

var errUnresolvedWrite = errors.New("an earlier write to the key is still unresolved")

// barrier holds back the calls on one key until its unknown writes are resolved.
type barrier struct {
	// sequence is Session.lastBarrierSequence at the barrier's creation.
	sequence   uint64
	writeCount int
	calls      callSet
}

// prefixBarrier holds back LIST calls until the keyCount barriers with prefix, up to lastSequence, have ended.
// The calls for all partitions of a list share one, so that they cost one scan of the barriers.
type prefixBarrier struct {
	prefix       string
	lastSequence uint64
	keyCount     int
	calls        callSet
}

// blockKeys holds back the new calls on the keys of request until unblock is called.
func (s *Session) blockKeys(request *api.Request) (unblock func()) {
	var keys []string
	var barriers []*barrier
	visitKeys(request, func(name []byte) {
		key := string(name)
		if s.barriers[key] == nil {
			s.lastBarrierSequence++
			s.barriers[key] = &barrier{sequence: s.lastBarrierSequence}
		}
		s.barriers[key].writeCount++
		keys, barriers = append(keys, key), append(barriers, s.barriers[key])
	})
	return func() {
		for index, barrier := range barriers {
			barrier.writeCount--
			if barrier.writeCount == 0 && s.barriers[keys[index]] == barrier {
				s.removeBarrier(keys[index], barrier)
			}
		}
	}
}

// Abandon lets the write call go on although its caller has been told ErrUnknown, and holds back the later calls on
// its keys until it ends. It ignores an ended call.
func (s *Session) Abandon(call *Call) {
	if call.state == stateIdle || call.state == stateAbandoned {
		return
	}
	wasWaiting := s.findBarrier(call) != nil
	handler, unblock := call.Handler, s.blockKeys(call.Request)
	call.skipsBarriers, call.Handler = true, HandlerFunc(func(result Result) {
		handler.HandleEnd(result)
		unblock()
	})
	if wasWaiting {
		s.dispatch(call) // Its barrier now waits for it.
	}
}

func (s *Session) removeBarrier(key string, removed *barrier) {
	delete(s.barriers, key)
	ended := []*callSet{&removed.calls}
	s.prefixBarriers = slices.DeleteFunc(s.prefixBarriers, func(p *prefixBarrier) bool {
		if removed.sequence <= p.lastSequence && strings.HasPrefix(key, p.prefix) {
			p.keyCount--
		}
		if p.keyCount == 0 {
			ended = append(ended, &p.calls)
		}
		return p.keyCount == 0
	})
	for _, calls := range ended {
		calls.visit(s.dispatch)
	}
}

// findBarrier returns the set in which call must wait for an unresolved write, or nil.
func (s *Session) findBarrier(call *Call) (waiting *callSet) {
	request := call.Request
	if len(s.barriers) == 0 || call.attemptCount > 0 || call.skipsBarriers {
		return nil
	}
	switch request.Operation {
	case api.Operation_OPERATION_RESOLVE, api.Operation_OPERATION_WATCH:
	case api.Operation_OPERATION_LIST:
		call.skipsBarriers = true // A write that becomes unknown later is concurrent with the list.
		if p := s.getPrefixBarrier(string(request.Key)); p.keyCount > 0 {
			waiting = &p.calls
		}
	default:
		visitKeys(request, func(key []byte) {
			if found := s.barriers[string(key)]; found != nil && waiting == nil {
				waiting = &found.calls
			}
		})
	}
	return waiting
}

// getPrefixBarrier returns one that covers all current barriers with prefix.
func (s *Session) getPrefixBarrier(prefix string) *prefixBarrier {
	if count := len(s.prefixBarriers); count > 0 {
		if last := s.prefixBarriers[count-1]; last.prefix == prefix && last.lastSequence == s.lastBarrierSequence {
			return last
		}
	}
	added := &prefixBarrier{prefix: prefix, lastSequence: s.lastBarrierSequence}
	for key := range s.barriers {
		if strings.HasPrefix(key, prefix) {
			added.keyCount++
		}
	}
	s.prefixBarriers = append(slices.DeleteFunc(s.prefixBarriers, func(p *prefixBarrier) bool { return p.calls.count == 0 }), added)
	return added
}
