package etcdcompat

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/backup"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/namespace"
)

func requireText(t *testing.T, subject, text string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(text, expected) {
			t.Fatalf("%s: %q, expected %q in it", subject, text, expected)
		}
	}
}

func requireCode(t *testing.T, subject string, err error, code codes.Code, text string) {
	t.Helper()
	if status.Code(err) != code || !strings.Contains(err.Error(), text) {
		t.Fatalf("%s: error %v, expected %v with %q", subject, err, code, text)
	}
}

// putKeys stores count keys with prefix, and returns the revision of the first.
func (c *testCluster) putKeys(etcd *clientv3.Client, prefix string, count int, value string, options ...clientv3.OpOption) (revision int64) {
	c.t.Helper()
	for first := 0; first < count; first += 100 {
		var puts []clientv3.Op
		for index := first; index < min(first+100, count); index++ {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("%s%05d", prefix, index), value, options...))
		}
		response, err := etcd.Txn(c.ctx).Then(puts...).Commit()
		if check(c.t, err); first == 0 {
			revision = response.Header.Revision
		}
	}
	return revision
}

func TestLargeRangesDeletionsAndEventsArriveWhole(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	etcd, value := c.connect(), strings.Repeat("v", 1000)
	const keyCount = 10_000
	c.putKeys(etcd, "k", keyCount+1, value)
	listed, err := etcd.Get(c.ctx, "k", clientv3.WithPrefix(), clientv3.WithLimit(5000))
	if check(t, err); len(listed.Kvs) != 5000 || !listed.More || listed.Count != keyCount+1 || string(listed.Kvs[4999].Key) != "k04999" {
		t.Fatalf("%d keys of %d, more %t", len(listed.Kvs), listed.Count, listed.More)
	}
	_, err = etcd.Delete(c.ctx, "k", clientv3.WithPrefix())
	requireCode(t, "a deletion above the limit", err, codes.InvalidArgument, "limit of 10000 keys")

	// The revision has 10 MB of events, which is more than the feed queues for a stream.
	events := etcd.Watch(c.ctx, "k", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithCreatedNotify(), clientv3.WithFragment())
	<-events
	deleted, err := etcd.Delete(c.ctx, "k00001", clientv3.WithFromKey(), clientv3.WithPrevKV())
	if check(t, err); deleted.Deleted != keyCount || len(deleted.PrevKvs) != keyCount || string(deleted.PrevKvs[keyCount-1].Value) != value {
		t.Fatalf("%d keys are deleted, with %d previous states", deleted.Deleted, len(deleted.PrevKvs))
	}
	if response := <-events; len(response.Events) != keyCount || string(response.Events[keyCount-1].PrevKv.Value) != value {
		t.Fatalf("the watch has %d events and error %v, expected %d", len(response.Events), response.Err(), keyCount)
	}
	earlier, err := etcd.Get(c.ctx, "k", clientv3.WithPrefix(), clientv3.WithRev(listed.Header.Revision))
	if check(t, err); len(earlier.Kvs) != keyCount+1 {
		t.Fatalf("%d keys at revision %d, expected %d", len(earlier.Kvs), listed.Header.Revision, keyCount+1)
	}
	_, err = etcd.Put(c.ctx, "k", strings.Repeat("v", 1500<<10))
	check(t, err)
	_, err = etcd.Put(c.ctx, "k", strings.Repeat("v", 1600<<10))
	requireError(t, "a put of 1,600 KiB", err, rpctypes.ErrRequestTooLarge)
}

func TestWatchThatStopsReadingMissesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	etcd := c.connect()
	// A fixed window makes the server hold back what the stream does not read.
	reader := newEtcdClient(t, clientv3.Config{Endpoints: c.ListEtcdURLs()[:1], DialOptions: []grpc.DialOption{grpc.WithStaticStreamWindowSize(1 << 16)}})
	stream, err := pb.NewWatchClient(reader.ActiveConnection()).Watch(c.ctx)
	check(t, err)
	check(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{RangeEnd: []byte{0}}}}))
	_, err = stream.Recv()
	check(t, err)
	const keyCount = 6000
	c.putKeys(etcd, "k", keyCount, strings.Repeat("v", 5000))
	for index := 0; index < keyCount; {
		response, err := stream.Recv()
		check(t, err)
		for _, event := range response.Events {
			if expected := fmt.Sprintf("k%05d", index); string(event.Kv.Key) != expected {
				t.Fatalf("event for %q, expected %q", event.Kv.Key, expected)
			}
			index++
		}
	}
}

