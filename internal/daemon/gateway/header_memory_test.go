package gateway_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestHTTPHeadersAreCounted(t *testing.T) {
	// Each request takes over 1 MiB once it is parsed, and the default bound admits 192 MiB.
	const requestCount = 250
	var headers strings.Builder
	headers.WriteString("GET /healthz HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n")
	for index := 0; headers.Len() < 63<<10; index++ {
		fmt.Fprintf(&headers, "x%x:\r\n", index)
	}
	for name, parts := range map[string][2]string{"partial headers": {"", "\r\nx"}, "missing body": {"\r\n", "x"}} {
		t.Run(name, func(t *testing.T) {
			cluster, e := startCluster(t)
			var connections []net.Conn
			for range requestCount {
				connection, err := net.Dial("tcp", cluster.GetHTTPAddress("n1"))
				check(t, err)
				defer connection.Close()
				connections = append(connections, connection)
				_, err = io.WriteString(connection, headers.String()+parts[0])
				check(t, err)
			}
			for deadline := time.Now().Add(8 * time.Second); e.getBufferedBytes() < 64<<20; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("%d partial requests count as %.0f bytes, expected at least 64 MiB", requestCount, e.getBufferedBytes())
				}
			}
			e.expect(200, "token", "POST", "/v1/lease/acquire", `{"key": "lease", "holder": "w1"}`)
			for _, connection := range connections {
				_, _ = io.WriteString(connection, parts[1]) // The node may have closed the connection.
				if response, err := http.ReadResponse(bufio.NewReader(connection), nil); err == nil {
					response.Body.Close()
				}
			}
			for deadline := time.Now().Add(20 * time.Second); e.getBufferedBytes() > 0; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("ended requests count as %.0f bytes, expected 0", e.getBufferedBytes())
				}
			}
		})
	}
}

func (e endpoint) getBufferedBytes() (byteCount float64) {
	const prefix = "\nepochkv_buffered_bytes "
	_, rest, _ := strings.Cut(e.expect(200, prefix, "GET", "/metrics", "").body, prefix)
	_, err := fmt.Sscan(rest, &byteCount)
	check(e.t, err)
	return byteCount
}
