package gateway

import (
	"encoding/binary"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochkv/epochkv/internal/limiter"
)

func TestIncompleteCallsBeyondTheBoundKeepTheirConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxBytes = 8 << 20
		socket, peer := net.Pipe()
		defer peer.Close()
		connection := newCountedConn(socket, limiter.NewBuffers(maxBytes), "")
		defer connection.Close()
		connection.scanInput(make([]byte, prefaceBytes))
		admittedCount := 0
		for index := range uint32(2 * maxBytes / streamOverheadBytes) {
			connection.scanInput(newFrame(headersFrame, index, 0))
			if connection.adoptStream(false, nil).admitRequest() == nil {
				admittedCount++
			}
		}
		synctest.Wait()
		const expectedCount = maxBytes * 3 / 4 / (streamOverheadBytes + frameOverheadBytes)
		if err := socket.SetDeadline(time.Time{}); err != nil || admittedCount < expectedCount || admittedCount > expectedCount+10 {
			t.Errorf("%d calls are admitted, and the socket has the error %v, expected about %d and none", admittedCount, err, expectedCount)
		}
	})
}

func TestInterleavedResponsesAreNotStalledWhileTheirClientReads(t *testing.T) {
	for _, frameBytes := range []int{minProgressBytes, minProgressBytes - 1} {
		synctest.Test(t, func(t *testing.T) {
			const streamCount, responseBytes = 6, 1 << 20
			socket, peer := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, peer) }()
			buffers := limiter.NewBuffers(8 << 20)
			connection := newCountedConn(socket, buffers, "")
			defer connection.Close()
			connection.scanInput(make([]byte, prefaceBytes))
			for id := range uint32(streamCount) {
				connection.scanInput(newFrame(headersFrame, id, 0))
				_ = connection.adoptStream(false, nil).addBytes(responseBytes, false) // It cannot fail.
			}
			time.Sleep(limiter.StallTimeout)
			for id := range uint32(streamCount) {
				_, _ = connection.Write(newFrame(dataFrame, id, frameBytes)) // The peer reads everything.
			}
			if err := buffers.NewAccount("", func() {}).Resize(responseBytes); (err != nil) != (frameBytes >= minProgressBytes) {
				t.Errorf("after frames of %d bytes, another buffer has the error %v, expected one from %d bytes on", frameBytes, err, minProgressBytes)
			}
		})
	}
}

func newFrame(kind byte, streamID uint32, length int) []byte {
	header := append(binary.BigEndian.AppendUint32(nil, uint32(length)<<8|uint32(kind)), 0)
	return append(binary.BigEndian.AppendUint32(header, streamID), make([]byte, length)...)
}