func TestExpiryDeletesTheKeysOfALeaseInOneRevision(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	etcd, start := c.connect(), time.Now()
	lease, err := etcd.Grant(c.ctx, 1)
	if check(t, err); lease.TTL != 2 {
		t.Fatalf("TTL %d, expected the minimum of 2", lease.TTL)
	}
	revision := c.putKeys(etcd, "k", 3, "v", clientv3.WithLease(lease.ID))
	response := <-etcd.Watch(c.ctx, "k", clientv3.WithPrefix(), clientv3.WithRev(revision+1))
	if elapsed := time.Since(start); len(response.Events) != 3 || response.Events[2].Kv.ModRevision != revision+1 || elapsed < 2*time.Second {
		t.Fatalf("events %v after %v, expected 3 deletions at revision %d after 2 s", response.Events, elapsed, revision+1)
	}
	_, err = etcd.KeepAliveOnce(c.ctx, lease.ID)
	requireError(t, "a keep-alive after the expiry", err, rpctypes.ErrLeaseNotFound)
}

func TestNamespaceCommandsQuotaAndRetention(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	etcd, value := c.connect(), strings.Repeat("v", 100<<10)
	requireText(t, "a second creation", c.runCommand(3, "namespace", "create", "default"), "exists")
	requireText(t, "a bad name", c.runCommand(2, "namespace", "create", "a}b"), "letters")
	requireText(t, "a quota of 0", c.runCommand(2, "namespace", "create", "a", "--quota", "0"), "quota")
	c.runCommand(4, "namespace", "delete", "absent")
	c.runCommand(0, "namespace", "update", "default", "--quota", "1MiB")
	var revision int64
	for putCount := 0; ; putCount++ {
		response, err := etcd.Put(c.ctx, "k", value)
		if err != nil || putCount > 10 {
			requireError(t, fmt.Sprint("put ", putCount), err, rpctypes.ErrNoSpace)
			break
		}
		revision = response.Header.Revision
	}
	_, err := etcd.Compact(c.ctx, revision, clientv3.WithCompactPhysical())
	check(t, err)
	c.putKeys(etcd, "k", 8, value)
	requireText(t, "the list", c.runCommand(0, "namespace", "list", "--output", "json"), `"key_count":9`, `"quota_bytes":1048576`)

	c.runCommand(0, "namespace", "update", "default", "--retain-revisions", "2")
	_, err = etcd.Get(c.ctx, "k", clientv3.WithRev(revision))
	check(t, err)
	c.putKeys(etcd, "small", 201, "")
	_, err = etcd.Get(c.ctx, "k", clientv3.WithRev(revision))
	requireError(t, "a read before the retained revisions", err, rpctypes.ErrCompacted)

	events := etcd.Watch(c.ctx, "k", clientv3.WithCreatedNotify())
	<-events
	c.runCommand(0, "namespace", "delete", "default")
	_, err = etcd.Get(c.ctx, "k")
	requireCode(t, "a read of the deleted namespace", err, codes.FailedPrecondition, `namespace "default" does not exist`)
	if response := <-events; response.Err() == nil {
		t.Fatalf("the watch has response %v, expected an error", response)
	}
	c.runCommand(0, "namespace", "create", "default")
	listed, err := etcd.Get(c.ctx, "", clientv3.WithPrefix())
	if check(t, err); listed.Count != 0 || listed.Header.Revision <= revision {
		t.Fatalf("the new namespace has %d keys at revision %d, expected none above %d", listed.Count, listed.Header.Revision, revision)
	}
	response := <-etcd.Watch(c.ctx, "k", clientv3.WithRev(revision))
	requireError(t, "a watch from a revision of the deleted namespace", response.Err(), rpctypes.ErrCompacted)
}

