package kv

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/validation"
)

// trackedWrite is one identity, whose attempts a network can deliver any number of times, at any later step.
type trackedWrite struct {
	request *api.Request
	beganAt int
	// appliedVersion is 0 until the write has applied.
	appliedVersion uint64
	// isDenied is true once its caller has got a definite failure.
	isDenied bool
}

// invariantMachine checks the invariants of journal/write-invariants.md on the key "key", all of whose holders have one name.
type invariantMachine struct {
	*testOwner
	random *rapid.T
	step   int
	// known is the last state of the key that the callers have learned.
	known  *api.Response
	writes []*trackedWrite
	// writtenAt is the step of the last answered write, other than a plain renewal or a success on a shared key.
	writtenAt int
	// holderWrittenAt holds the steps of those successes by token, and that of the last one under 0.
	holderWrittenAt map[uint64]int
	// sessionToken is that of the live session. All lower ones have ended.
	sessionToken uint64
}

func TestWritesApplyOnceInOrderAndNeverAfterADefiniteFailure(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &invariantMachine{testOwner: newTestOwner(t), random: t, sessionToken: 1, holderWrittenAt: map[uint64]int{}}
		m.put("other", "")
		m.known = pairStates[drawKey(t, pairStates)](m.testOwner)
		actions := []func(){
			m.beginOrderedWrite, m.beginOrderedWrite, m.beginSessionWrite, m.deliverAnyWrite, m.deliverLastWrite, m.deliverLastWrite,
			m.sendUnorderedWrite, m.sendFailingWrite, m.sendFailingWrite, m.repeatInEndedSession, m.disturbOwner,
		}
		for m.step = 1; m.step <= 300; m.step++ {
			rapid.SampledFrom(actions).Draw(t, "action")()
		}
	})
}

func drawKey[V any](t *rapid.T, values map[string]V) string {
	return rapid.SampledFrom(slices.Sorted(maps.Keys(values))).Draw(t, "name")
}

func (m *invariantMachine) drawWrite() *api.Request {
	writes := listPairWrites(m.known, fmt.Sprint(m.step))
	return writes[drawKey(m.random, writes)]
}

func (m *invariantMachine) addOrderedWrite(request *api.Request) {
	request = m.order(request)
	request.IdempotencyKey, request.IsOrdered = append([]byte(api.GeneratedKeyPrefix), request.IdempotencyKey...), request.CanUndoWrite()
	m.writes = append(m.writes, &trackedWrite{request: request, beganAt: m.step})
}

func (m *invariantMachine) beginOrderedWrite() { m.addOrderedWrite(m.drawWrite()) }

// beginSessionWrite adds a write that has passed the check of its session, and has no permit.
func (m *invariantMachine) beginSessionWrite() {
	request, sessionKey := m.order(newWriteTransaction(opPut, "key")), []byte("session")
	operation := request.Transaction.Operations[0]
	operation.SessionKey, operation.SessionToken = sessionKey, m.sessionToken
	operation.SessionProof, request.IsOrdered = validation.ComputeSessionProof(sessionKey, m.sessionToken), false
	m.writes = append(m.writes, &trackedWrite{request: request, beganAt: m.step})
}

func getLeaseToken(request *api.Request) uint64 {
	if request.Transaction == nil {
		return request.Token
	}
	return request.Transaction.Operations[0].Token
}

func getSessionToken(request *api.Request) uint64 {
	if request.Transaction == nil {
		return 0
	}
	return request.Transaction.Operations[0].SessionToken
}

// repeatInEndedSession ends the session, and resolves its writes as a gateway or a client does.
func (m *invariantMachine) repeatInEndedSession() {
	for _, write := range m.writes {
		if getSessionToken(write.request) != m.sessionToken {
			continue
		}
		resolution := &api.Request{Operation: opResolve, Key: []byte("key"), IdempotencyKey: write.request.IdempotencyKey, SeenVersion: write.request.SeenVersion}
		resolution.SetEndedSession(write.request.Transaction.Operations[0].SessionProof, m.sessionToken)
		response, _ := m.submit(resolution)
		m.commit()
		m.checkAnswer(write, response)
	}
	m.sessionToken++
}

