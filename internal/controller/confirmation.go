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
	// sequence identifies the call to Raft. readIndex is 0 until the leadership is confirmed.
	sequence, readIndex uint64
}

// needsLeader reports whether the answer to request depends on the replicated state being current.
func needsLeader(request *wire.AdminRequest) bool {
	operation := request.Group.GetOperation()
	return request.Group == nil || operation == wire.GroupOperation_GROUP_OPERATION_ADD || operation == wire.GroupOperation_GROUP_OPERATION_REMOVE
}

// requestConfirmation queues call on a leader.
func (m *Member) requestConfirmation(call adminCall) {
	if len(m.unconfirmedCalls) >= maxUnconfirmedCalls {
		m.reply(call, &api.Response{
			Status: api.Status_STATUS_OVERLOADED, Message: fmt.Sprintf("%d administrative calls wait for a majority", maxUnconfirmedCalls),
		})
		return
	}
	m.callCount++
	call.sequence = m.callCount
	m.unconfirmedCalls = append(m.unconfirmedCalls, call)
	// A member that has stepped down since the last Flush would forward the request. The next Flush redirects the call.
	if m.node.BasicStatus().RaftState == raft.StateLeader {
		m.node.ReadIndex(binary.BigEndian.AppendUint64(nil, call.sequence))
	}
}

// handleConfirmations also confirms the earlier calls of each one that states names.
func (m *Member) handleConfirmations(states []raft.ReadState) {
	for _, state := range states {
		sequence := binary.BigEndian.Uint64(state.RequestCtx)
		for index := range m.unconfirmedCalls {
			if call := &m.unconfirmedCalls[index]; call.sequence <= sequence && call.readIndex == 0 {
				call.readIndex = state.Index
			}
		}
	}
}

func (m *Member) executeConfirmedCalls() {
	m.unconfirmedCalls = slices.DeleteFunc(m.unconfirmedCalls, func(call adminCall) bool {
		if call.readIndex == 0 || call.readIndex > m.applied.Index {
			return false
		}
		if token := m.changeFence.admit(call.request, m.view.term); token != 0 {
			m.reply(call, newAdminResponse(&wire.AdminReply{FencingToken: token}))
		} else {
			m.executeCall(call)
		}
		return true
	})
}

// redirectUnconfirmedCalls follows the end of a leadership, with which Raft forgets the requests for confirmation.
func (m *Member) redirectUnconfirmedCalls() {
	for _, call := range m.unconfirmedCalls {
		m.reply(call, &api.Response{Status: api.Status_STATUS_REDIRECT, Message: m.getLeaderAddress()})
	}
	m.unconfirmedCalls = nil
}
