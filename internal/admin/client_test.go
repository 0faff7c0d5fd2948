package admin

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/frame"
	"github.com/epochkv/epochkv/internal/wire"
)

// startServer answers each call with the next of responses, repeats the last, and stays silent for a nil one.
func startServer(t *testing.T, responses ...*api.Response) string {
	return startServerFunc(t, func(callIndex int) *api.Response { return responses[min(callIndex, len(responses)-1)] })
}

// startServerFunc answers each call with the result of getResponse, and stays silent if that is nil.
func startServerFunc(t *testing.T, getResponse func(callIndex int) *api.Response) string {
	return startObservedServer(t, getResponse, func([]byte) {})
}

// startObservedServer is startServerFunc, and passes each frame that it receives to onFrame.
func startObservedServer(t *testing.T, getResponse func(callIndex int) *api.Response, onFrame func(payload []byte)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var group sync.WaitGroup
	t.Cleanup(func() {
		listener.Close()
		group.Wait()
	})
	group.Go(func() {
		for index := 0; ; index++ {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			if response := getResponse(index); response != nil {
				_, _ = connection.Write(frame.AppendMessage(nil, response))
			}
			for reader := frame.NewReader(connection, api.MaxClientFrameBytes); err == nil; {
				var payload []byte
				if payload, err = reader.ReadFrame(); err == nil {
					onFrame(payload)
				}
			}
			connection.Close()
		}
	})
	return listener.Addr().String()
}

func newResponse(t *testing.T, reply *wire.AdminReply) *api.Response {
	value, err := reply.MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	return &api.Response{Value: value}
}

func newPartitionResponse(t *testing.T, partitions ...*wire.PartitionStatus) *api.Response {
	return newResponse(t, &wire.AdminReply{Partitions: partitions})
}

func TestCallFindsTheLeaderPastASilentNodeAndAFollower(t *testing.T) {
	leader := startServer(t, &api.Response{Status: api.Status_STATUS_OVERLOADED},
		newResponse(t, &wire.AdminReply{Status: &wire.ClusterStatus{LeaderName: "c2"}}))
	follower := startServer(t, &api.Response{Status: api.Status_STATUS_REDIRECT, Message: leader})
	client := New(Config{Endpoints: []string{startServer(t, nil), startServer(t, &api.Response{Message: follower})}})
	if status, err := client.GetStatus(t.Context()); err != nil || status.LeaderName != "c2" {
		t.Fatalf("GetStatus: %v and error %v, expected leader c2", status, err)
	}
	if client.addresses[0] != leader {
		t.Errorf("addresses %v, expected the leader's %s first", client.addresses, leader)
	}
}

func TestCallSaysWhyItGaveUp(t *testing.T) {
	for _, test := range []struct {
		response *api.Response
		expected string
	}{
		{&api.Response{Status: api.Status_STATUS_REDIRECT}, ErrNoLeader.Error()},
		{&api.Response{Status: api.Status_STATUS_OVERLOADED, Message: "waits for bootstrap"}, "waits for bootstrap"},
		{&api.Response{Status: api.Status_STATUS_INVALID, Message: "no such node"}, "no such node"},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := New(Config{Controllers: []string{startServer(t, test.response)}}).GetStatus(ctx)
		cancel()
		_, isRejected := errors.AsType[*RejectedError](err)
		if err == nil || !strings.Contains(err.Error(), test.expected) || isRejected != (test.response.Status == api.Status_STATUS_INVALID) {
			t.Errorf("%v: error %v, expected one that contains %q", test.response, err, test.expected)
		}
	}
}

func TestFailFastDoesNotWaitForAListener(t *testing.T) {
	var address string
	t.Run("reserve a port", func(t *testing.T) { address = startServer(t, nil) })
	if _, err := New(Config{Endpoints: []string{address}, FailFast: true}).GetStatus(t.Context()); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("GetStatus: error %v, expected %v", err, ErrUnreachable)
	}
}

func TestMovePartitionWaitsUntilTheNewOwnerServes(t *testing.T) {
	copying := newPartitionResponse(t, &wire.PartitionStatus{Partition: 7, Owner: "n1", IsServing: true, Change: "copying"})
	client := New(Config{Controllers: []string{startServer(t, copying, copying,
		newPartitionResponse(t, &wire.PartitionStatus{Partition: 7, Owner: "n2"}),
		newPartitionResponse(t, &wire.PartitionStatus{Partition: 7, Owner: "n2", IsServing: true}))}})
	var progress []string
	status, err := client.MovePartition(t.Context(), 7, "n2", Wait{OnProgress: func(line string) { progress = append(progress, line) }})
	if expected := []string{"copying", "waiting for partition 7 to serve"}; err != nil || !status.IsServing || !slices.Equal(progress, expected) {
		t.Fatalf("MovePartition: %v, error %v and progress %q, expected a serving partition after %q", status, err, progress, expected)
	}
}

func TestAbandonedOperationsFail(t *testing.T) {
	client := New(Config{Controllers: []string{startServer(t,
		newPartitionResponse(t, &wire.PartitionStatus{Owner: "n1", IsServing: true, AbortReason: "n2 is down"}),
		newPartitionResponse(t, &wire.PartitionStatus{}, &wire.PartitionStatus{}),
		newResponse(t, &wire.AdminReply{Nodes: []*wire.NodeStatus{{Name: "n1", CopyCount: 3}}}))}})
	_, moveErr := client.MovePartition(t.Context(), 7, "n2", Wait{})
	_, splitErr := client.SplitPartition(t.Context(), 7, Wait{})
	_, drainErr := client.DrainNode(t.Context(), "n1", Wait{})
	for expected, err := range map[string]error{"n2 is down": moveErr, "already split": splitErr, "cancelled": drainErr} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected one that contains %q", err, expected)
		}
	}
}

func TestCallRepeatsAChangeWithTheLeadersToken(t *testing.T) {
	client := New(Config{Controllers: []string{startServer(t, newResponse(t, &wire.AdminReply{FencingToken: 9}),
		newPartitionResponse(t, &wire.PartitionStatus{Partition: 7}))}})
	request := wire.NewSplitRequest(7)
	if reply, err := client.Call(t.Context(), request); len(reply.GetPartitions()) != 1 || !request.IsFenced || request.FencingToken != 9 {
		t.Errorf("Call: %v and error %v after %v, expected a partition after token 9", reply, err, request)
	}
}
