package loadgen

import (
	"cmp"
	"slices"
)

const maxBatchLength = 512

// callBatcher passes the calls that are due together to each client in one batch. It is for one goroutine.
type callBatcher struct {
	generator *Generator
	sink      sink
	calls     []*call
	requests  []*Request
}

func (s *callBatcher) add(c *call) {
	if s.calls = append(s.calls, c); len(s.calls) == maxBatchLength {
		s.flush()
	}
}

func (s *callBatcher) flush() {
	slices.SortStableFunc(s.calls, func(a, b *call) int { return cmp.Compare(a.clientID, b.clientID) })
	for calls := s.calls; len(calls) > 0; {
		clientID, now := calls[0].clientID, s.generator.clock.read()
		for s.requests = s.requests[:0]; len(calls) > 0 && calls[0].clientID == clientID; calls = calls[1:] {
			calls[0].sink, calls[0].sentAt = s.sink, now
			s.requests = append(s.requests, &calls[0].request)
		}
		s.generator.getClient(clientID).Start(s.requests)
	}
	s.calls = s.calls[:0]
}
