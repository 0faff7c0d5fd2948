package datagram

import (
	"bytes"
	"math"
	"testing"

	"github.com/epochkv/epochkv/internal/wire"
)

func newTestHeartbeatKey() *HeartbeatKey { return NewHeartbeatKey(make([]byte, HeartbeatKeyBytes)) }

func isHeartbeatAccepted(key *HeartbeatKey, packet []byte) (isValid bool) {
	if _, isHeartbeat := ParseHeartbeat(packet); isHeartbeat {
		_, isValid = key.Open(packet)
	}
	return isValid
}

var largestHeartbeat = &wire.Heartbeat{
	ClusterId: 1, From: math.MaxUint32, FromIncarnation: math.MaxUint64, ToIncarnation: math.MaxUint64,
	Sequence: math.MaxUint64, EchoedSequence: math.MaxUint64, NeedsEcho: true,
}

func TestEachHeartbeatIsAcceptedOnceInAnyOrder(t *testing.T) {
	sender, receiver := newTestHeartbeatKey(), newTestHeartbeatKey()
	first, second := sender.Seal(largestHeartbeat), sender.Seal(largestHeartbeat)
	for index, packet := range [][]byte{second, first, second, first} {
		if isAccepted := isHeartbeatAccepted(receiver, packet); isAccepted != (index < 2) {
			t.Errorf("packet %d has isAccepted %t, expected only the first two", index, isAccepted)
		}
	}
}

func FuzzOpenHeartbeat(f *testing.F) {
	valid := newTestHeartbeatKey().Seal(largestHeartbeat)
	f.Add((*HeartbeatKey)(nil).Seal(largestHeartbeat))
	for index := range valid {
		changed := bytes.Clone(valid)
		changed[index] ^= 1
		f.Add(changed)
		f.Add(valid[:index+1])
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		if isAccepted := isHeartbeatAccepted(newTestHeartbeatKey(), packet); isAccepted != bytes.Equal(packet, valid) {
			t.Errorf("the packet %x has isAccepted %t", packet, isAccepted)
		}
	})
}
