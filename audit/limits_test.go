package main

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/audit/trace"
	"github.com/epochkv/epochkv/client"
)

// sizeLimits has the documented limits. build returns a write of its Key, in which the subject has size.
var sizeLimits = []struct {
	subject string
	limit   int
	build   func(key string, size int) trace.Request
}{
	{"key", 4096, func(key string, size int) trace.Request {
		return trace.Request{Kind: trace.Put, Key: key + strings.Repeat("k", size-len(key))}
	}},
	{"value", 1 << 20, func(key string, size int) trace.Request {
		return trace.Request{Kind: trace.Put, Key: key, Value: strings.Repeat("v", size)}
	}},
	{"holder", 1024, func(key string, size int) trace.Request {
		return trace.Request{Kind: trace.Acquire, Key: key, Holder: strings.Repeat("h", size), TTL: time.Hour}
	}},
	{"idempotency key", 256, func(key string, size int) trace.Request {
		return trace.Request{Kind: trace.Put, Key: key, IdempotencyKey: strings.Repeat("i", size)}
	}},
	{"transaction", 128, func(key string, size int) trace.Request {
		request := trace.Request{Kind: trace.Transaction, Key: key}
		for index := range size {
			request.Steps = append(request.Steps, trace.Step{Kind: trace.Put, Key: key + strings.Repeat("k", index)})
		}
		return request
	}},
}

func TestWriteAppliesAtEachSizeLimitAndNotAbove(t *testing.T) {
	c := startCluster(t, "--tls")
	_, config := c.issueIdentity(t, "--role=admin")
	rejections := map[string]string{"go": client.ErrTooLarge.Error(), "grpc": "TOO_LARGE", "http": "HTTP status 413"}
	for name, executor := range c.openInterfaces(t, config) {
		for _, test := range sizeLimits {
			for _, size := range []int{test.limit, test.limit + 1} {
				request := test.build(fmt.Sprintf("{%s %s %d}", name, test.subject, size), size)
				write := executor.Execute(t.Context(), &request)
				read := executor.Execute(t.Context(), &trace.Request{Kind: trace.Get, Key: request.Key})
				hasApplied, isRejected := read.Outcome == trace.OK && read.Record.Value == request.Value, strings.Contains(write.Error, rejections[name])
				if hasApplied != (size == test.limit) || isRejected == hasApplied {
					t.Errorf("%s of size %d through %s: error %q and applied=%t, expected a limit of %d", test.subject, size, name, write.Error, hasApplied, test.limit)
				}
			}
		}
	}
}

func TestTransactionAbove4MiBAndInvalidTTLApplyNothing(t *testing.T) {
	ctx, store := t.Context(), startCluster(t).openClient(t, nil)
	value := make([]byte, 1000<<10)
	writes, reads := client.NewTransaction().Put("{t}/marker", nil), client.NewTransaction().Put("{t}/marker", nil)
	for index := range 5 {
		key := fmt.Sprintf("{t}/%d", index)
		_, err := store.Put(ctx, key, value)
		requireSuccess(t, err)
		writes.Put(key, value)
		reads.Get(key)
	}
	for subject, transaction := range map[string]*client.Transaction{"writes of 5,000 KiB": writes, "reads of 5,000 KiB": reads} {
		_, err := store.Commit(ctx, transaction)
		requireError(t, subject, err, client.ErrTooLarge)
	}
	const week = 7 * 24 * time.Hour
	for limit, invalid := range map[time.Duration]time.Duration{100 * time.Millisecond: 99 * time.Millisecond, week: week + time.Millisecond} {
		_, err := store.AcquireLease(ctx, limit.String(), "holder", limit, nil)
		requireSuccess(t, err)
		_, err = store.AcquireLease(ctx, "{t}/marker", "holder", invalid, nil)
		requireError(t, "TTL of "+invalid.String(), err, client.ErrInvalid)
	}
	_, err := store.Get(ctx, "{t}/marker")
	requireError(t, "read after the rejections", err, client.ErrNotFound)
}

