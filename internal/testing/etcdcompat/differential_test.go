package etcdcompat

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of the differential test")
	seedCount = flag.Uint64("seeds", 2, "number of its seeds")
	stepCount = flag.Int("steps", 2500, "number of calls for each seed")
)

// startEtcd starts a real etcd, and returns its URL.
func startEtcd(t *testing.T) string {
	config, anyPort := embed.NewConfig(), []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.Dir, config.UnsafeNoFsync, config.LogLevel = t.TempDir(), true, "panic"
	config.ListenClientUrls, config.AdvertiseClientUrls, config.ListenPeerUrls, config.AdvertisePeerUrls = anyPort, anyPort, anyPort, anyPort
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	etcd, err := embed.StartEtcd(config)
	check(t, err)
	t.Cleanup(etcd.Close)
	<-etcd.Server.ReadyNotify()
	return "http://" + etcd.Clients[0].Addr().String()
}

// subject is one of the two servers that get the same calls.
type subject struct {
	connection *grpc.ClientConn
	keepAlives pb.Lease_LeaseKeepAliveClient
	watches    pb.Watch_WatchClient
	responses  chan *pb.WatchResponse
	// delivered holds, for each watch, its events and its end by a compaction, since the last comparison.
	delivered map[int64][]proto.Message
	// watchIDs holds the open watches.
	watchIDs map[int64]bool
}

func newSubject(ctx context.Context, t *testing.T, url string) *subject {
	s := &subject{
		connection: newEtcdClient(t, clientv3.Config{Endpoints: []string{url}}).ActiveConnection(),
		responses:  make(chan *pb.WatchResponse, 1<<16), delivered: map[int64][]proto.Message{}, watchIDs: map[int64]bool{},
	}
	var err error
	s.keepAlives, err = pb.NewLeaseClient(s.connection).LeaseKeepAlive(ctx)
	check(t, err)
	s.watches, err = pb.NewWatchClient(s.connection).Watch(ctx, grpc.MaxCallRecvMsgSize(1<<30))
	check(t, err)
	go func() {
		defer close(s.responses)
		for response, err := s.watches.Recv(); err == nil; response, err = s.watches.Recv() {
			s.responses <- response
		}
	}()
	return s
}

// sendWatchRequest records the events up to the response that isAnswer accepts. It repeats a request for progress, which
// etcd ignores while a watch is behind.
func (s *subject) sendWatchRequest(request *pb.WatchRequest, isAnswer func(*pb.WatchResponse) bool) (proto.Message, error) {
	for err := s.watches.Send(request); err == nil; {
		select {
		case <-time.After(20 * time.Millisecond):
			if request.GetProgressRequest() != nil {
				err = s.watches.Send(request)
			}
		case response, isOpen := <-s.responses:
			if !isOpen {
				return nil, fmt.Errorf("the watch stream has ended after request {%v}", request)
			}
			if s.record(response); isAnswer(response) {
				return response, nil
			}
		}
	}
	return nil, fmt.Errorf("request {%v} cannot be sent", request)
}

func newCancellation(id int64) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}}
}

func (s *subject) record(response *pb.WatchResponse) {
	for _, event := range response.Events {
		s.delivered[response.WatchId] = append(s.delivered[response.WatchId], event)
	}
	if response.CompactRevision != 0 {
		// Until this cancellation, etcd reports no progress on the stream. A failure shows at the next request.
		_ = s.watches.Send(newCancellation(response.WatchId))
		normalize(response)
		s.delivered[response.WatchId] = append(s.delivered[response.WatchId], response)
	}
	if response.Canceled {
		delete(s.watchIDs, response.WatchId)
	} else if response.Created {
		s.watchIDs[response.WatchId] = true
	}
}

// normalize clears what identifies a server, and what depends on time or on the order of leases.
func normalize(message proto.Message) {
	_ = protorange.Range(message.ProtoReflect(), func(values protopath.Values) error { // The function returns no error.
		nested, isMessage := values.Index(-1).Value.Interface().(interface{ Interface() proto.Message })
		if !isMessage {
			return nil
		}
		switch nested := nested.Interface().(type) {
		case *pb.ResponseHeader:
			nested.ClusterId, nested.MemberId, nested.RaftTerm = 0, 0, 0
		case *pb.LeaseTimeToLiveResponse:
			slices.SortFunc(nested.Keys, slices.Compare)
			nested.TTL = min(nested.TTL, 1)
		case *pb.LeaseLeasesResponse:
			slices.SortFunc(nested.Leases, func(a, b *pb.LeaseStatus) int { return cmp.Compare(a.ID, b.ID) })
		}
		return nil
	})
}

