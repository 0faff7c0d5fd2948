package reactor

import (
	"cmp"

	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
)

// addCall makes function a call in the strand's next iteration.
func (t *strand) addCall(function func()) {
	t.mutex.Lock()
	t.posted.calls = append(t.posted.calls, function)
	t.mutex.Unlock()
	t.RequestFlush()
}

// addFrames queues those of frames that are routed to the strand.
func (t *strand) addFrames(frames []inputFrame) {
	t.mutex.Lock()
	for index := range frames {
		switch f := &frames[index]; {
		case !f.strands.Contains(t.index):
		case f.isMessage:
			t.posted.messages = append(t.posted.messages, *f)
		default:
			t.posted.requests = append(t.posted.requests, *f)
		}
	}
	t.mutex.Unlock()
	t.RequestFlush()
}

// post runs function as a call of the process: now if that is idle, and otherwise in its next iteration.
func (s *Server) post(function func()) {
	s.strands[0].addCall(function)
	s.requestIterations()
}

// handleBatch posts members' messages at once, and leaves clients' requests to their loop's dispatcher.
func (s *Server) handleBatch(batch *eventloop.Batch[*connection]) {
	if first := batch.Streams[0].Value; !first.isMember {
		s.dispatchers[s.getLoopIndex(first.id)].getInput().addBatch(batch)
		return
	}
	collected := spareInputs.Get()
	collected.addBatch(batch)
	s.postInput(collected)
}

// postInput passes each frame to its strands. The one that handles the last frame releases in.
func (s *Server) postInput(in *input) {
	s.answerPings(in)
	receivers := in.routeFrames(s.router)
	for _, receiver := range s.strands {
		if receivers.Contains(receiver.index) {
			receiver.addFrames(in.frames)
		}
	}
	clear(in.frames)
	s.dropReferences(in, 1)
	if receivers != 0 {
		s.requestIterations()
	}
}

// isPaced reports whether the event loops run at an interval. Work for a loop is then left to its next round, which
// costs no wake-up. Otherwise the goroutine that has the work does it, to the same end.
func (s *Server) isPaced() bool { return s.pace.GetInterval() > 0 }

// requestIterations runs the pending strands in the calling goroutine, or at the end of a round of the members' loop.
func (s *Server) requestIterations() {
	if s.isPaced() {
		s.postIterations()
	} else {
		s.runIterations(0)
	}
}

func (s *Server) postIterations() {
	if s.memberPoller == nil {
		go s.runIterations(0)
	} else if !s.isIterationTaskPosted.Swap(true) {
		s.memberPoller.Post(0, (*iterationTask)(s))
	}
}

// iterationTask runs the pending strands on the members' loop.
type iterationTask Server

// Run implements eventloop.Task.
func (t *iterationTask) Run(*[]*transport.Outbox) (hasMoreWork bool) {
	t.isIterationTaskPosted.Store(false)
	return (*Server)(t).runIterations(0)
}

// stealIterations ends a round of a clients' loop. It runs the strands that have waited for more than a round of the
// members' loop, which is therefore behind. See journal/shards.md.
func (s *Server) stealIterations() (hasMoreWork bool) {
	return s.runIterations(cmp.Or(s.getMemberInterval(), intervalPerLink) * 6 / 5)
}
