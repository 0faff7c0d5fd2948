package admin

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/frame"
	"github.com/epochkv/epochkv/internal/wire"
)

// startRecordingClient returns a client whose calls get the next of replies, and a channel of those calls.
func startRecordingClient(t *testing.T, replies ...*wire.AdminReply) (*Client, <-chan *wire.AdminRequest) {
	calls := make(chan *wire.AdminRequest, 100)
	address := startObservedServer(t,
		func(callIndex int) *api.Response { return newResponse(t, replies[min(callIndex, len(replies)-1)]) },
		func(payload []byte) {
			request, call := &api.Request{}, &wire.AdminRequest{}
			if request.UnmarshalVT(payload) == nil && request.Operation == api.Operation_OPERATION_ADMIN && call.UnmarshalVT(request.Value) == nil {
				calls <- call
			}
		})
	return New(Config{Controllers: []string{address}}), calls
}

func TestWaitingNodeRemovalDoesNotRepeatItsRequest(t *testing.T) {
	client, calls := startRecordingClient(t,
		&wire.AdminReply{Nodes: []*wire.NodeStatus{{Name: "n4", IsDraining: true, IsRetiring: true, CopyCount: 1}}},
		&wire.AdminReply{Nodes: []*wire.NodeStatus{{Name: "n4"}}})
	if _, err := client.RemoveNode(t.Context(), &wire.RemoveNodeRequest{Name: "n4"}, Wait{}); !errors.As(err, new(UnfinishedError)) {
		t.Fatalf("error %v, expected an UnfinishedError after the end of the drain", err)
	}
	if first, second := <-calls, <-calls; first.RemoveNode == nil || second.GetSubject() != "" {
		t.Errorf("calls {%v} and {%v}, expected the removal and a query", first, second)
	}
}

func TestWaitingGroupChangeNamesItsMemberID(t *testing.T) {
	client, calls := startRecordingClient(t,
		&wire.AdminReply{Group: &wire.GroupReply{MemberId: 4}}, &wire.AdminReply{Group: &wire.GroupReply{IsComplete: true}})
	if _, err := client.AddController(t.Context(), "c4", "c4.test:1", Wait{}); err != nil {
		t.Fatal(err)
	}
	if first, second := <-calls, <-calls; first.Group.MemberId != 0 || second.Group.MemberId != 4 {
		t.Errorf("calls {%v} and {%v}, expected member ID 4 in the second", first, second)
	}
}

func TestWaitingNodeRemovalTellsALaterDrainFromItsOwn(t *testing.T) {
	client, _ := startRecordingClient(t,
		&wire.AdminReply{Nodes: []*wire.NodeStatus{{Name: "n4", IsDraining: true, IsRetiring: true, CopyCount: 1}}},
		&wire.AdminReply{Nodes: []*wire.NodeStatus{{Name: "n4", IsDraining: true}}},
		&wire.AdminReply{Nodes: []*wire.NodeStatus{{Name: "n4", IsRemoved: true}}})
	if _, err := client.RemoveNode(t.Context(), &wire.RemoveNodeRequest{Name: "n4"}, Wait{}); !errors.As(err, new(UnfinishedError)) {
		t.Errorf("error %v, expected an UnfinishedError after the cancellation", err)
	}
}

func TestRejectedRepetitionOfAnAppliedAcceptLossSucceeds(t *testing.T) {
	for laterEpoch, isApplied := range map[uint64]bool{1<<20 + 3: false, 1<<20 + 5: false, 2<<20 + 4: true} {
		responses := []*api.Response{
			newPartitionResponse(t, &wire.PartitionStatus{Partition: 1, Epoch: 1<<20 + 3}),
			{Status: api.Status_STATUS_INVALID, Message: "partition 1 has lost no acknowledged write"},
			newPartitionResponse(t, &wire.PartitionStatus{Partition: 1, Epoch: laterEpoch, IsServing: true}),
		}
		address := startObservedServer(t, func(callIndex int) *api.Response { return responses[min(callIndex, 2)].CloneVT() }, func([]byte) {})
		_, err := New(Config{Controllers: []string{address}}).AcceptLoss(t.Context(), 1, &wire.Recovery{}, Wait{})
		if (err == nil) != isApplied || errors.As(err, new(UnfinishedError)) {
			t.Errorf("epoch %d: error %v, expected a definite result with applied=%v", laterEpoch, err, isApplied)
		}
	}
}

func TestVersionFloorTimeoutNamesTheMissingPlacement(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	statusFrame := frame.AppendMessage(nil, newResponse(t, &wire.AdminReply{Status: &wire.ClusterStatus{NodeCount: 3}}))
	answerOnlyStatus := func(connection net.Conn) {
		defer connection.Close()
		reader := frame.NewReader(connection, api.MaxClientFrameBytes)
		for payload, err := reader.ReadFrame(); err == nil; payload, err = reader.ReadFrame() {
			request, call := &api.Request{}, &wire.AdminRequest{}
			if request.UnmarshalVT(payload) == nil && call.UnmarshalVT(request.Value) == nil && call.GetStatus != nil {
				_, _ = connection.Write(statusFrame)
			}
		}
	}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go answerOnlyStatus(connection)
		}
	}()
	client := New(Config{Controllers: []string{listener.Addr().String()}})
	_, err = client.AdvanceRestore(t.Context(), &wire.RestoreRequest{Recovery: &wire.Recovery{}}, Wait{CallTimeout: 2 * time.Second})
	if err == nil || errors.Is(err, ErrNoLeader) || !strings.Contains(err.Error(), "not placed") {
		t.Errorf("error %v, expected one that names the missing placement", err)
	}
}