// clearLeasesOfKeysOnly removes a field that etcd 3.6 and epochkv return, and that etcd 3.7 omits.
func clearLeasesOfKeysOnly(request, response proto.Message) {
	switch request := request.(type) {
	case *pb.RangeRequest:
		for _, key := range response.(*pb.RangeResponse).GetKvs() {
			if request.KeysOnly {
				key.Lease = 0
			}
		}
	case *pb.TxnRequest:
		transaction, branch := response.(*pb.TxnResponse), request.Failure
		if transaction.GetSucceeded() {
			branch = request.Success
		}
		for index, result := range transaction.GetResponses()[:min(len(branch), len(transaction.GetResponses()))] {
			if nested := branch[index].GetRequestTxn(); nested != nil {
				clearLeasesOfKeysOnly(nested, result.GetResponseTxn())
			} else if scan := branch[index].GetRequestRange(); scan != nil {
				clearLeasesOfKeysOnly(scan, result.GetResponseRange())
			}
		}
	}
}

// comparison sends the same calls to etcd and to epochkv.
type comparison struct {
	generator
	t   *testing.T
	ctx context.Context
	// subjects holds etcd and then epochkv.
	subjects [2]*subject
	// counts counts the calls by their request and result, and the compared events.
	counts map[string]int
	// lastStartRevision is the highest start revision of any watch. Until it is reached, etcd reports no progress.
	lastStartRevision int64
	// repeatingRevisions holds those that change a key twice. A compaction at one of them can corrupt etcd 3.7.5.
	repeatingRevisions []int64
}

// compare requires call to have the same result on both subjects.
func (c *comparison) compare(request proto.Message, call func(*subject) (proto.Message, error)) {
	c.t.Helper()
	var responses [2]proto.Message
	var errs [2]error
	for index, s := range c.subjects {
		if responses[index], errs[index] = call(s); errs[index] != nil {
			responses[index] = status.Convert(errs[index]).Proto()
		} else {
			normalize(responses[index])
			clearLeasesOfKeysOnly(request, responses[index])
		}
	}
	if !proto.Equal(responses[0], responses[1]) {
		c.t.Fatalf("%T {%.3000v} at revision %d:\nepochkv {%.3000v}\netcd    {%.3000v}", request, request, c.revision, responses[1], responses[0])
	}
	if answer, hasHeader := responses[0].(interface{ GetHeader() *pb.ResponseHeader }); hasHeader {
		c.revision = max(c.revision, answer.GetHeader().GetRevision())
	}
	c.counts[fmt.Sprintf("%s: %s", proto.MessageName(request).Name(), cmp.Or(status.Convert(errs[0]).Message(), "ok"))]++
}

func (c *comparison) compareUnary(method string, request, response proto.Message) {
	c.t.Helper()
	c.compare(request, func(s *subject) (proto.Message, error) {
		response := proto.Clone(response)
		return response, s.connection.Invoke(c.ctx, method, request, response, grpc.MaxCallRecvMsgSize(1<<30))
	})
}

func (c *comparison) compareWatchRequest(request *pb.WatchRequest, isAnswer func(*pb.WatchResponse) bool) {
	c.t.Helper()
	c.compare(request, func(s *subject) (proto.Message, error) { return s.sendWatchRequest(request, isAnswer) })
}

// compareEvents waits until every watch has reported progress up to the present revision, and compares their events.
func (c *comparison) compareEvents() {
	c.t.Helper()
	for c.revision < c.lastStartRevision {
		c.compareUnary(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("c")}, new(pb.PutResponse))
	}
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	c.compareWatchRequest(request, func(response *pb.WatchResponse) bool {
		return response.WatchId == -1 && !response.Created && response.Header.Revision == c.revision
	})
	expected, actual := c.subjects[0].delivered, c.subjects[1].delivered
	if !maps.EqualFunc(expected, actual, func(a, b []proto.Message) bool { return slices.EqualFunc(a, b, proto.Equal) }) {
		for _, id := range slices.Concat(slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(actual))) {
			if !slices.EqualFunc(expected[id], actual[id], proto.Equal) {
				c.t.Fatalf("watch %d up to revision %d:\nepochkv %.300v\netcd    %.300v", id, c.revision, actual[id], expected[id])
			}
		}
	}
	c.findRepeatedKeys(expected[0])
	for _, messages := range expected {
		for _, message := range messages {
			if event, isEvent := message.(*mvccpb.Event); isEvent {
				c.counts[fmt.Sprintf("event %v, with previous %t", event.Type, event.PrevKv != nil)]++
			} else {
				c.counts["compacted watch"]++
			}
		}
	}
	clear(expected)
	clear(actual)
}

