package gateway_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/daemon/backend"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/security"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// connectObserved returns a connection to address that passes each request to observe.
func connectObserved(address string, observe func(*api.Request)) net.Conn {
	node, err := net.Dial("tcp", address)
	if err != nil {
		return nil
	}
	local, remote := net.Pipe()
	go func() { _, _ = io.Copy(remote, node) }()
	go func() {
		defer node.Close()
		reader := frame.NewReader(io.TeeReader(remote, node), api.MaxClientFrameBytes)
		for _, err := reader.ReadFrame(); err == nil; { // The first frame is the Hello.
			var payload []byte
			request := &api.Request{}
			if payload, err = reader.ReadFrame(); err == nil && request.UnmarshalVT(payload) == nil {
				observe(request)
			}
		}
	}()
	return local
}

func TestCallsOnAPrefixOrALeaseCountTowardTheirTenant(t *testing.T) {
	cluster, caller := epochkvtest.Start(t), security.NewCaller(security.Identity{Name: "tenant", Role: security.RoleAdmin})
	var hasScope sync.Map
	store, err := client.New(client.Config{Endpoints: cluster.ListEndpoints(), TCPOnly: true, ConnectLocally: func(address string) net.Conn {
		return connectObserved(address, func(request *api.Request) { hasScope.Store(request.Operation, request.Scope == caller.GetScope(0)) })
	}})
	check(t, err)
	t.Cleanup(func() { store.Close() })
	server := httptest.NewServer(gateway.New(gateway.Config{
		Backend: backend.NewFromClients(store, store), AllowsUnorderedWrites: true,
		Authenticate: func(*tls.ConnectionState) (host.Caller, error) { return caller, nil },
	}))
	t.Cleanup(server.Close)
	e := endpoint{t: t, url: server.URL}
	e.expect(200, "", "PUT", "/v1/kv/a/plain", "value")
	e.expect(200, "", "POST", "/v1/lease/acquire", `{"key": "a/lease", "holder": "w1", "ttl_ms": 600000}`)
	e.expect(200, "", "GET", "/v1/lease/get?key=a/lease", "")
	e.expect(200, "", "GET", "/v1/lease/history?key=a/lease", "")
	e.expect(200, "", "GET", "/v1/permit?prefix=true&key=a/", "")
	e.expect(200, `"removed_count":1`, "POST", "/v1/delete-prefix", `{"prefix": "a/"}`)
	e.expect(200, `"removed_count":1`, "POST", "/v1/lease/revoke-holder", `{"prefix": "a/", "holder": "w1"}`)
	e.expect(404, "", "GET", "/v1/kv/a/plain", "")
	for _, operation := range []api.Operation{
		api.Operation_OPERATION_GET, api.Operation_OPERATION_LEASE_HISTORY, api.Operation_OPERATION_MARK_PREFIX,
		api.Operation_OPERATION_LIST, api.Operation_OPERATION_DELETE, api.Operation_OPERATION_LEASE_REVOKE,
	} {
		if actual, _ := hasScope.Load(operation); actual != true {
			t.Errorf("%v has hasScope %v, expected true", operation, actual)
		}
	}
}