// send commits request, and records its step unless it only gets a stored outcome.
func (m *invariantMachine) send(request *api.Request) *api.Response {
	_, hasOutcome := m.evaluator.loadKeyedOutcome(request, getIdempotencyKey(request), new(api.Response))
	var current tailRecord
	m.evaluator.lookUpLease([]byte("key"), 0, &current)
	isShared := current.isShared() || isSharedAcquisition(request)
	response, _ := m.submit(request)
	m.commit()
	switch {
	case hasOutcome || isPlainRenewal(request):
	case response.Status == statusOK && isShared:
		m.holderWrittenAt[0], m.holderWrittenAt[getLeaseToken(request)] = m.step, m.step
	case response.Status == statusOK || response.Status == statusNotFound || response.Status == statusConditionFailed:
		m.writtenAt = m.step
	}
	if !hasOutcome && response.Status == statusOK && request.Transaction == nil {
		m.known = response
	}
	return response
}

func (m *invariantMachine) sendUnorderedWrite() { m.send(m.drawWrite()) }

func (m *invariantMachine) sendFailingWrite() { m.send(listPairWrites(m.known, "")["false swap"]) }

func (m *invariantMachine) deliverAnyWrite() {
	if len(m.writes) > 0 {
		m.deliverWrite(rapid.SampledFrom(m.writes).Draw(m.random, "write"))
	}
}

func (m *invariantMachine) deliverLastWrite() {
	if len(m.writes) > 0 {
		m.deliverWrite(m.writes[len(m.writes)-1])
	}
}

func (m *invariantMachine) deliverWrite(write *trackedWrite) {
	request, overtakenAt := write.request, max(m.writtenAt, m.holderWrittenAt[getLeaseToken(write.request)])
	response := m.send(request)
	isExempt := !request.IsOrdered || request.Operation == opRevoke // The repetition of a revocation prevails.
	if response.Status == statusOK && write.appliedVersion == 0 && overtakenAt > write.beganAt && !isExempt {
		m.t.Fatalf("write {%v} of step %d has applied after the write of step %d", request, write.beganAt, overtakenAt)
	}
	m.checkAnswer(write, response)
	switch {
	case !response.IsSeenVersionStale:
	case response.Status == statusNeverApplied:
		m.addOrderedWrite(request) // Its caller repeats it with a new permit, and may give that up.
	case !request.IsOrdered:
		request.SeenVersion = response.CommitVersion // A call that is not in doubt takes a new seen version.
	}
}

// checkAnswer requires that all definite answers to write agree.
func (m *invariantMachine) checkAnswer(write *trackedWrite, response *api.Response) {
	switch response.Status {
	case api.Status_STATUS_OVERLOADED, statusOutcomeExpired:
		return
	case statusOK:
		if write.appliedVersion != 0 {
			requireEqual(m.t, "version of a repetition", response.Version, write.appliedVersion)
		}
		write.appliedVersion = response.Version
	default:
		write.isDenied = true
	}
	if write.isDenied && write.appliedVersion != 0 {
		m.t.Fatalf("write {%v} has applied at version %d, and has failed definitely", write.request, write.appliedVersion)
	}
}

func (m *invariantMachine) disturbOwner() {
	switch choice := rapid.IntRange(0, 5).Draw(m.random, "disturbance"); choice {
	case 0:
		m.testOwner = m.startEpoch(func(store *Store) *Store { return copyStore(m.t, store, m.now, allHashes, false) })
	case 1:
		m.call(&api.Request{Operation: api.Operation_OPERATION_MARK_PREFIX, Key: []byte("k")}, statusOK)
		m.writtenAt = m.step
	default:
		m.advanceClock(time.Millisecond << (3 * (choice - 1)))
	}
}