// findRepeatedKeys takes the next events of all keys.
func (c *comparison) findRepeatedKeys(events []proto.Message) {
	lastRevisions := map[string]int64{}
	for _, event := range events {
		key := event.(*mvccpb.Event).Kv
		if lastRevisions[string(key.Key)] == key.ModRevision {
			c.repeatingRevisions = append(c.repeatingRevisions, key.ModRevision)
		}
		lastRevisions[string(key.Key)] = key.ModRevision
	}
}

func (c *comparison) createWatch(request *pb.WatchCreateRequest) {
	c.lastStartRevision = max(c.lastStartRevision, request.StartRevision)
	c.compareWatchRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}},
		func(response *pb.WatchResponse) bool { return response.Created })
}

func (c *comparison) cancelWatch(id int64) {
	c.compareWatchRequest(newCancellation(id), func(response *pb.WatchResponse) bool { return response.Canceled && response.WatchId == id })
}

func (c *comparison) runStep() {
	switch choice := c.IntN(200); {
	case choice < 40:
		c.compareUnary(pb.KV_Range_FullMethodName, c.drawRange(), new(pb.RangeResponse))
	case choice < 80:
		c.compareUnary(pb.KV_Put_FullMethodName, c.drawPut(), new(pb.PutResponse))
	case choice < 90:
		c.compareUnary(pb.KV_DeleteRange_FullMethodName, c.drawDeletion(), new(pb.DeleteRangeResponse))
	case choice < 165:
		c.compareUnary(pb.KV_Txn_FullMethodName, c.drawTransaction(0, c.isDrawn(0.3)), new(pb.TxnResponse))
	case choice < 168:
		c.compareEvents() // A compaction can end a watch that is behind, which depends on timing.
		request := &pb.CompactionRequest{Revision: c.drawRevision(0.95), Physical: c.isDrawn(0.15)}
		if !slices.Contains(c.repeatingRevisions, request.Revision) {
			c.compareUnary(pb.KV_Compact_FullMethodName, request, new(pb.CompactionResponse))
		}
	case choice < 196:
		c.runLeaseStep()
	default:
		c.runWatchStep()
	}
}

func (c *comparison) runLeaseStep() {
	switch id, choice := c.drawLease(), c.IntN(14); {
	case choice < 6:
		request := &pb.LeaseGrantRequest{ID: id, TTL: pick[int64](&c.generator, 3600, 3600, 7200, 86400, 9e9+1)}
		c.compareUnary(pb.Lease_LeaseGrant_FullMethodName, request, new(pb.LeaseGrantResponse))
	case choice < 7:
		c.compareUnary(pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: id}, new(pb.LeaseRevokeResponse))
	case choice < 11:
		request := &pb.LeaseTimeToLiveRequest{ID: id, Keys: c.isDrawn(0.8)}
		c.compareUnary(pb.Lease_LeaseTimeToLive_FullMethodName, request, new(pb.LeaseTimeToLiveResponse))
	case choice < 12:
		c.compareUnary(pb.Lease_LeaseLeases_FullMethodName, &pb.LeaseLeasesRequest{}, new(pb.LeaseLeasesResponse))
	default:
		request := &pb.LeaseKeepAliveRequest{ID: id}
		c.compare(request, func(s *subject) (proto.Message, error) {
			check(c.t, s.keepAlives.Send(request))
			return s.keepAlives.Recv()
		})
	}
}

func (c *comparison) runWatchStep() {
	c.compareEvents()
	// Watch 0 stays, because a stream without a watch reports no progress.
	if ids := slices.Sorted(maps.Keys(c.subjects[0].watchIDs)); len(ids) > 6 {
		c.cancelWatch(pick(&c.generator, ids[1:]...))
	}
	request := c.drawWatch()
	c.createWatch(request)
	c.compareEvents()
}

func TestRandomCallsAgreeWithEtcd(t *testing.T) {
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			cluster := startCluster(t)
			c := &comparison{generator: generator{Rand: rand.New(rand.NewPCG(seed, 0)), revision: 1}, t: t, ctx: cluster.ctx, counts: counts}
			c.subjects = [2]*subject{newSubject(c.ctx, t, startEtcd(t)), newSubject(c.ctx, t, cluster.ListEtcdURLs()[seed%3])}
			c.createWatch(&pb.WatchCreateRequest{RangeEnd: []byte{0}, PrevKv: true})
			for range *stepCount {
				c.runStep()
			}
			c.compareEvents()
		})
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%6d %s", counts[name], name)
	}
	seen := strings.Join(slices.Collect(maps.Keys(counts)), "\n")
	for _, expected := range []string{
		"TxnRequest: ok", "duplicate key", "too many operations", "has been compacted", "future revision", "lease not found",
		"event DELETE, with previous true", "event PUT, with previous true", "compacted watch", "LeaseRevokeRequest: ok",
	} {
		if !strings.Contains(seen, expected) {
			t.Errorf("no call has had the result %q", expected)
		}
	}
}
