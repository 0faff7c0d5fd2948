package reactor

import (
	"slices"

	"github.com/epochkv/epochkv/internal/host"
)

// answerDirectly answers from the calling goroutine those frames of in that must not wait for a strand, and removes them.
// They are the pings, the rejected requests of sessions, whose number no backpressure bounds, and those that a full queue
// has rejected. One read can hold thousands of these, which would wait in a strand in front of other tenants' renewals.
func (s *Server) answerDirectly(in *input) {
	var pending *effects
	for index := range in.frames {
		var answer []byte
		switch f := &in.frames[index]; {
		case f.rejection != nil && f.connection == nil:
			answer, f.isDiscarded = s.encodeRejection(f), true
		case f.rejection == &queueRejection:
			answer = s.encodeRejection(f)
			f.isDiscarded = answer != nil
		case s.pings != nil && !f.isMessage && f.rejection == nil && host.IsPing(f.payload):
			answer = s.pings.AnswerPing(f.payload, s.clock.Now())
			f.isDiscarded = answer != nil
		}
		if in.frames[index].isDiscarded && pending == nil {
			pending = s.takeEffects()
		}
		if answer != nil {
			s.addReply(pending, in.frames[index].id, answer)
		}
	}
	if pending != nil {
		in.frames = slices.DeleteFunc(in.frames, func(f inputFrame) bool { return f.isDiscarded })
		s.queueReplies(pending)
		s.performEffects(pending)
	}
}
