package gateway_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/epochkv/epochkv/api"
)

func TestKeyPathFollowsHTTPConditions(t *testing.T) {
	_, e := startCluster(t)
	const path = "/v1/kv/key"
	e.expect(404, "NOT_FOUND", "GET", path, "")
	first := e.expect(200, `"version":"`, "PUT", path, "one", "If-None-Match", "*").header.Get("ETag")
	e.expect(412, `"version":`+first, "PUT", path, "two", "If-None-Match", "*")
	if tag := e.expect(200, "one", "GET", path, "").header.Get("ETag"); tag != first {
		t.Fatalf("GET has ETag %s, expected %s", tag, first)
	}
	e.expect(304, "", "GET", path, "", "If-None-Match", first)
	second := e.expect(200, "", "PUT", path, "two", "If-Match", first).header.Get("ETag")
	for method, body := range map[string]string{"PUT": "three", "DELETE": ""} {
		e.expect(412, "CONDITION_FAILED", method, path, body, "If-Match", first)
		e.expect(412, "CONDITION_FAILED", method, path, body, "If-Match", `"0"`)
		for _, unsupported := range []string{"", "*", `W/"1"`, first + ", " + second} {
			e.expect(400, "If-Match", method, path, body, "If-Match", unsupported)
		}
		e.expect(400, "If-None-Match", method, path, body, "If-None-Match", first)
	}
	e.expect(200, "two", "GET", path, "")
	e.expect(200, "", "DELETE", path, "", "If-Match", second)
	e.expect(404, "", "DELETE", path, "")
}

func TestIdempotencyKeyReturnsFirstOutcomeOnAnotherNode(t *testing.T) {
	cluster, e := startCluster(t)
	other := newEndpoint(t, cluster.GetHTTPAddress("n2"))
	tag := e.expect(200, "", "PUT", "/v1/kv/key", "first", "Idempotency-Key", "a").header.Get("ETag")
	e.expect(200, "", "PUT", "/v1/kv/key", "later")
	other.expect(200, `"version":`+tag, "PUT", "/v1/kv/key", "first", "Idempotency-Key", "a")
	e.expect(200, "later", "GET", "/v1/kv/key", "")

	const acquire = `{"key": "lease", "holder": "w1"}`
	e.expect(200, `"token"`, "POST", "/v1/lease/acquire", acquire, "Idempotency-Key", "b")
	other.expect(200, `"token"`, "POST", "/v1/lease/acquire", acquire, "Idempotency-Key", "b")
	other.expect(409, `"holder":"w1"`, "POST", "/v1/lease/acquire", acquire)
	e.expect(400, "idempotency_key", "POST", "/v1/batch/renew", "{}", "Idempotency-Key", "c")
}

func TestBadHTTPRequestsNameTheirFault(t *testing.T) {
	_, e := startCluster(t)
	e.expect(400, "is empty", "GET", "/v1/kv/", "")
	e.expect(413, "4097 bytes", "GET", "/v1/kv/"+strings.Repeat("k", api.MaxKeyBytes+1), "")
	e.expect(405, "PUT", "POST", "/v1/kv/key", "")
	e.expect(405, "POST", "GET", "/v1/put?key=a", "")
	e.expect(400, "/v1/lease/acquire", "POST", "/v1/acquire", "")
	e.expect(400, "kee", "POST", "/v1/get", `{"kee": "a"}`)
	e.expect(400, "base64", "POST", "/v1/put", `{"key": "a", "value": "not base64!"}`)
	e.expect(400, "key_bytes", "POST", "/v1/get", `{"key": "a", "key_bytes": "YQ=="}`)
	e.expect(400, "if_version is 0", "POST", "/v1/put", `{"key": "a", "if_version": 0}`)
	e.expect(400, "If-Match", "POST", "/v1/put", `{"key": "a"}`, "If-Match", `"1"`)
	e.expect(400, "more than once", "GET", "/v1/kv/a?key=b", "")
	e.expect(400, "tokn", "PUT", "/v1/kv/a?tokn=1", "")
	e.expect(400, "limit", "GET", "/v1/list?limit=-1", "")
	e.expect(400, "page_token", "GET", "/v1/list?page_token=x", "")
	e.expect(400, "cursor", "GET", "/v1/watch?key=a&cursor=x", "")
	e.expect(400, "timeout", "GET", "/v1/kv/a?timeout=soon", "")
	e.expect(400, "{tag}", "POST", "/v1/txn", `{"operations": [{"get": {"key": "a"}}, {"get": {"key": "b"}}]}`)
	e.expect(400, "operation 0", "POST", "/v1/txn", `{"operations": [{}]}`)
	e.expect(413, "257 requests", "POST", "/v1/batch/get", `{"requests": [`+strings.Repeat("{},", 256)+`{}]}`)
	e.expect(404, "", "GET", "/v1/kv/a", "")
}

