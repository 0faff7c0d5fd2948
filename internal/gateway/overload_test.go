package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestBufferedBytesAreBounded(t *testing.T) {
	g := New(Config{})
	server := httptest.NewServer(g)
	defer server.Close()
	const malformedBody = "12345"
	expectStatus := func(expected int) {
		t.Helper()
		response, err := http.Post(server.URL+"/v1/put", "", strings.NewReader(malformedBody))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if response.StatusCode != expected {
			t.Fatalf("status %d with %d buffered bytes, expected %d", response.StatusCode, g.bufferedBytes.Load(), expected)
		}
	}
	g.bufferedBytes.Store(int64(maxBufferedBytes - len(malformedBody) + 1))
	expectStatus(http.StatusTooManyRequests)
	g.release(1)
	expectStatus(http.StatusBadRequest)
	expectStatus(http.StatusBadRequest)
}
