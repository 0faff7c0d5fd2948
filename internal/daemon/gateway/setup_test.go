package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/epochkvtest"
)

// endpoint reaches one gateway over both protocols. Its methods fail the test on an error.
type endpoint struct {
	t          *testing.T
	url        string
	connection *grpc.ClientConn
	store      api.StoreClient
}

func newEndpoint(t *testing.T, address string, options ...grpc.DialOption) endpoint {
	t.Helper()
	connection, err := grpc.NewClient("passthrough:///"+address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	check(t, err)
	t.Cleanup(func() { connection.Close() })
	return endpoint{t, "http://" + address, connection, api.NewStoreClient(connection)}
}

// startCluster returns a cluster that needs no permits, for the tests of other subjects.
func startCluster(t *testing.T) (*epochkvtest.Cluster, endpoint) {
	t.Helper()
	return startClusterWithOptions(t, epochkvtest.Options{AllowsUnorderedWrites: true})
}

func startDefaultCluster(t *testing.T) (*epochkvtest.Cluster, endpoint) {
	t.Helper()
	return startClusterWithOptions(t, epochkvtest.Options{})
}

func startClusterWithOptions(t *testing.T, options epochkvtest.Options) (*epochkvtest.Cluster, endpoint) {
	t.Helper()
	cluster := epochkvtest.StartWithOptions(t, options)
	return cluster, newEndpoint(t, cluster.GetHTTPAddress("n1"))
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type httpResult struct {
	header http.Header
	body   string
}

// open sends a request. headers holds names and values in turn.
func (e endpoint) open(method, path string, body io.Reader, headers ...string) *http.Response {
	e.t.Helper()
	request, err := http.NewRequestWithContext(e.t.Context(), method, e.url+path, body)
	check(e.t, err)
	for ; len(headers) > 0; headers = headers[2:] {
		if request.Header.Set(headers[0], headers[1]); headers[0] == "Host" {
			request.Host = headers[1]
		}
	}
	response, err := http.DefaultClient.Do(request)
	check(e.t, err)
	return response
}

// expect sends a request, and requires a response with expectedStatus whose body contains expectedText.
func (e endpoint) expect(expectedStatus int, expectedText, method, path, body string, headers ...string) httpResult {
	e.t.Helper()
	response := e.open(method, path, strings.NewReader(body), headers...)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus || !strings.Contains(string(content), expectedText) {
		e.t.Fatalf("%s %.80s %q: status %d, body %.300q, error %v, expected %d with %q",
			method, path, headers, response.StatusCode, content, err, expectedStatus, expectedText)
	}
	return httpResult{response.Header, string(content)}
}

// expectFailure requires a gRPC error with code and reason, and returns its detail.
func expectFailure(t *testing.T, err error, code codes.Code, reason api.Failure_Reason) *api.Failure {
	t.Helper()
	for _, detail := range status.Convert(err).Details() {
		if failure, isFailure := detail.(*api.Failure); isFailure && failure.Reason == reason && status.Code(err) == code {
			return failure
		}
	}
	t.Fatalf("error %v, expected %v with reason %v", err, code, reason)
	return nil
}
