package gateway

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/limiter"
)

// bufferedConn reads from input, and writes to output.
type bufferedConn struct {
	net.Conn
	input, output bytes.Buffer
}

func (c *bufferedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (c *bufferedConn) Write(data []byte) (int, error)  { return c.output.Write(data) }

func encodeFrame(kind, flags byte) []byte {
	return []byte{2: pingPayloadBytes, 3: kind, 4: flags, frameHeaderBytes + pingPayloadBytes - 1: 0}
}

func TestPeerProbeNeedsTheAnswerToANewPingBetweenFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ping, answer, headers := encodeFrame(pingFrame, 0), encodeFrame(pingFrame, ackFlag), encodeFrame(headersFrame, 0)
		socket := &bufferedConn{}
		connection := newCountedConn(socket, limiter.NewBuffers(0), pacedconn.NewQueue(nil), "")
		probePeer := connection.newPeerProbe()
		for _, step := range []struct {
			name                         string
			sent, received, expectedPing []byte
			expected                     bool
		}{
			{name: "an unanswered ping of gRPC", sent: ping, received: make([]byte, prefaceBytes)},
			{name: "its answer, and half a header", sent: headers[:4], received: answer},
			{name: "half a payload", sent: headers[4:12]},
			{name: "an open header block", sent: headers[12:]},
			{name: "the block's end", sent: encodeFrame(continuationFrame, endHeadersFlag), expectedPing: ping},
			{name: "the peer's own ping", sent: answer, received: ping},
			{name: "the answer", received: answer, expected: true},
		} {
			socket.input.Write(step.received)
			_, readErr := io.ReadFull(connection, make([]byte, len(step.received)))
			if _, writeErr := connection.Write(step.sent); readErr != nil || writeErr != nil {
				t.Fatal(readErr, writeErr)
			}
			socket.output.Reset()
			actual := probePeer()
			if synctest.Wait(); actual != step.expected || !bytes.Equal(socket.output.Bytes(), step.expectedPing) {
				t.Fatalf("after %s: result %t and output %x, expected %t and %x", step.name, actual, socket.output.Bytes(), step.expected, step.expectedPing)
			}
		}
	})
}

func TestPeerProbeSendsItsPingIfEveryWriteEndsInsideAFrame(t *testing.T) {
	headerBlock := slices.Concat(encodeFrame(headersFrame, 0), encodeFrame(continuationFrame, endHeadersFlag))
	laterFrames := slices.Concat(encodeFrame(dataFrame, 0), encodeFrame(dataFrame, 0)[:12])
	expected := slices.Concat(headerBlock, encodeFrame(pingFrame, 0), laterFrames)
	for offset := 1; offset < len(headerBlock); offset++ {
		socket := &bufferedConn{}
		connection := newCountedConn(socket, limiter.NewBuffers(0), pacedconn.NewQueue(nil), "")
		probePeer := connection.newPeerProbe()
		for _, data := range [][]byte{headerBlock[:offset], slices.Concat(headerBlock[offset:], laterFrames)} {
			if count, err := connection.Write(data); count != len(data) || err != nil {
				t.Fatalf("offset %d: Write returned %d and %v, expected %d and nil", offset, count, err, len(data))
			}
			if probePeer() {
				t.Fatalf("offset %d: the probe succeeded before the answer", offset)
			}
		}
		socket.input.Write(slices.Concat(make([]byte, prefaceBytes), encodeFrame(pingFrame, ackFlag)))
		if _, err := io.ReadAll(connection); err != nil {
			t.Fatal(err)
		}
		if isAnswered := probePeer(); !isAnswered || !bytes.Equal(socket.output.Bytes(), expected) {
			t.Fatalf("offset %d: result %t and output %x, expected true and %x", offset, isAnswered, socket.output.Bytes(), expected)
		}
	}
}