func TestCertificateSelectsTheNamespace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withTLS)
	connect := func(config *tls.Config) *clientv3.Client {
		return newEtcdClient(t, clientv3.Config{Endpoints: c.ListEtcdURLs(), TLS: config})
	}
	c.issue("reader", "--role", "client", "--read", "")
	c.runCommand(0, "namespace", "delete", "default")
	reader, err := client.LoadTLS(c.getIdentityPath("reader"))
	check(t, err)
	store, err := client.New(client.Config{Endpoints: c.ListEndpoints(), TLS: reader})
	check(t, err)
	defer store.Close()
	_, err = backup.Create(c.ctx, store, filepath.Join(t.TempDir(), "backup")) // Without a namespace, a reader may.
	check(t, err)
	c.runCommand(0, "namespace", "create", "default")

	configs := map[string]*tls.Config{"default": c.issue("admin", "--role", "admin")}
	for _, name := range []string{"a", "b"} {
		c.runCommand(0, "namespace", "create", name)
		configs[name] = c.issue(name, "--role", "client", "--namespace", name)
	}
	for name, config := range configs {
		response, err := connect(config).Put(c.ctx, "k", name, clientv3.WithPrevKV())
		if check(t, err); response.PrevKv != nil {
			t.Fatalf("namespace %q: previous key %v at revision %d, expected an empty namespace", name, response.PrevKv, response.Header.Revision)
		}
	}
	writer := c.issue("writer", "--role", "client", "--write", "")
	for _, config := range []*tls.Config{writer, c.issue("monitor", "--role", "monitor")} {
		_, err := connect(config).Get(c.ctx, "k")
		requireCode(t, "a certificate without a namespace", err, codes.PermissionDenied, "names no namespace")
	}
	for _, config := range []*tls.Config{writer, configs["a"]} {
		store, err := client.New(client.Config{Endpoints: c.ListEndpoints(), TLS: config})
		check(t, err)
		defer store.Close()
		_, err = namespace.NewHandle(store, "b").ReadHead(c.ctx)
		requireError(t, "a client's native read of a namespace", err, client.ErrPermissionDenied)
		_, err = backup.Create(c.ctx, store, filepath.Join(t.TempDir(), "backup"))
		requireError(t, "a client's backup, which would lack the namespaces", err, client.ErrPermissionDenied)
	}
	if keys := c.runCommand(0, "list", ""); keys != "" {
		t.Fatalf("the native list has %q, expected no key", keys)
	}
}

func TestRestoreKeepsKeysAndLeasesAndRaisesTheRevision(t *testing.T) {
	t.Parallel()
	source, path := startCluster(t), filepath.Join(t.TempDir(), "backup")
	etcd := source.connect()
	lease, err := etcd.Grant(source.ctx, 600)
	check(t, err)
	emptyLease, err := etcd.Grant(source.ctx, 700)
	check(t, err)
	source.putKeys(etcd, "k", 5000, strings.Repeat("v", 500))
	source.putKeys(etcd, "k", 50, "leased", clientv3.WithLease(lease.ID))
	source.runCommand(0, "namespace", "create", "empty", "--quota", "5MB", "--retain-revisions", "7")
	before, err := etcd.Get(source.ctx, "k", clientv3.WithPrefix())
	check(t, err)
	requireText(t, "the backup", source.runCommand(0, "backup", path), "saved 2 etcd namespaces")
	lost, err := etcd.Put(source.ctx, "lost", "")
	check(t, err)
	requireText(t, "a test copy into the source", source.runCommand(1, "restore", path, "--test-copy"), "not empty")

	c := startCluster(t, func(config *localcluster.Config) { config.AwaitsRestore, config.PartitionCount = true, 3 })
	start := time.Now()
	c.runCommand(0, "restore", path, "--lease-delay", "2s")
	etcd = c.connect()
	after, err := etcd.Get(c.ctx, "", clientv3.WithPrefix())
	if check(t, err); fmt.Sprint(after.Kvs) != fmt.Sprint(before.Kvs) || after.Header.Revision <= lost.Header.Revision {
		t.Fatalf("%d keys at revision %d, expected the same %d above revision %d", after.Count, after.Header.Revision, before.Count, lost.Header.Revision)
	}
	response := <-etcd.Watch(c.ctx, "k", clientv3.WithRev(lost.Header.Revision+1))
	requireError(t, "a watch from a revision of the old cluster", response.Err(), rpctypes.ErrCompacted)
	requireText(t, "the list", c.runCommand(0, "namespace", "list", "--output", "json"), `"quota_bytes":5000000,"retained_revision_count":7`)
	if _, err = etcd.Put(c.ctx, "new", ""); err != nil || time.Since(start) < 2*time.Second {
		t.Fatalf("the first put has error %v after %v, expected it to wait for the lease delay of 2 s", err, time.Since(start))
	}
	if restored, err := etcd.TimeToLive(c.ctx, emptyLease.ID); err != nil || restored.GrantedTTL != 700 {
		t.Fatalf("the lease without keys is %v with error %v, expected a TTL of 700 s", restored, err)
	}
	_, err = etcd.KeepAliveOnce(c.ctx, emptyLease.ID)
	requireError(t, "a keep-alive of a restored lease", err, rpctypes.ErrLeaseNotFound)
	revoked, err := etcd.Revoke(c.ctx, lease.ID)
	check(t, err)
	if response := <-etcd.Watch(c.ctx, "k", clientv3.WithPrefix(), clientv3.WithRev(revoked.Header.Revision)); len(response.Events) != 50 {
		t.Fatalf("the revocation has %d events, expected 50", len(response.Events))
	}
}

func TestWatchThatRequiresALeaderEndsWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	etcd := newEtcdClient(t, clientv3.Config{Endpoints: c.ListEtcdURLs()[:1]})
	strict := etcd.Watch(clientv3.WithRequireLeader(c.ctx), "k", clientv3.WithCreatedNotify())
	plain := etcd.Watch(c.ctx, "k", clientv3.WithCreatedNotify())
	<-strict
	<-plain
	for _, node := range []string{"n2", "n3"} {
		check(t, c.Signal(node, syscall.SIGSTOP))
	}
	response := <-strict
	requireError(t, "the watch with hasleader", response.Err(), rpctypes.ErrNoLeader)
	for _, node := range []string{"n2", "n3"} {
		check(t, c.Signal(node, syscall.SIGCONT))
	}
	c.waitUntil("a put", func() bool { _, err := etcd.Put(c.ctx, "k", "v"); return err == nil })
	if response := <-plain; len(response.Events) == 0 {
		t.Fatalf("the other watch has response %v, expected the put", response)
	}
}

func TestOtherServicesAreUnimplemented(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	etcd := c.connect()
	_, authErr := etcd.AuthEnable(c.ctx)
	_, memberErr := etcd.MemberRemove(c.ctx, 1)
	_, defragmentErr := etcd.Defragment(c.ctx, c.ListEtcdURLs()[0])
	_, snapshotErr := etcd.SnapshotWithVersion(c.ctx)
	for _, err := range []error{authErr, memberErr, defragmentErr, snapshotErr} {
		requireCode(t, "a call outside the served API", err, codes.Unimplemented, "epochkv: /etcdserverpb.")
	}
	check(t, etcd.Sync(c.ctx))
	if actual, expected := fmt.Sprint(etcd.Endpoints()), fmt.Sprint(c.ListEtcdURLs()); actual != expected {
		t.Fatalf("the member list has %s, expected %s", actual, expected)
	}
}

func TestJSONGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	send := func(ctx context.Context, method, url, body string) (int, io.ReadCloser) {
		request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
		check(t, err)
		response, err := http.DefaultClient.Do(request) //nolint:bodyclose // The caller closes it.
		check(t, err)
		return response.StatusCode, response.Body
	}
	url := c.ListEtcdURLs()[0]
	_, stream := send(c.ctx, "POST", url+"/v3/watch", `{"create_request":{"key":"aw=="}}`)
	defer stream.Close()
	for _, test := range []struct {
		request, body string
		status        int
		expected      string
	}{
		{"GET /version", "", 200, `"etcdserver":"3.6.0"`},
		{"GET /health", "", 200, `"health":"true"`},
		{"POST /v3/lease/grant", `{"ID":"7","TTL":60}`, 200, `"ID":"7","TTL":"60"}`},
		{"POST /v3/kv/put", `{"key":"aw==","value":"dg==","lease":7,"unknown":1}`, 200, `"revision":"2"`},
		{"POST /v3/kv/range", `{"key":"aw=="}`, 200, `"kvs":[{"key":"aw==","create_revision":"2","mod_revision":"2","version":"1","value":"dg==","lease":"7"}],"count":"1"}`},
		{"POST /v3/lease/keepalive", `{"ID":7}`, 200, `"ID":"7","TTL":"60"}}`},
		{"POST /v3/kv/lease/revoke", `{"ID":8}`, 404, `"error":"etcdserver: requested lease not found"`},
		{"POST /v3/cluster/member/list", "", 200, `"clientURLs":["` + url + `"]`},
		{"POST /v3/kv/put", `{"key":`, 400, `"code":3`},
		{"POST /v3/watch", `[]`, 400, `"grpc_code":3`},
		{"POST /v3/kv/put", `{"value":"` + strings.Repeat("A", 5<<20), 400, "request is too large"},
		{"POST /v3/auth/authenticate", "{}", 501, "POST /v3/auth/authenticate is not implemented"},
	} {
		method, path, _ := strings.Cut(test.request, " ")
		httpStatus, body := send(c.ctx, method, url+path, test.body)
		text, err := io.ReadAll(body)
		if body.Close(); err != nil || httpStatus != test.status || !strings.Contains(string(text), test.expected) {
			t.Errorf("%s: status %d, body %s, error %v, expected %d with %s", test.request, httpStatus, text, err, test.status, test.expected)
		}
	}
	lines := bufio.NewReader(stream)
	for _, expected := range []string{`"created":true`, `"events":[{"kv":{"key":"aw=="`} {
		line, err := lines.ReadString('\n')
		check(t, err)
		requireText(t, "the watch", line, `{"result":{"header"`, expected)
	}
	_, metrics := send(c.ctx, "GET", "http://"+c.GetProcess("n1").HTTPAddress+"/metrics", "")
	defer metrics.Close()
	text, err := io.ReadAll(metrics)
	check(t, err)
	requireText(t, "the metrics", string(text), `epochkv_etcd_calls_total{code="NotFound"} 1`, "epochkv_etcd_watches 1", "epochkv_etcd_watch_events_total 1")
}

func TestAcceptedLossRaisesTheRevisionAndEndsTheWatches(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(config *localcluster.Config) { config.NodeCount, config.RackCount, config.PartitionCount = 5, 5, 1 })
	partition := c.locateNamespace()
	owner, replica, survivor := partition.Members[0].Name, partition.Members[1].Name, partition.Members[2].Name
	etcd := newEtcdClient(t, clientv3.Config{Endpoints: []string{c.GetProcess(survivor).EtcdAddress}})
	events := etcd.Watch(c.ctx, "quiet", clientv3.WithCreatedNotify())
	<-events
	revision := c.putKeys(etcd, "k", 1, "v")
	c.Kill(owner, replica)
	c.waitUntil("the failure of two nodes", func() bool {
		status, err := c.Admin().GetStatus(c.ctx)
		return err == nil && status.UpNodeCount == 3
	})
	for _, node := range []string{owner, replica} {
		c.runCommand(0, "node", "remove", node, "--lost", "--force")
	}
	c.runCommand(0, "partition", "accept-loss", fmt.Sprint(partition.Partition), "--lease-delay", "1s")
	response := <-events
	requireError(t, "a watch across the loss", response.Err(), rpctypes.ErrCompacted)
	if next := c.putKeys(etcd, "k", 1, "v"); next != response.CompactRevision+1 || next < 1<<50 {
		t.Fatalf("revision %d follows %d and the compact revision %d, expected one that comes from the clock", next, revision, response.CompactRevision)
	}
}

func TestGoClientGetsPreviousValuesThatNoResponseHolds(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 4000, 14_000
	c := startCluster(t, func(config *localcluster.Config) {
		config.Prepare = func(process *localcluster.Process) {
			process.Command = append(process.Command, "--max-buffered-bytes", fmt.Sprint(64<<20))
		}
	})
	etcd := c.connect()
	c.putKeys(etcd, "k", keyCount, strings.Repeat("v", valueBytes))
	deleted, err := etcd.Delete(c.ctx, "k", clientv3.WithPrefix())
	check(t, err)
	response := <-etcd.Watch(c.ctx, "k", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(deleted.Header.Revision))
	if len(response.Events) != keyCount || len(response.Events[keyCount-1].PrevKv.Value) != valueBytes {
		t.Fatalf("the watch has %d events and error %v, expected %d", len(response.Events), response.Err(), keyCount)
	}
}
