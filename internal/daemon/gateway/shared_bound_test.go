package gateway_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// partialRequest is a connection that has sent all but the last byte of a request.
type partialRequest struct {
	net.Conn
	lastByte []byte
	// wasBuffered reads the response, and reports whether the node had kept the whole request.
	wasBuffered func(net.Conn) bool
}

func wasFrameBuffered(connection net.Conn) bool {
	response, err := transport.ReadResponse(frame.NewReader(connection, api.MaxClientFrameBytes))
	return err == nil && response.Status != api.Status_STATUS_OVERLOADED
}

func wasBodyBuffered(connection net.Conn) bool {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusBadRequest
}

func TestPartialRequestsOfAllInterfacesShareOneBound(t *testing.T) {
	// Each request takes 8 MiB of the default 256 MiB. Those of one interface alone would fit.
	const countPerInterface, maxBufferedCount = 20, 32
	cluster, e := startCluster(t)
	frames := frame.AppendMessage(nil, &api.Hello{ProtocolVersion: api.ProtocolVersion})
	frames = frame.AppendMessage(frames, &api.Request{CallId: 1, Value: make([]byte, 5_000_000)})
	body := bytes.Repeat([]byte("x"), 8<<20)
	post := fmt.Appendf(nil, "POST /v1/put HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	var requests []partialRequest
	startRequest := func(address string, data []byte, wasBuffered func(net.Conn) bool) {
		connection, err := net.Dial("tcp", address)
		check(t, err)
		t.Cleanup(func() { connection.Close() })
		check(t, connection.SetDeadline(time.Now().Add(2*time.Minute)))
		check(t, connection.(*net.TCPConn).SetWriteBuffer(256<<10)) // Write then waits for the node.
		_, err = connection.Write(data[:len(data)-1])
		if err == nil { // Otherwise the node has closed the connection as stalled.
			requests = append(requests, partialRequest{connection, data[len(data)-1:], wasBuffered})
		}
	}
	for range countPerInterface {
		startRequest(cluster.ListEndpoints()[0], frames, wasFrameBuffered)
		startRequest(cluster.GetHTTPAddress("n1"), post, wasBodyBuffered)
	}
	e.expect(200, "token", "POST", "/v1/lease/acquire", `{"key": "lease", "holder": "w1"}`)
	bufferedCount := 0
	for _, request := range requests {
		_, err := request.Write(request.lastByte)
		if err == nil && request.wasBuffered(request.Conn) {
			bufferedCount++
		}
	}
	if bufferedCount == 0 || bufferedCount > maxBufferedCount {
		t.Fatalf("the node buffered %d requests of 8 MiB, expected 1 to %d", bufferedCount, maxBufferedCount)
	}
}
