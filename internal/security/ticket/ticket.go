package ticket

import (
	"crypto/rand"
	"encoding/binary"
	"io"
	"slices"
	"time"
)

const (
	nonceBytes  = 12
	headerBytes = keyIDBytes + nonceBytes
	expiryBytes = 8
)

// Content is what a ticket says.
type Content struct {
	// Secret is known to the client, and to every node that opens the ticket.
	Secret    []byte
	ExpiresAt time.Time
	// Claims holds the client's identity and its authority, in the encoding of the package security.
	Claims []byte
	KeyID  KeyID
}

// purpose is authenticated with what a cluster key seals, so that neither kind passes for the other.
type purpose byte

const (
	purposeTicket purpose = iota + 1
	purposeTLSSession
)

// seal returns nil if key is nil.
func (key *clusterKey) seal(random io.Reader, kind purpose, plaintext []byte) []byte {
	if key == nil {
		return nil
	}
	nonce := readRandom(random, nonceBytes)
	return key.aead.Seal(slices.Concat(key.id[:], nonce), nonce, plaintext, append(key.id[:], byte(kind)))
}

// open returns nil unless a key of the Keyring has sealed the plaintext for kind.
func (r *Keyring) open(kind purpose, sealed []byte) (plaintext []byte) {
	if key := r.findKey(sealed); key != nil && len(sealed) >= headerBytes {
		plaintext, _ = key.aead.Open(nil, sealed[keyIDBytes:headerBytes], sealed[headerBytes:], append(key.id[:], byte(kind)))
	}
	return plaintext
}

// Issue returns a ticket with a new secret from random. sealed is nil if the Keyring is empty.
func (r *Keyring) Issue(random io.Reader, claims []byte, expiresAt time.Time) (sealed, secret []byte) {
	secret = readRandom(random, secretBytes)
	plaintext := slices.Concat(secret, binary.BigEndian.AppendUint64(nil, uint64(expiresAt.UnixMilli())), claims)
	return r.getSet().sealing.seal(random, purposeTicket, plaintext), secret
}

// Open returns the content of a ticket that a key of the Keyring has sealed. It does not check the expiry.
func (r *Keyring) Open(sealed []byte) (_ Content, isValid bool) {
	plaintext := r.open(purposeTicket, sealed)
	if len(plaintext) < secretBytes+expiryBytes {
		return Content{}, false
	}
	expiresAt := time.UnixMilli(int64(binary.BigEndian.Uint64(plaintext[secretBytes:])))
	return Content{Secret: plaintext[:secretBytes], ExpiresAt: expiresAt, Claims: plaintext[secretBytes+expiryBytes:], KeyID: KeyID(sealed)}, true
}

// SealSession implements transport.SessionSealer. Whoever has a key can forge sessions under it, so the successor of a
// resumed session gets no later key.
func (r *Keyring) SealSession(state, resumed []byte) []byte {
	key := r.getSet().sealing
	if resumed != nil {
		key = r.findKey(resumed)
	}
	return key.seal(rand.Reader, purposeTLSSession, state)
}

// OpenSession implements transport.SessionSealer.
func (r *Keyring) OpenSession(sealed []byte) []byte { return r.open(purposeTLSSession, sealed) }
