package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

// httpConnection sends requests without waiting for their responses.
type httpConnection struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func dialHTTP(t *testing.T, address string) httpConnection {
	t.Helper()
	connection, err := net.Dial("tcp", address)
	check(t, err)
	t.Cleanup(func() { connection.Close() })
	check(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	return httpConnection{connection, t, bufio.NewReader(connection)}
}

func (c httpConnection) sendPut(target string) httpConnection {
	c.t.Helper()
	_, err := fmt.Fprintf(c, "PUT /v1/kv/%s HTTP/1.1\r\nHost: localhost\r\nEpochkv-Unordered: true\r\nContent-Length: 4\r\n\r\nlate", target)
	check(c.t, err)
	return c
}

func (c httpConnection) expectStatus(description string, expectedStatus int) {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	check(c.t, err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || response.StatusCode != expectedStatus {
		c.t.Errorf("%s: status %d, body %q, error %v, expected %d", description, response.StatusCode, body, err, expectedStatus)
	}
}

func TestResumedGatewayStartsNoAbandonedWrite(t *testing.T) {
	c := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1})
	gateway := c.GetProcess("n1")
	if c.getOwner("key") == gateway.ID {
		gateway = c.GetProcess("n2")
	}
	connection, err := grpc.NewClient("passthrough:///"+gateway.HTTPAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	defer connection.Close()
	store := api.NewStoreClient(connection)
	lease, err := store.AcquireLease(c.ctx, &api.AcquireLeaseRequest{Key: "lease", Holder: "a", TtlMs: 600_000, Value: []byte("old")})
	check(t, err)
	// Without permits, only the checks of the deadline and the hang-up stop these writes.
	unordered := metadata.AppendToOutgoingContext(c.ctx, "epochkv-unordered", "true")
	pipeline, err := store.Pipeline(unordered)
	check(t, err)
	reused := dialHTTP(t, gateway.HTTPAddress)
	reused.sendPut("first").expectStatus("the write before the pause", http.StatusOK)

	check(t, c.Signal(gateway.ID, syscall.SIGSTOP))
	waitUntil(t, "the gateway has stopped", func() bool { return hasStopped(t, gateway.PID) })
	reused.sendPut("abandoned/reused?timeout=500ms")
	queued := dialHTTP(t, gateway.HTTPAddress).sendPut("abandoned/queued?timeout=500ms")
	unexpired := dialHTTP(t, gateway.HTTPAddress).sendPut("unexpired?timeout=2m")
	renewal := &api.RenewLeaseRequest{Key: "lease", Token: lease.Token, Value: []byte("late")}
	check(t, pipeline.Send(&api.PipelineRequest{TimeoutMs: 500, Requests: []*api.PipelineRequest_Call{{Renew: renewal}}}))
	ctx, cancel := context.WithTimeout(unordered, 500*time.Millisecond)
	defer cancel()
	for index := range 50 {
		check(t, dialHTTP(t, gateway.HTTPAddress).sendPut(fmt.Sprint("abandoned/closed/", index)).Close())
		go func() { _, _ = store.Put(ctx, &api.PutRequest{Key: fmt.Sprint("abandoned/grpc/", index)}) }() // It times out.
	}
	time.Sleep(1500 * time.Millisecond)
	check(t, c.Signal(gateway.ID, syscall.SIGCONT))

	reused.expectStatus("the expired write on an open connection", http.StatusServiceUnavailable)
	queued.expectStatus("the expired write in the listener's queue", http.StatusServiceUnavailable)
	unexpired.expectStatus("the write within its timeout", http.StatusOK)
	response, err := pipeline.Recv()
	check(t, err)
	if result := response.Results[0]; result.Error.GetReason() != api.Failure_UNAVAILABLE {
		t.Errorf("the expired renewal has the result %v, expected UNAVAILABLE", result)
	}
	c.expectValue("lease", "old")
	page, err := store.List(c.ctx, &api.ListRequest{Prefix: "abandoned/"})
	check(t, err)
	if len(page.Entries) > 0 {
		t.Errorf("%d abandoned writes have applied, the first to %q", len(page.Entries), page.Entries[0].Key)
	}
}

// hasStopped reports whether every thread of the process is stopped.
func hasStopped(t *testing.T, processID int) bool {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
	check(t, err)
	for _, thread := range threads {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/status", processID, thread.Name()))
		if err != nil || !strings.Contains(string(status), "State:\tT") {
			return false
		}
	}
	return true
}
