package gateway

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/limiter"
)

// encodeDataFrame returns a DATA frame of stream 1.
func encodeDataFrame(payload []byte, padBytes byte) []byte {
	var flags byte
	if padBytes > 0 {
		flags, payload = paddedFlag, slices.Concat([]byte{padBytes}, payload, make([]byte, padBytes))
	}
	return append([]byte{2: byte(len(payload)), 3: dataFrame, 4: flags, frameHeaderBytes - 1: 1}, payload...)
}

// bufferedConn reads from input.
type bufferedConn struct {
	net.Conn
	input bytes.Buffer
}

func (c *bufferedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

func checkArrivalTimes(t *testing.T, payloadBytes, readBytes int, padBytes byte) {
	var socket bufferedConn
	connection := newCountedConn(&socket, limiter.NewBuffers(0), "")
	receiveInput := func(data []byte) {
		socket.input.Write(data)
		if _, err := io.ReadFull(connection, make([]byte, len(data))); err != nil {
			t.Fatal(err)
		}
	}
	receiveInput(make([]byte, prefaceBytes))
	receiveInput([]byte{3: headersFrame, frameHeaderBytes - 1: 1})
	stream := connection.adoptStream(false, func() {})
	stream.recordMessageArrivals(pacedconn.FindInput(nil))
	ping := []byte{2: 8, 3: 6, frameHeaderBytes + 8 - 1: 0}
	const messageCount = 4
	message, startedAt := []byte{0, 0, 0, 0, 3, 'a', 'b', 'c'}, time.Now()
	for payload := range slices.Chunk(bytes.Repeat(message, messageCount), payloadBytes) {
		for data := range slices.Chunk(slices.Concat(encodeDataFrame(payload, padBytes), ping), readBytes) {
			receiveInput(data)
		}
		time.Sleep(time.Second)
	}
	for index := range messageCount {
		expected := startedAt.Add(time.Duration(index*len(message)/payloadBytes) * time.Second)
		if actual, err := stream.takeArrival(); err != nil || !actual.Equal(expected) {
			t.Fatalf("payloadBytes %d, readBytes %d, padBytes %d: message %d has time %v and error %v, expected %v",
				payloadBytes, readBytes, padBytes, index, actual, err, expected)
		}
	}
	if _, err := stream.takeArrival(); !errors.Is(err, errCallerGone) {
		t.Fatalf("takeArrival returned %v after the last message, expected %v", err, errCallerGone)
	}
}

func TestMessageHasTheArrivalTimeOfItsFirstByteInAnyFraming(t *testing.T) {
	for payloadBytes := 1; payloadBytes <= 32; payloadBytes++ {
		for _, readBytes := range []int{1, 7, 100} {
			for _, padBytes := range []byte{0, 6} {
				synctest.Test(t, func(t *testing.T) { checkArrivalTimes(t, payloadBytes, readBytes, padBytes) })
			}
		}
	}
}
