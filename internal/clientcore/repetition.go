package clientcore

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
)

// repetition is the state of a WATCH or SUBSCRIBE attempt that the owner repeats. Its responses are handled in order,
// so one that is lost ends in a timeout and leaves no gap.
type repetition struct {
	// count is the number of responses handled.
	count uint64
	// earlyResponses have overtaken the one that is expected.
	earlyResponses []*api.Response
	// isOutdated is true if a REDIRECT has advanced the after_version of the call beyond that of this attempt.
	isOutdated bool
}

func (c *Call) getExpectedCallID() uint64 {
	return c.Request.CallId + c.repetition.count*api.RepeatCallIDStep
}

// followRepetition passes on a response with is_repeated, and resumes the attempt that it has ended.
func (s *Session) followRepetition(call *Call, response *api.Response) {
	request := call.Request
	if s.config.OnResult != nil {
		s.config.OnResult(request, Result{Response: response, Partition: call.route.partition, FirstAttemptAt: call.firstAttemptAt})
	}
	request.RepeatCount--
	if request.Operation == api.Operation_OPERATION_SUBSCRIBE {
		// Each of its responses has a wait_ms of its own.
		call.firstAttemptAt = s.host.Now()
		call.dueAt = call.firstAttemptAt + time.Duration(request.WaitMs)*time.Millisecond
		s.setAttemptTimer(call)
	} else {
		request.AfterVersion = response.CommitVersion // A retry continues from here.
	}
	call.state = stateInFlight
	s.attempts.add(request.CallId, call)
	call.repetition.count++
	// This can start other calls, so it must follow the attempt's return to its slot.
	s.leases.observeAnswer(request, response)
	call.OnRepeat(response)

	early := call.repetition.earlyResponses
	if index := slices.IndexFunc(early, func(next *api.Response) bool { return next.CallId == call.getExpectedCallID() }); index >= 0 {
		s.HandleResponse(call.target.address, early[index])
	}
}
