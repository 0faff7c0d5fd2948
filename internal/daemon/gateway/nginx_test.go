package gateway_test

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
)

var usesDefaultTimeouts = flag.Bool("default-timeouts", false, "test nginx with its default timeouts, in 2 minutes")

const nginxConfig = `daemon off; master_process off; pid nginx.pid; events {}
http {
	access_log off;
	client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
	%s
	server { listen %s; location / { proxy_pass %s; } }
	server { listen %s http2; location / { grpc_pass %s; } }
}`

// startNginx returns an endpoint that reaches upstream through nginx.
func startNginx(t *testing.T, upstream endpoint, directives string) endpoint {
	t.Helper()
	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	if command.Err != nil {
		t.Skip(command.Err)
	}
	command.Stderr = t.Output()
	var listeners [2]net.Listener
	var addresses [2]string
	for index := range addresses {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		addresses[index], listeners[index] = listener.Addr().String(), listener
	}
	grpcAddress := strings.TrimPrefix(upstream.connection.Target(), "passthrough:///")
	config := fmt.Appendf(nil, nginxConfig, directives, addresses[0], upstream.url, addresses[1], grpcAddress)
	check(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), config, 0o600))
	check(t, errors.Join(listeners[0].Close(), listeners[1].Close(), command.Start()))
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	proxied := newEndpoint(t, addresses[1])
	proxied.url = "http://" + addresses[0]
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := proxied.store.Put(ctx, &api.PutRequest{Key: "ready"}, grpc.WaitForReady(true))
	check(t, err)
	return proxied
}

func readJSONLine[Message proto.Message](t *testing.T, reader *bufio.Reader, message Message) Message {
	t.Helper()
	line, err := reader.ReadBytes('\n')
	check(t, err)
	check(t, protojson.Unmarshal(line, message))
	return message
}

func TestWaitingCallsSurviveNginx(t *testing.T) {
	cluster, ctx := epochkvtest.Start(t), t.Context()
	interval, silence, directives := 200*time.Millisecond, 4*time.Second, "proxy_read_timeout 3s; grpc_read_timeout 3s;"
	if *usesDefaultTimeouts {
		interval, silence, directives = 0, 70*time.Second, ""
	}
	e := startNginx(t, startGateway(t, cluster.Client, gateway.Config{HeartbeatInterval: interval}), directives)
	openLines := func(path, body string) *bufio.Reader {
		response := e.open("POST", path, strings.NewReader(body))
		t.Cleanup(func() { response.Body.Close() })
		return bufio.NewReader(response.Body)
	}
	httpLease, err := cluster.Client.Lock(ctx, "http", client.LeaseOptions{})
	check(t, err)
	grpcLease, err := cluster.Client.Lock(ctx, "grpc", client.LeaseOptions{})
	check(t, err)

	grpcLockErr := make(chan error, 1)
	go func() {
		_, err := e.store.Lock(ctx, &api.LockRequest{Key: "grpc", Holder: "next"})
		grpcLockErr <- err
	}()
	grpcObserver, err := e.store.ObserveLeader(ctx, &api.GetRequest{Key: "grpc"})
	check(t, err)
	_, err = grpcObserver.Recv()
	check(t, err)
	observer := openLines("/v1/election/observe", `{"key": "http"}`)
	readJSONLine(t, observer, &api.Entry{})
	watch := openLines("/v1/watch", `{"key": "http", "skip_renewals": true}`)
	readJSONLine(t, watch, &api.WatchResponse{})
	lock := openLines("/v1/lock", `{"key": "http", "holder": "next"}`)

	time.Sleep(silence)
	check(t, httpLease.Release(ctx))
	check(t, grpcLease.Release(ctx))
	check(t, <-grpcLockErr)
	leader, err := grpcObserver.Recv()
	check(t, err)
	for _, entry := range []*api.Entry{leader, readJSONLine(t, lock, &api.Entry{}), readJSONLine(t, observer, &api.Entry{})} {
		if entry.Holder != "next" {
			t.Errorf("entry %v, expected the holder next", entry)
		}
	}
	for hasEvents := false; !hasEvents; {
		hasEvents = len(readJSONLine(t, watch, &api.WatchResponse{}).Events) > 0
	}
}

func TestLockFailureAfterHeartbeatIsNoCompleteResponse(t *testing.T) {
	cluster := epochkvtest.Start(t)
	_, err := cluster.Client.Lock(t.Context(), "lock", client.LeaseOptions{})
	check(t, err)
	direct := startGateway(t, cluster.Client, gateway.Config{HeartbeatInterval: 20 * time.Millisecond})
	const path, body = "/v1/lock?timeout=1s", `{"key": "lock", "holder": "a"}`
	unproxied := direct.open("POST", path, strings.NewReader(body))
	defer unproxied.Body.Close()
	if unproxied.StatusCode < 500 {
		t.Errorf("status %d without a proxy, expected a failure", unproxied.StatusCode)
	}
	response := startNginx(t, direct, "").open("POST", path, strings.NewReader(body))
	defer response.Body.Close()
	if content, err := io.ReadAll(response.Body); err == nil {
		t.Fatalf("status %d with the complete body %q, expected a read error", response.StatusCode, content)
	}
}
