package fsm

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/wire"
)

// messenger sends the machine's messages and replies. A node that is cut off from the leader, but not from a follower,
// exchanges its messages through that follower.
type messenger struct {
	host                       host.Host
	clusterID, groupGeneration uint64

	memberName, memberAddress string
	leaderAddress             string
	controllerAddresses       []string
	// relayAddresses maps the address of a node to that of the follower through which it reports.
	// It is empty on a follower.
	relayAddresses map[string]string
	// listAuthorities is as in policy.Policy.
	listAuthorities func() [][]byte
}

// relayToLeader handles a node's Register or Report on a follower.
func (m *messenger) relayToLeader(envelope *wire.Envelope) {
	if !envelope.AsksForRelay || m.leaderAddress == "" {
		m.sendLeaderHint(envelope.ReplyAddress)
		return
	}
	envelope.AsksForRelay, envelope.RelayAddress = false, m.memberAddress
	ticket.MarkRelayed(envelope, m.listAuthorities)
	m.host.Send(m.leaderAddress, host.ChannelMain, envelope)
}

// trackRelay makes the leader address a node by the path that its last message took.
func (m *messenger) trackRelay(envelope *wire.Envelope) {
	if envelope.RelayAddress == "" {
		delete(m.relayAddresses, envelope.ReplyAddress)
	} else {
		m.relayAddresses[strings.Clone(envelope.ReplyAddress)] = strings.Clone(envelope.RelayAddress)
	}
}

// isRelayedByPeer reports whether the last message of the node at address came through another node.
func (m *messenger) isRelayedByPeer(address string) bool {
	relay := m.relayAddresses[address]
	return relay != "" && !slices.Contains(m.controllerAddresses, relay)
}

func (m *messenger) send(address string, envelope *wire.Envelope) {
	envelope.ClusterId, envelope.GroupGeneration = m.clusterID, m.groupGeneration
	if m.relayAddresses[address] != "" {
		relayed := &wire.RelayedEnvelope{Address: address, Payload: state.Encode(envelope)}
		address, envelope = m.relayAddresses[address], &wire.Envelope{ClusterId: envelope.ClusterId, Relayed: relayed}
	}
	m.host.Send(address, host.ChannelMain, envelope)
}

func (m *messenger) relayToNode(relayed *wire.RelayedEnvelope) {
	if envelope := (&wire.Envelope{}); relayed.Address != "" && envelope.UnmarshalVT(relayed.Payload) == nil {
		ticket.MarkRelayed(envelope, m.listAuthorities)
		m.host.Send(relayed.Address, host.ChannelMain, envelope)
	}
}

func (m *messenger) newLeaderHint() *wire.LeaderHint {
	return &wire.LeaderHint{LeaderAddress: m.leaderAddress, ControllerAddresses: m.controllerAddresses}
}

func (m *messenger) sendLeaderHint(address string) {
	m.send(address, &wire.Envelope{LeaderHint: m.newLeaderHint()})
}

func (m *messenger) sendUnsolicitedHint(n *state.Node) {
	hint := m.newLeaderHint()
	hint.IsUnsolicited = true
	if n.Info.Address != "" { // A placeholder has none.
		m.send(n.Info.Address, &wire.Envelope{LeaderHint: hint})
	}
}

func (m *messenger) rejectForeignNode(envelope *wire.Envelope) {
	reply := &wire.RegisterReply{
		Nonce: envelope.Register.Nonce,
		Error: fmt.Sprintf("the data directory belongs to cluster %016x, and the controller to cluster %016x",
			envelope.ClusterId, m.clusterID),
	}
	m.host.Send(envelope.ReplyAddress, host.ChannelDiscovery,
		&wire.Envelope{ClusterId: m.clusterID, ReplyAddress: m.memberAddress, RegisterReply: reply})
}

func (m *messenger) redirectCall(call adminCall) {
	m.reply(call, &api.Response{Status: api.Status_STATUS_REDIRECT, Message: m.leaderAddress})
}

func (m *messenger) reply(call adminCall, response *api.Response) {
	response.CallId, response.ClusterId = call.callID, m.clusterID
	m.host.Reply(call.connection, state.Encode(response))
}