func TestOversizedBodyIsRejectedBeforeItIsSent(t *testing.T) {
	cluster, e := startCluster(t)
	e.expect(200, "", "PUT", "/v1/kv/key", strings.Repeat("v", api.MaxValueBytes))
	for _, target := range []string{"PUT /v1/kv/key", "POST /v1/put"} {
		connection, err := net.Dial("tcp", cluster.GetHTTPAddress("n1"))
		check(t, err)
		defer connection.Close()
		_, err = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9000000\r\n\r\n", target)
		check(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		check(t, err)
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != 413 || !strings.Contains(string(body), "9000000 bytes") {
			t.Errorf("%s: status %d, body %q, expected 413 with the size", target, response.StatusCode, body)
		}
	}
	chunked := e.open("PUT", "/v1/kv/key", io.MultiReader(strings.NewReader(strings.Repeat("v", api.MaxValueBytes+1))))
	defer chunked.Body.Close()
	if chunked.StatusCode != 413 {
		t.Errorf("chunked body: status %d, expected 413", chunked.StatusCode)
	}
}

func TestWebPagesCannotReachNode(t *testing.T) {
	_, e := startCluster(t)
	e.expect(403, "cross-origin", "POST", "/v1/put", `{"key": "a"}`, "Sec-Fetch-Site", "cross-site")
	e.expect(403, "cross-origin", "GET", "/v1/kv/a", "", "Sec-Fetch-Site", "cross-site")
	e.expect(403, "--http-hosts", "PUT", "/v1/kv/a", "", "Host", "page.example")
	e.expect(404, "", "GET", "/v1/kv/a", "")
	e.expect(200, "ok", "GET", "/healthz", "")
	e.expect(200, "ok", "GET", "/readyz", "")
}

func TestHTTPWatchStreamsLinesUntilShutdown(t *testing.T) {
	cluster, e := startCluster(t)
	response := e.open("GET", "/v1/watch?key=jobs/&prefix=true", nil)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	readLine := func() *api.WatchResponse {
		t.Helper()
		lines.Scan()
		message := &api.WatchResponse{}
		check(t, protojson.Unmarshal(lines.Bytes(), message))
		return message
	}
	if first := readLine(); first.Cursor == "" || len(first.Events) != 0 {
		t.Fatalf("first line %v, expected only a cursor", first)
	}
	e.expect(200, "", "PUT", "/v1/kv/jobs/1", "value")
	if events := readLine().Events; len(events) != 1 || events[0].Entry.Key != "jobs/1" || events[0].Type != api.EventType_EVENT_TYPE_PUT {
		t.Fatalf("events %v, expected the put of jobs/1", events)
	}
	cluster.KillNode("n1")
	if lines.Scan(); strings.HasPrefix(lines.Text(), `{"cursor"`) { // It is sent only if it has advanced.
		lines.Scan()
	}
	if !strings.HasPrefix(lines.Text(), `{"error":{"reason":"UNAVAILABLE"`) {
		t.Fatalf("last line %q, expected an error", lines.Text())
	}
}
