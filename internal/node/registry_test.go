package node

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/wire"
)

// sendRecorder records the addresses to which a node sends its group generation.
type sendRecorder struct {
	stopRecorder
	addresses []string
}

func (h *sendRecorder) Send(address string, _ host.Channel, message host.Message) {
	if message.(*wire.Envelope).GroupGeneration != 0 {
		h.addresses = append(h.addresses, address)
	}
}

func TestNodeIgnoresAndNotifiesAReplacedGroup(t *testing.T) {
	recorder := &sendRecorder{}
	n := assembleNode(Config{Controllers: testControllers, Logger: slog.New(slog.DiscardHandler)}, recorder)
	n.clusterID, n.self, n.incarnation = 7, 1, 1
	receive := func(generation, revision uint64, addresses ...string) {
		for _, envelope := range []*wire.Envelope{
			{LeaderHint: &wire.LeaderHint{LeaderAddress: addresses[0], ControllerAddresses: addresses, IsUnsolicited: true}},
			{MapUpdate: &wire.MapUpdate{Revision: revision, ControllerAddresses: addresses}},
		} {
			envelope.ClusterId, envelope.GroupGeneration = 7, generation
			payload, _ := envelope.MarshalVT()
			if err := n.HandleMessage(payload); err != nil {
				t.Fatal(err)
			}
		}
	}
	receive(5, 10, "new")
	receive(4, 20, "old1", "old2")
	if l := n.controller; l.target != "new" || l.knownRevision != 10 {
		t.Errorf("the node reports to %q and knows revision %d, expected the later group and its revision 10", l.target, l.knownRevision)
	}
	if expected := []string{"old1", "old2"}; !slices.Equal(recorder.addresses, expected) {
		t.Errorf("the node has sent its generation to %q, expected %q", recorder.addresses, expected)
	}
}

func TestOnlyARegisteredSuccessorStopsANodeForGood(t *testing.T) {
	for _, isSecondhand := range []bool{false, true} {
		n, recorder := newUnregisteredNode(7)
		n.self, n.incarnation, n.registry.own = 1, 5, &wire.NodeInfo{}
		err := n.handleMapUpdate(&wire.MapUpdate{Revision: 9, Nodes: []*wire.NodeInfo{{Node: 1, Incarnation: 8, IsSecondhand: isSecondhand}}})
		if _, isPermanent := errors.AsType[host.PermanentError](recorder.cause); err != nil || recorder.cause == nil || isPermanent == isSecondhand {
			t.Errorf("is_secondhand %t: error %v and stop cause %#v, expected a permanent one only without that flag", isSecondhand, err, recorder.cause)
		}
	}
}

// The peer can have the record from a controller that has since lost it.
func TestIncarnationInAPeersRouteDoesNotStopANodeForGood(t *testing.T) {
	n, recorder := newUnregisteredNode(7)
	n.self, n.incarnation, n.registry.own = 1, 5, &wire.NodeInfo{}
	n.setLayout(1)
	err := n.handlePeerRoute(&wire.PeerRoute{
		Partitions: []*wire.PartitionInfo{{Partition: 1, Revision: 9}}, Nodes: []*wire.NodeInfo{{Node: 1, Incarnation: 8}},
	})
	if _, isPermanent := errors.AsType[host.PermanentError](recorder.cause); err != nil || recorder.cause == nil || isPermanent {
		t.Errorf("error %v and stop cause %#v, expected one that permits a restart", err, recorder.cause)
	}
}
