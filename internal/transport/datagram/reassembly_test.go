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
	for seed := range uint64(50) {
		node, random := deriveSession(nil, accept, minPacketBytes), rand.New(rand.NewPCG(seed, 0))
		client := &clientSession{session: deriveSession(nil, accept, minPacketBytes)}
		send := func(frames []byte) [][]byte {
			return slices.Collect(slices.Chunk(node.appendFrames(nil, kindResponses, 0, frames), minPacketBytes))
		}
		packets := send(frame.AppendPayload(nil, make([]byte, 5000)))
		lostIndex := random.IntN(len(packets))
		packets = slices.Delete(packets, lostIndex, lostIndex+1)
		var expected, received []byte
		for index := range 8 {
			expected = frame.AppendPayload(expected, bytes.Repeat([]byte{byte(index + 1)}, 1+random.IntN(maxResponseBytes>>random.IntN(5))))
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
