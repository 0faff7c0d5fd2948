package gateway_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"

	"github.com/epochkv/epochkv/api"
)

func TestLeaseFencesTransaction(t *testing.T) {
	_, e := startCluster(t)
	ctx := t.Context()
	const key = "{job}/lease"
	lease, err := e.store.AcquireLease(ctx, &api.AcquireLeaseRequest{Key: key, Holder: "w1", Value: []byte("kept")})
	check(t, err)
	renewed, err := e.store.RenewLease(ctx, &api.RenewLeaseRequest{Key: key, Token: lease.Token})
	check(t, err)
	for _, entry := range []*api.Entry{lease, renewed} {
		if entry.ValidMs == 0 || entry.ValidMs >= 20_000 || entry.Token == 0 {
			t.Fatalf("entry %v, expected a token and a validity below the TTL", entry)
		}
	}
	var trailer metadata.MD
	_, err = e.store.Put(ctx, &api.PutRequest{Key: key}, grpc.Trailer(&trailer))
	if failure := expectFailure(t, err, codes.AlreadyExists, api.Failure_LEASE_HELD); failure.Current.GetHolder() != "w1" {
		t.Fatalf("failure %v, expected holder w1", failure)
	}
	if reason := trailer.Get("epochkv-reason"); !slices.Equal(reason, []string{"LEASE_HELD"}) {
		t.Fatalf("trailer %q, expected LEASE_HELD", reason)
	}

	transaction := &api.CommitRequest{
		Conditions: []*api.CommitRequest_Condition{{Key: "{job}/never", Absent: true}, {Key: key, Token: &lease.Token}},
		Operations: []*api.CommitRequest_Operation{
			{Kind: &api.CommitRequest_Operation_Get{Get: &api.CommitRequest_Key{Key: key}}},
			{Kind: &api.CommitRequest_Operation_Put{Put: &api.CommitRequest_Write{Key: "{job}/output", Value: []byte("done")}}},
			{Kind: &api.CommitRequest_Operation_Delete{Delete: &api.CommitRequest_Key{Key: key}}},
		},
	}
	committed, err := e.store.Commit(ctx, transaction)
	if results := committed.GetResults(); len(results) != 3 || string(results[0].Value) != "kept" || results[1].Key != "{job}/output" {
		t.Fatalf("Commit: %v, error %v", committed, err)
	}
	_, err = e.store.Commit(ctx, transaction)
	if failure := expectFailure(t, err, codes.FailedPrecondition, api.Failure_CONDITION_FAILED); failure.GetFailedCondition() != 1 {
		t.Fatalf("failure %v, expected condition 1", failure)
	}
	_, err = e.store.ReleaseLease(ctx, &api.ReleaseLeaseRequest{Key: key, Token: lease.Token})
	expectFailure(t, err, codes.FailedPrecondition, api.Failure_LEASE_LOST)
}

func TestBatchReportsEachResult(t *testing.T) {
	_, e := startCluster(t)
	lease, err := e.store.AcquireLease(t.Context(), &api.AcquireLeaseRequest{Key: "a", Holder: "w1", Value: []byte("old")})
	check(t, err)
	renewals, err := e.store.BatchRenew(t.Context(), &api.BatchRenewRequest{Requests: []*api.RenewLeaseRequest{
		{Key: "b", Token: 1}, {Key: "a", Token: lease.Token, Value: []byte{}},
	}})
	check(t, err)
	reads, err := e.store.BatchGet(t.Context(), &api.BatchGetRequest{Requests: []*api.GetRequest{{Key: "b"}, {Key: "a"}}})
	check(t, err)
	if renewals.Results[0].Error.GetReason() != api.Failure_LEASE_LOST || reads.Results[0].Error.GetReason() != api.Failure_NOT_FOUND ||
		reads.Results[1].Entry.GetVersion() != renewals.Results[1].Entry.Version || len(reads.Results[1].Entry.Value) != 0 {
		t.Fatalf("renewals %v and reads %v, expected failures for b and an emptied value for a", renewals, reads)
	}
}

func TestElectionPassesToWaiterAndIsObserved(t *testing.T) {
	_, e := startCluster(t)
	ctx := t.Context()
	observer, err := e.store.ObserveLeader(ctx, &api.GetRequest{Key: "leader"})
	check(t, err)
	waitForLeader := func(holder string) {
		t.Helper()
		for {
			leader, err := observer.Recv()
			if check(t, err); leader.Holder == holder {
				return
			}
		}
	}
	waitForLeader("")
	first, err := e.store.Lock(ctx, &api.LockRequest{Key: "leader", Holder: "a"})
	check(t, err)
	waitForLeader("a")

	shortContext, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	if entry, err := e.store.Lock(shortContext, &api.LockRequest{Key: "leader", Holder: "canceled"}); err == nil {
		t.Fatalf("Lock of a held key returned %v", entry)
	}
	granted := make(chan *api.Entry, 1)
	go func() {
		entry, _ := e.store.Lock(ctx, &api.LockRequest{Key: "leader", Holder: "b", TtlMs: 1000})
		granted <- entry
	}()
	_, err = e.store.ReleaseLease(ctx, &api.ReleaseLeaseRequest{Key: "leader", Token: first.Token})
	check(t, err)
	if second := <-granted; second.GetToken() <= first.Token || second.ValidMs != 0 {
		t.Fatalf("second grant %v, expected a token above %d and no validity", second, first.Token)
	}
	waitForLeader("b")
	waitForLeader("") // The gateway does not renew for its caller.
	_, err = e.store.GetLeader(ctx, &api.GetRequest{Key: "leader"})
	expectFailure(t, err, codes.NotFound, api.Failure_NOT_FOUND)
}

