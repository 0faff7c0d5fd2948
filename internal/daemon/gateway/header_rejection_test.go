package gateway_test

import (
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/internal/daemon/gateway"
	"github.com/epochkv/epochkv/internal/limiter"
)

func TestFullBuffersRejectOnlyLargeHeaders(t *testing.T) {
	buffers := limiter.NewBuffers(testBufferBytes)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server := &http.Server{Handler: http.NotFoundHandler()}
	go func() { _ = gateway.ServeCounted(server, listener, buffers) }()
	defer server.Close()
	e := endpoint{t: t, url: "http://" + listener.Addr().String()}
	var headers []string
	for index := range 3000 {
		headers = append(headers, "x"+strconv.Itoa(index), "")
	}
	e.expect(404, "", "GET", "/", "", headers...)
	other := buffers.NewAccount("", func() {})
	other.ForceResize(testBufferBytes - 1<<20)
	e.expect(429, "--max-buffered-bytes", "GET", "/", "", headers...)
	other.MarkProgress()
	e.expect(404, "", "POST", "/", strings.Repeat("\n", 8000), headers[:60]...)
}
