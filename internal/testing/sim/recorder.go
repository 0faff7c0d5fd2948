package sim

import (
	"bytes"
	"errors"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/harness/history"
)

// recorder builds the history of all clients, in the simulation's time.
type recorder struct {
	simulation *simulation
	operations []history.Operation
	// unknownWrites holds the writes with an unknown outcome, by the identity that their attempts share.
	unknownWrites map[writeID]unknownWrite
	// answeredKeys holds the idempotency keys that have had an answer. A later repetition is no new write.
	answeredKeys map[string]bool
	// isFinal marks the reads that are sent after the load has ended.
	isFinal bool
	// clockJumpAllowance is the time by which jumps of server clocks can have shortened a lease.
	clockJumpAllowance time.Duration
	// hasClockJumped is set by the first jump, which needs no allowance.
	hasClockJumped bool
}

// writeID holds either a request ID or an idempotency key.
type writeID struct {
	clientID, sequence uint64
	idempotencyKey     string
}

func getWriteID(request *api.Request) writeID {
	if len(request.IdempotencyKey) > 0 {
		return writeID{idempotencyKey: string(request.IdempotencyKey)}
	}
	return writeID{clientID: request.ClientId, sequence: request.Sequence}
}

type unknownWrite struct {
	request        *api.Request
	operationIndex int
}

func newRecorder(s *simulation) *recorder {
	return &recorder{simulation: s, unknownWrites: map[writeID]unknownWrite{}, answeredKeys: map[string]bool{}}
}

func (r *recorder) recordCall(c *client, request *api.Request, result clientcore.Result) {
	if request.Transaction.HasFence() {
		return // The history has no model of fences, so runFencedWrites checks them.
	}
	if bytes.HasPrefix(request.Key, []byte(orderedPrefix)) {
		return // Concurrent calls share an idempotency key, so orderedCaller checks them.
	}
	if bytes.HasPrefix(request.Key, []byte(hostPrefix)) {
		return
	}
	if request.Operation == api.Operation_OPERATION_RESOLVE && len(request.IdempotencyKey) > 0 {
		return // A repetition can still apply the write, and reports its outcome.
	}
	if key := string(request.IdempotencyKey); r.answeredKeys[key] {
		return
	} else if key != "" && result.Response != nil {
		r.answeredKeys[key] = true
	}
	if _, isRepeated := r.unknownWrites[getWriteID(request)]; isRepeated || request.Operation == api.Operation_OPERATION_RESOLVE {
		r.recordResolution(request, result)
		return
	}
	operation, isRecorded := history.NewOperation(request, result.Response)
	if !isRecorded || operation.Kind == history.KindWatch && operation.Detail.AfterVersion == 0 {
		return
	}
	operation.Client, operation.Return, operation.IsFinal = c.id, r.simulation.now, r.isFinal && !request.IsWrite()
	operation.Call = min(c.clock.toSimulationTime(result.FirstAttemptAt), operation.Return)
	switch {
	case errors.Is(result.Err, clientcore.ErrUnknown):
		r.unknownWrites[getWriteID(request)] = unknownWrite{request.CloneVT(), len(r.operations)}
	case result.Response == nil:
		operation.Outcome, operation.Call = history.OutcomeNotApplied, operation.Return
	case !operation.Outcome.IsAnswer():
		r.simulation.fail("%s: %v was rejected: %v", c.name, request, result.Err)
	}
	r.add(operation)
}

// recordResolution replaces an unknown outcome by the one that RESOLVE or a repetition reports, which the checks then hold it to.
func (r *recorder) recordResolution(request *api.Request, result clientcore.Result) {
	id := getWriteID(request)
	write, isUnknown := r.unknownWrites[id]
	if !isUnknown || result.Response == nil {
		return
	}
	delete(r.unknownWrites, id)
	operation := &r.operations[write.operationIndex]
	resolved, _ := history.NewOperation(write.request, result.Response)
	resolved.Client, resolved.Call, resolved.Return = operation.Client, operation.Call, r.simulation.now
	*operation = resolved
	r.simulation.log("resolved: %v", resolved)
	r.simulation.counters.add("history.resolved_as."+resolved.Outcome.String(), 1)
}

func (r *recorder) add(operation history.Operation) {
	if r.simulation.trace != nil {
		r.simulation.log("%v", operation)
	}
	r.operations = append(r.operations, operation)
}

// recordHold records that c relied on lease from start until now, at which the lease's handle has ended.
func (r *recorder) recordHold(c *client, key string, lease *clientcore.Lease, start time.Duration) {
	end := r.simulation.now
	if c.pauseCount > 0 {
		// A paused holder learns of the end late. It is the clock that must tell it not to rely on the lease.
		end = min(end, c.clock.toSimulationTime(lease.Deadline()))
	}
	r.add(history.Operation{
		Kind: history.KindHold, Key: key, Client: c.id, Token: lease.Token(), Call: start, Return: max(start, end-r.clockJumpAllowance),
	})
}

func (r *recorder) check() {
	s := r.simulation
	report := history.Check(r.operations, history.Options{})
	if len(report.Violations) > 0 {
		s.fail("%v\n%s", report.Err(), report.Violations[0].FormatHistory())
	}
	s.require(report.Err() == nil, "%v", report.Err())
	s.counters.add("history.operations", uint64(report.OperationCount))
	s.counters.add("history.unknown_outcomes", uint64(report.UnknownCount))
}