func TestQuotaRejectsOnlyGrowth(t *testing.T) {
	for _, quota := range []string{"EPOCHKV_MEMORY_QUOTA=4MiB", "EPOCHKV_DISK_QUOTA=260MiB"} {
		t.Run(quota, func(t *testing.T) {
			ctx, store := t.Context(), startCustomCluster(t, os.Getenv("EPOCHKV"), []string{quota}, "--partitions=1").openClient(t, nil)
			lease, err := store.AcquireLease(ctx, "lease", "holder", time.Hour, nil)
			requireSuccess(t, err)
			var keys []string
			value := make([]byte, 256<<10)
			for err == nil && len(keys) < 256 {
				keys = append(keys, strconv.Itoa(len(keys)))
				_, err = store.Put(ctx, keys[len(keys)-1], value)
			}
			requireError(t, "last put", err, client.ErrQuotaExceeded)
			t.Logf("put %d of 256 KiB was rejected", len(keys))
			stored, rejected := keys[:len(keys)-1], keys[len(keys)-1]
			_, err = store.Get(ctx, rejected)
			requireError(t, "read of the rejected key", err, client.ErrNotFound)

			operations := []client.Operation{client.OpRenew("lease", lease.Token, nil), client.OpRelease("lease", lease.Token)}
			for _, key := range stored {
				operations = append(operations, client.OpGet(key), client.OpDelete(key))
			}
			for index, operation := range operations {
				_, err := store.Execute(ctx, operation)
				requireError(t, fmt.Sprintf("operation %d of %d after the rejection", index+1, len(operations)), err, nil)
			}
			time.Sleep(time.Second) // The documented time in which deletes make room.
			_, err = store.Put(ctx, rejected, value)
			requireError(t, "put after the deletes", err, nil)
		})
	}
}

func TestTenantAtItsConnectionLimitLeavesRoomForAnother(t *testing.T) {
	const limit = 8
	c := startCustomCluster(t, os.Getenv("EPOCHKV"), []string{fmt.Sprint("EPOCHKV_MAX_CLIENT_CONNECTIONS=", limit)}, "--tls")
	_, heavy := c.issueIdentity(t, "--role=client", "--read=", "--name=heavy")
	_, light := c.issueIdentity(t, "--role=client", "--read=", "--name=light")
	url := "https://" + c.nodes["n1"].HTTPAddress + "/v1/"
	for index := range limit {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"watch?key=key", nil)
		requireSuccess(t, err)
		response, err := (&http.Transport{TLSClientConfig: heavy}).RoundTrip(request)
		requireSuccess(t, err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			t.Fatalf("connection %d: status %d, expected 200", index+1, response.StatusCode)
		}
	}
	for config, expected := range map[*tls.Config]int{heavy: http.StatusServiceUnavailable, light: http.StatusNotFound} {
		if status, err := fetchStatus(t, config, url+"kv/key", nil); status != expected {
			t.Errorf("a further connection: status %d, error %v, expected %d", status, err, expected)
		}
	}
}

func TestTenantAtItsWaitingLimitLeavesRoomForAnother(t *testing.T) {
	t.Parallel()
	c := startCustomCluster(t, os.Getenv("EPOCHKV"), []string{"EPOCHKV_MAX_CLIENT_WAITING=8"}, "--tls", "--partitions=1")
	partition, _ := c.locateKey(t, "key")
	for _, test := range []struct {
		tenant             string
		keyBytes, expected int
	}{{"heavy", 1, 4}, {"heavy", 128, 2}, {"heavy", 1, 0}, {"light", 1, 4}} {
		_, config := c.issueIdentity(t, "--role=client", "--read=", "--name", test.tenant)
		connection := c.dialPartition(t, partition.Owner, config)
		version := connection.requireStatus(api.Status_STATUS_OK, &api.Request{Operation: api.Operation_OPERATION_PROBE}).CommitVersion
		watch := &api.Request{Operation: api.Operation_OPERATION_WATCH, Key: make([]byte, test.keyBytes), AfterVersion: version, WaitMs: uint32(api.MaxWait.Milliseconds())}
		for range test.expected {
			connection.sendRequest(watch)
		}
		if rejection := connection.requireStatus(api.Status_STATUS_OVERLOADED, watch); rejection.CallId != connection.route.CallId || !strings.Contains(rejection.Message, "max-client-waiting") {
			t.Errorf("%+v: response {%v}, expected a rejection of call %d that names the limit", test, rejection, connection.route.CallId)
		}
	}
}
