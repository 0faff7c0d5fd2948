package calls

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
)

// repetition is the state of an attempt that the owner repeats. Its responses are handled in order,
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

// GetNextDueTime returns the time at which the next response is due, if the owner is repeating the current attempt.
func (c *Call) GetNextDueTime() (dueAt time.Duration, isRepeating bool) {
	return c.dueAt, c.state == stateInFlight && c.repetition.count > 0
}

// followRepetition passes on a response with is_repeated, and resumes the attempt that it has ended.
func (e *Engine) followRepetition(call *Call, response *api.Response) {
	request := call.Request
	if e.config.OnResult != nil {
		e.config.OnResult(request, Result{Response: response, Partition: call.route.Partition, FirstAttemptAt: call.firstAttemptAt})
	}
	request.RepeatCount--
	if call.behavior.IsPeriodic {
		call.firstAttemptAt = e.scheduler.Now()
		call.dueAt = call.firstAttemptAt + time.Duration(request.WaitMs)*time.Millisecond
		e.setAttemptTimer(call)
	}
	if call.behavior.IsResumable {
		request.AfterVersion = response.CommitVersion // A retry continues from here.
	}
	call.state = stateInFlight
	e.attempts.add(request.CallId, call)
	call.repetition.count++
	// This can start other calls, so it must follow the attempt's return to its slot.
	e.observer.ObserveResponse(call, response)
	call.OnRepeat(response)

	early := call.repetition.earlyResponses
	if index := slices.IndexFunc(early, func(next *api.Response) bool { return next.CallId == call.getExpectedCallID() }); index >= 0 {
		e.HandleResponse(call.target.Address, early[index])
	}
}
