package gateway_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// startLingeringProxy returns the address of a proxy for one caller. Like haproxy without `option abortonclose`,
// it keeps its connection to upstream open until a write to that caller fails.
func startLingeringProxy(t *testing.T, upstream string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	node, err := net.Dial("tcp", upstream)
	check(t, err)
	t.Cleanup(func() { _ = errors.Join(listener.Close(), node.Close()) })
	go func() {
		if caller, err := listener.Accept(); err == nil {
			go func() { _, _ = io.Copy(node, caller) }()
			_, _ = io.Copy(caller, node)
			_ = errors.Join(caller.Close(), node.Close())
		}
	}()
	return listener.Addr().String()
}

// abandonLock waits for the lock "k" through a lingering proxy, and then closes its connection.
func abandonLock(t *testing.T, upstream string) {
	caller, err := net.Dial("tcp", startLingeringProxy(t, upstream))
	check(t, err)
	const body = `{"key": "k", "holder": "next"}`
	_, err = fmt.Fprintf(caller, "POST /v1/lock HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	check(t, err)
	time.Sleep(500 * time.Millisecond)
	check(t, caller.Close())
}

func TestAbandonedWaitersBehindHaproxyPassTheLockOnAfterAnExpiry(t *testing.T) {
	const waiterCount = 4
	cluster, e := startDefaultCluster(t)
	lease, err := cluster.Client.Lock(t.Context(), "k", client.LeaseOptions{TTL: time.Hour})
	check(t, err)
	for range waiterCount {
		abandonLock(t, cluster.GetHTTPAddress("n1"))
	}
	check(t, lease.Release(t.Context()))
	e.expect(200, `"holder":"live"`, "POST", "/v1/lock?timeout=1m", `{"key": "k", "holder": "live"}`)
	history, err := cluster.Client.GetLeaseHistory(t.Context(), "k")
	check(t, err)
	counts := map[client.LeaseState]int{}
	for _, info := range history.Leases {
		counts[info.State]++
	}
	// On a busy machine, the proxy can miss the time of a test.
	if counts[client.LeaseHeld] != 1 || counts[client.LeaseExpired] >= waiterCount {
		t.Errorf("the history has the states %v, expected one held lease and fewer than %d expiries", counts, waiterCount)
	}
}

func TestWaiterThatGivesUpBehindHaproxyLeavesTheQueue(t *testing.T) {
	issue := xfail.Mark(t)
	cluster, _ := startCluster(t)
	lease, err := cluster.Client.Lock(t.Context(), "k", client.LeaseOptions{TTL: time.Hour})
	check(t, err)
	abandonLock(t, cluster.GetHTTPAddress("n1"))
	time.Sleep(500 * time.Millisecond)
	check(t, lease.Release(t.Context()))
	// On a busy machine, the node may not have read the request yet.
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if record, err := cluster.Client.Get(t.Context(), "k"); !errors.Is(err, client.ErrNotFound) {
			check(t, err)
			issue.Errorf("%q holds the lock after it has closed its connection, expected a free key", record.Holder)
			return
		}
	}
}

func TestGrantAfterAConnectionTestIsChunked(t *testing.T) {
	cluster, e := startDefaultCluster(t)
	e.expect(200, `"token"`, "POST", "/v1/lease/acquire", `{"key": "k", "holder": "first", "ttl_ms": 2000}`)
	url := "http://" + cluster.GetHTTPAddress("n1") + "/v1/lock"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(`{"key": "k", "holder": "next"}`))
	check(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.ContentLength < 0 && len(response.TransferEncoding) == 0 {
		t.Errorf("status %d with the encoding %q, expected 200 with a body whose truncation shows", response.StatusCode, response.TransferEncoding)
	}
}
