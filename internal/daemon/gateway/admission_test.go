package gateway

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/api"
)

func dialStore(t *testing.T, g *Gateway) api.StoreClient {
	t.Helper()
	return dialWrappedStore(t, g, func(listener net.Listener) net.Listener { return listener })
}

func dialWrappedStore(t *testing.T, g *Gateway, wrap func(net.Listener) net.Listener) api.StoreClient {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := g.NewGRPCServer()
	t.Cleanup(server.Stop)
	go func() { _ = server.Serve(wrap(listener)) }()
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	return api.NewStoreClient(connection)
}

func callHTTP(g *Gateway, method, target string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	g.ServeHTTP(response, httptest.NewRequest(method, target, nil))
	return response
}

// The calls are invalid, so that an admitted one ends without a cluster.
func TestWatchesAndReadsDoNotDisplaceRenewals(t *testing.T) {
	g := New(Config{})
	store := dialStore(t, g)
	for _, test := range []struct {
		filledMethod   string
		expectedCode   codes.Code
		expectedStatus int
	}{{"Watch", codes.InvalidArgument, http.StatusBadRequest}, {"Get", codes.Aborted, http.StatusTooManyRequests}} {
		if err := g.pools.getPool(test.filledMethod).calls.Acquire("", maxCallCount); err != nil {
			t.Fatal(err)
		}
		_, err := store.RenewLease(t.Context(), &api.RenewLeaseRequest{IfVersion: new(uint64)})
		httpStatus := callHTTP(g, http.MethodPost, "/v1/lease/renew?unknown=1").Code
		if status.Code(err) != codes.InvalidArgument || httpStatus != http.StatusBadRequest {
			t.Errorf("renewal beside a full pool of %s: %v, HTTP status %d", test.filledMethod, err, httpStatus)
		}
		_, err = store.Put(t.Context(), &api.PutRequest{IfVersion: new(uint64)})
		httpStatus = callHTTP(g, http.MethodPost, "/v1/put?unknown=1").Code
		if status.Code(err) != test.expectedCode || httpStatus != test.expectedStatus {
			t.Errorf("put beside a full pool of %s: %v, HTTP status %d", test.filledMethod, err, httpStatus)
		}
	}
}
