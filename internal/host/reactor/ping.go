package reactor

import (
	"slices"

	"github.com/epochkv/epochkv/internal/host"
)

// answerPings answers the pings among the frames of in from the calling goroutine, and removes them.
func (s *Server) answerPings(in *input) {
	if s.pings == nil {
		return
	}
	var pending *effects
	for index := range in.frames {
		f := &in.frames[index]
		if f.isMessage || f.rejection != nil || !host.IsPing(f.payload) {
			continue
		}
		if answer := s.pings.AnswerPing(f.payload, s.clock.Now()); answer != nil {
			if pending == nil {
				pending = s.takeEffects()
			}
			s.addReply(pending, f.id, answer)
			f.isDiscarded = true
		}
	}
	if pending != nil {
		in.frames = slices.DeleteFunc(in.frames, func(f inputFrame) bool { return f.isDiscarded })
		s.queueReplies(pending)
		s.performEffects(pending)
	}
}
