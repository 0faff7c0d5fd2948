package datagram

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/internal/transport/frame"
)

func TestResponsesSurviveReorderingAndTheLossOfOthers(t *testing.T) {
	accept := make([]byte, acceptClearBytes)
	for seed := range uint64(2000) {
		node, random := deriveSession(nil, accept, minPacketBytes), rand.New(rand.NewPCG(seed, 0))
		client := &clientSession{session: deriveSession(nil, accept, minPacketBytes)}
		send := func(frames []byte) [][]byte {
			if seed%2 == 1 {
				return slices.Collect(slices.Chunk(node.appendSplitFrames(nil, frames), minPacketBytes))
			}
			return slices.Collect(slices.Chunk(node.appendFrames(nil, kindResponses, 0, frames), minPacketBytes))
		}
		packets := send(frame.AppendPayload(nil, make([]byte, 5000)))
		lostIndex := random.IntN(len(packets))
		packets = slices.Delete(packets, lostIndex, lostIndex+1)
		var expected, received []byte
		for index := range 8 {
			expected = frame.AppendPayload(expected, bytes.Repeat([]byte{byte(index + 1)}, 1+random.IntN(maxResponseBytes>>random.IntN(8))))
		}
		packets = append(packets, send(expected)...)
		random.Shuffle(len(packets), func(a, b int) { packets[a], packets[b] = packets[b], packets[a] })
		for _, packet := range packets {
			frames, _ := client.openResponses(packet)
			received = append(received, frames...)
		}
		sorted := slices.SortedFunc(frame.Split(received), func(a, b []byte) int { return bytes.Compare(a[frame.HeaderBytes:], b[frame.HeaderBytes:]) })
		if !bytes.Equal(slices.Concat(sorted...), expected) {
			t.Errorf("seed %d: %d responses with %d bytes, expected the 8 that were sent whole, with %d", seed, len(sorted), len(received), len(expected))
		}
		for range maxFragmentDistance + 1 {
			client.openResponses(send(frame.AppendPayload(nil, []byte("small")))[0])
		}
		if count := len(client.reassembly); count > 0 {
			t.Errorf("seed %d: %d fragments of the lost response remain", seed, count)
		}
	}
}

func TestSplitFramesFillEachPacketAndALossCostsOnlyThoseThatItTouches(t *testing.T) {
	const frameCount, capacity = 9, minPacketBytes - overheadBytes
	accept := make([]byte, acceptClearBytes)
	for frameBytes := 300; frameBytes < 700; frameBytes++ { // Some of these sizes split a frame's header.
		node, client := deriveSession(nil, accept, minPacketBytes), &clientSession{session: deriveSession(nil, accept, minPacketBytes)}
		var sent, expected, received []byte
		for index := range frameCount {
			start := len(sent)
			sent = frame.AppendPayload(sent, bytes.Repeat([]byte{byte(index)}, frameBytes-frame.HeaderBytes))
			if len(sent) <= capacity || start >= 2*capacity {
				expected = append(expected, sent[start:]...)
			}
		}
		packets := slices.Collect(slices.Chunk(node.appendSplitFrames(nil, sent), minPacketBytes))
		if expectedCount := (len(sent) + capacity - 1) / capacity; len(packets) != expectedCount {
			t.Fatalf("frames of %d bytes: %d packets, expected %d", frameBytes, len(packets), expectedCount)
		}
		for _, packet := range slices.Delete(packets, 1, 2) {
			frames, _ := client.openResponses(packet)
			received = append(received, frames...)
		}
		if !bytes.Equal(received, expected) {
			t.Fatalf("frames of %d bytes: received %d bytes, expected the %d outside the lost packet", frameBytes, len(received), len(expected))
		}
	}
}