func TestPagedListThenWatchMissesNothingAcrossFailover(t *testing.T) {
	cluster, e := startCluster(t)
	ctx := t.Context()
	put := func(key string, valueBytes int) {
		t.Helper()
		_, err := e.store.Put(ctx, &api.PutRequest{Key: key, Value: make([]byte, valueBytes)})
		check(t, err)
	}
	var expected, listed []string
	for index := range 20 {
		expected = append(expected, fmt.Sprintf("jobs/%02d", index))
		put(expected[index], api.MaxValueBytes*(index/15)) // The last pages end by size.
	}
	page := &api.ListResponse{}
	for isFirst := true; isFirst || page.NextPageToken != ""; isFirst = false {
		var err error
		page, err = e.store.List(ctx, &api.ListRequest{Prefix: "jobs/", Limit: 7, PageToken: page.NextPageToken})
		check(t, err)
		for _, entry := range page.Entries {
			listed = append(listed, entry.Key)
		}
		if isFirst {
			put("jobs/00", 1)
		}
	}
	if !slices.Equal(listed, expected) {
		t.Fatalf("listed %q, expected %q", listed, expected)
	}
	watch, err := e.store.Watch(ctx, &api.WatchRequest{Key: "jobs/", Prefix: true, Cursor: page.Cursor})
	check(t, err)
	expectEvent := func(key string) {
		t.Helper()
		for {
			response, err := watch.Recv()
			if check(t, err); len(response.Events) > 0 {
				if len(response.Events) != 1 || response.Events[0].Entry.Key != key {
					t.Fatalf("%d events, the first of key %q, expected one of %q", len(response.Events), response.Events[0].Entry.Key, key)
				}
				return
			}
		}
	}
	expectEvent("jobs/00")
	cluster.KillNode("n2")
	for _, key := range expected {
		put(key, 1)
		expectEvent(key)
	}
}

func TestHealthAndReflectionDescribeStore(t *testing.T) {
	_, e := startCluster(t)
	request := &health.HealthCheckRequest{Service: "epochkv.v1.Store"}
	checked, err := health.NewHealthClient(e.connection).Check(t.Context(), request)
	check(t, err)
	updates, err := health.NewHealthClient(e.connection).Watch(t.Context(), request)
	check(t, err)
	watched, err := updates.Recv()
	if checked.Status != health.HealthCheckResponse_SERVING || watched.GetStatus() != checked.Status {
		t.Fatalf("Check: %v, Watch: %v with error %v, expected SERVING", checked, watched, err)
	}
	stream, err := reflection.NewServerReflectionClient(e.connection).ServerReflectionInfo(t.Context())
	check(t, err)
	check(t, stream.Send(&reflection.ServerReflectionRequest{
		MessageRequest: &reflection.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: request.Service},
	}))
	if response, err := stream.Recv(); len(response.GetFileDescriptorResponse().GetFileDescriptorProto()) == 0 {
		t.Fatalf("reflection: %v, error %v, expected the service's file", response, err)
	}
}

func TestCursorOfAnotherClusterIsLostHistory(t *testing.T) {
	_, previous := startCluster(t)
	_, e := startCluster(t)
	page, err := previous.store.List(t.Context(), &api.ListRequest{Prefix: "jobs/"})
	check(t, err)
	watch, err := e.store.Watch(t.Context(), &api.WatchRequest{Key: "jobs/", Prefix: true, Cursor: page.Cursor})
	check(t, err)
	_, err = watch.Recv()
	expectFailure(t, err, codes.OutOfRange, api.Failure_HISTORY_LOST)
}

func TestFailureFitsInEightKiBOfMetadata(t *testing.T) {
	cluster, _ := startCluster(t)
	store := newEndpoint(t, cluster.GetHTTPAddress("n1"), grpc.WithMaxHeaderListSize(8<<10)).store
	key := strings.Repeat("é", api.MaxKeyBytes/2)
	_, err := store.Commit(t.Context(), &api.CommitRequest{Conditions: []*api.CommitRequest_Condition{{Key: key, Absent: true}, {Key: "b", Absent: true}}})
	expectFailure(t, err, codes.InvalidArgument, api.Failure_INVALID)

	acquisition := &api.AcquireLeaseRequest{Key: key, Holder: strings.Repeat("h", api.MaxHolderBytes)}
	_, err = store.AcquireLease(t.Context(), acquisition)
	check(t, err)
	_, err = store.AcquireLease(t.Context(), acquisition)
	expectFailure(t, err, codes.AlreadyExists, api.Failure_LEASE_HELD)
}

func TestConnectionAnnouncesItsStreamLimit(t *testing.T) {
	const (
		prefaceAndEmptySettings        = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
		frameHeaderBytes, settingBytes = 9, 6
		streamLimitID, expectedLimit   = 3, 65_537
	)
	cluster, _ := startCluster(t)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", cluster.GetHTTPAddress("n1"))
	check(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, prefaceAndEmptySettings)
	check(t, err)
	readBytes := func(count uint32) []byte {
		data := make([]byte, count)
		_, err := io.ReadFull(connection, data)
		check(t, err)
		return data
	}
	settings, payloadBytes := map[uint16]uint32{}, binary.BigEndian.Uint32(readBytes(frameHeaderBytes))>>8
	for setting := range slices.Chunk(readBytes(payloadBytes), settingBytes) {
		settings[binary.BigEndian.Uint16(setting)] = binary.BigEndian.Uint32(setting[2:])
	}
	if limit := settings[streamLimitID]; limit != expectedLimit {
		t.Errorf("SETTINGS_MAX_CONCURRENT_STREAMS is %d, expected %d", limit, expectedLimit)
	}
}
