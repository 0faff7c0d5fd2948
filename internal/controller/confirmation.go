package controller

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/wire"
)

// A leader can have been replaced without knowing it, and many calls are answered without a commit. So a leader executes
// a call only after a majority has confirmed its leadership, and it has applied all that had committed by then.

const maxUnconfirmedCalls = 256

type adminCall struct {
	connection host.Connection
	callID     uint64
	request    *wire.AdminRequest
	// actor is the certificate name of the administrator, or empty without TLS.
	actor string
	// sequence identifies the call to Raft. readIndex is 0 until the leadership is confirmed.
	sequence, readIndex uint64
}

// needsLeader reports whether the answer to request depends on the replicated state being current.
func needsLeader(request *wire.AdminRequest) bool {
	switch request.Group.GetOperation() {
	case wire.GroupOperation_GROUP_OPERATION_ADD, wire.GroupOperation_GROUP_OPERATION_REMOVE, wire.GroupOperation_GROUP_OPERATION_RECOVER:
		return true
	default:
		return request.Group == nil
	}
}

// confirmationQueue holds a leader's calls until a majority has confirmed its leadership.
type confirmationQueue struct {
	calls        []adminCall
	lastSequence uint64
}

// addCall returns the context for the call's ReadIndex request, or nil if the queue is full.
func (q *confirmationQueue) addCall(call adminCall) (requestContext []byte) {
	if len(q.calls) >= maxUnconfirmedCalls {
		return nil
	}
	q.lastSequence++
	call.sequence = q.lastSequence
	q.calls = append(q.calls, call)
	return binary.BigEndian.AppendUint64(nil, call.sequence)
}

// confirmCalls also confirms the earlier calls of each one that states names.
func (q *confirmationQueue) confirmCalls(states []raft.ReadState) {
	for _, state := range states {
		sequence := binary.BigEndian.Uint64(state.RequestCtx)
		for index := range q.calls {
			if call := &q.calls[index]; call.sequence <= sequence && call.readIndex == 0 {
				call.readIndex = state.Index
			}
		}
	}
}

// drainConfirmed removes the calls whose read index is at most appliedIndex, and passes them to execute.
func (q *confirmationQueue) drainConfirmed(appliedIndex uint64, execute func(adminCall)) {
	q.calls = slices.DeleteFunc(q.calls, func(call adminCall) bool {
		isReady := call.readIndex != 0 && call.readIndex <= appliedIndex
		if isReady {
			execute(call)
		}
		return isReady
	})
}

func (q *confirmationQueue) takeAll() []adminCall {
	calls := q.calls
	q.calls = nil
	return calls
}

// requestConfirmation queues call on a leader.
func (m *Member) requestConfirmation(call adminCall) {
	requestContext := m.confirmations.addCall(call)
	if requestContext == nil {
		message := fmt.Sprintf("%d administrative calls wait for a majority", maxUnconfirmedCalls)
		m.reply(call, &api.Response{Status: api.Status_STATUS_OVERLOADED, Message: message})
		return
	}
	// A member that has stepped down since the last Flush would forward the request. The next Flush redirects the call.
	if m.node.BasicStatus().RaftState == raft.StateLeader {
		m.node.ReadIndex(requestContext)
	}
}

func (m *Member) executeConfirmedCall(call adminCall) {
	if token := m.changeFence.admit(call.request, m.view.term); token != 0 {
		m.reply(call, newAdminResponse(&wire.AdminReply{FencingToken: token}))
	} else {
		m.executeCall(call)
	}
}

// redirectUnconfirmedCalls follows the end of a leadership, with which Raft forgets the requests for confirmation.
func (m *Member) redirectUnconfirmedCalls() {
	for _, call := range m.confirmations.takeAll() {
		m.reply(call, &api.Response{Status: api.Status_STATUS_REDIRECT, Message: m.getLeaderAddress()})
	}
}
