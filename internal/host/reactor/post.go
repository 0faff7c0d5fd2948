package reactor

import (
	"time"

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
	t.server.runQueue.markPending(t, false)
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
	if s.isPaced() {
		s.detachInput(collected)
	}
	s.postInput(collected)
}

// postInput passes each frame to its strands. The one that handles the last frame releases in.
func (s *Server) postInput(in *input) {
	s.answerDirectly(in)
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

// requestIterations runs the pending strands in the calling goroutine, or leaves them to the next rounds.
func (s *Server) requestIterations() {
	if !s.isPaced() {
		s.runIterations(selection{})
	}
}

// postIterations makes another goroutine run the pending strands.
func (s *Server) postIterations() {
	if s.memberPoller == nil {
		go s.runIterations(selection{})
	} else {
		s.memberPoller.Wake(0)
	}
}

// runShare runs the strands of one thread of the event loops, and those that have waited for more than an interval.
func (s *Server) runShare(share eventloop.Share) (hasMoreWork bool) {
	if share.Count == 0 {
		return s.runIterations(selection{})
	}
	now := time.Now()
	return s.runIterations(selection{share: share, ownBefore: now, othersBefore: now.Add(-s.getRoundInterval(share.Count))})
}
