package datagram

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"
)

// expectedIV was computed from the formula in docs/internals/protocol.md with Python's hmac.
func TestKeyDerivationMatchesTheProtocol(t *testing.T) {
	const expectedIV = "ca2b8e530ad786ffa75cd674"
	accept := slices.Concat(make([]byte, headerBytes), bytes.Repeat([]byte{2}, joinNonceBytes), bytes.Repeat([]byte{3}, joinNonceBytes))
	derived := deriveSession(bytes.Repeat([]byte{1}, 32), accept, minPacketBytes)
	if iv := hex.EncodeToString(derived.iv[:]); iv != expectedIV {
		t.Errorf("the IV is %s, expected %s", iv, expectedIV)
	}
}
