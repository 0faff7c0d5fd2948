package calls

import (
	"bytes"

	"github.com/epochkv/epochkv/api"
)

// Concurrent GETs of one key share a request. The call that sends it is the leader, and the others are its followers.
// A call may follow only a leader whose request has not left the process. A node could have evaluated any other before
// a write that completed before the call began. See journal/hot-keys.md.

// leaderSlotCount is the size of leaderTable. A leader is found until another key takes its slot.
const leaderSlotCount = 256

// MinSharedValueBytes is the size above which Config.SharesValues applies. A smaller value's buffer may be reused.
const MinSharedValueBytes = 4096

// SendQueue is implemented by a network that can hold a request back after Send has returned.
type SendQueue interface {
	// IsUnsent returns true only if no byte of the request with callID has been written to address.
	IsUnsent(address string, callID uint64) bool
}

// leaderTable holds recent, active GETs, indexed by the low bits of their routing hashes.
type leaderTable [leaderSlotCount]leaderSlot

type leaderSlot struct {
	// hash saves the cache miss of reading it from call.
	hash uint64
	call *Call
}

// coalesceRead returns true if it has made the new GET call a follower. Otherwise later GETs may follow call.
func (e *Engine) coalesceRead(call *Call) (isFollower bool) {
	if e.coalescedReads == nil {
		e.coalescedReads = new(leaderTable)
	}
	slot := &e.coalescedReads[call.hash%leaderSlotCount]
	leader := slot.call
	if leader == nil || slot.hash != call.hash || !e.isUnsent(leader) || !isSameRead(leader, call) ||
		e.findBarrier(call) != nil {
		*slot = leaderSlot{call.hash, call}
		return false
	}
	if leader.followers == nil {
		leader.followers = &callSet{}
	}
	e.block(call, leader.followers)
	return true
}

// isUnsent reports whether no attempt of call has left the process.
func (e *Engine) isUnsent(call *Call) bool {
	if call.attemptCount == 0 {
		return true
	}
	queue := e.config.SendQueue
	return queue != nil && call.attemptCount == 1 && call.state == stateInFlight &&
		queue.IsUnsent(call.target.Address, call.Request.CallId)
}

func isSameRead(a, b *Call) bool {
	x, y := a.Request, b.Request
	return bytes.Equal(x.Key, y.Key) && x.Token == y.Token && x.KeysOnly == y.KeysOnly && x.WithLeaseTimes == y.WithLeaseTimes &&
		x.WriteFingerprint == y.WriteFingerprint &&
		x.MaxValueBytes == y.MaxValueBytes && x.Scope == y.Scope && x.IsRestore == y.IsRestore && (y.ClusterId == 0 || y.ClusterId == x.ClusterId) &&
		a.ReturnsOverload == b.ReturnsOverload && a.MaxQueueDelay == b.MaxQueueDelay && a.flow.GetClass() == b.flow.GetClass()
}

// removeLeader removes call, which has ended, from the leaderTable.
func (e *Engine) removeLeader(call *Call) {
	if e.coalescedReads != nil && e.coalescedReads[call.hash%leaderSlotCount].call == call {
		e.coalescedReads[call.hash%leaderSlotCount].call = nil
	}
}

// releaseFollowers ends the followers of leader, each with a copy of its response. If the leader has ended without
// one, as by its own timeout, the newest follower becomes the leader of the others. The oldest would soon time out too.
func (e *Engine) releaseFollowers(leader *Call, response *api.Response, err error) {
	followers := leader.followers
	if successor := followers.last; successor != nil && response == nil {
		successor.leaveSet()
		successor.followers, successor.lastError = followers, leader.lastError
		successor.flow.InheritClass(&leader.flow)
		e.dispatch(successor)
		return
	}
	for followers.first != nil {
		follower := followers.first
		follower.route, follower.firstAttemptAt = leader.route, max(leader.firstAttemptAt, follower.startedAt)
		e.finish(follower, e.copyResponse(response), err)
	}
}

func (e *Engine) copyResponse(response *api.Response) *api.Response {
	value := response.GetValue()
	if !e.config.SharesValues || len(value) <= MinSharedValueBytes {
		return response.CloneVT()
	}
	response.Value = nil
	copied := response.CloneVT()
	response.Value, copied.Value = value, value
	return copied
}

// appendFollowers appends the followers of calls to them.
func appendFollowers(calls []*Call) []*Call {
	for _, call := range calls {
		if call.followers != nil {
			calls = append(calls, call.followers.list()...)
		}
	}
	return calls
}
