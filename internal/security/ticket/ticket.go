package ticket

import (
	"encoding/binary"
	"io"
	"slices"
	"time"
)

const (
	nonceBytes  = 12
	headerBytes = keyIDBytes + nonceBytes
	expiryBytes = 8
	// ticketLabel follows the key's ID in the additional data. Release 0.4.0 also seals TLS sessions, with the label 2.
	ticketLabel = 1
)

// Content is what a ticket says.
type Content struct {
	// Secret is known to the client, and to every node that opens the ticket.
	Secret    []byte
	ExpiresAt time.Time
	// Claims holds the client's identity and its authority, in the encoding of the package security.
	Claims    []byte
	Reference Reference
}

// Issue returns a ticket with a new secret from random. sealed is nil if the Keyring is empty.
func (r *Keyring) Issue(random io.Reader, claims []byte, expiresAt time.Time) (sealed, secret []byte) {
	secret = readRandom(random, secretBytes)
	key := r.getSet().sealing
	if key == nil {
		return nil, secret
	}
	plaintext := slices.Concat(secret, binary.BigEndian.AppendUint64(nil, uint64(expiresAt.UnixMilli())), claims)
	nonce := readRandom(random, nonceBytes)
	return key.aead.Seal(slices.Concat(key.id[:], nonce), nonce, plaintext, append(key.id[:], ticketLabel)), secret
}

// Open returns the content of a ticket for which a key of the Keyring vouches. It does not check the expiry.
func (r *Keyring) Open(sealed []byte) (_ Content, isValid bool) {
	key := r.findKey(sealed)
	if key == nil || len(sealed) < headerBytes {
		return Content{}, false
	}
	reference := Reference{keyID: key.id, phase: sealed[keyIDBytes]}
	plaintext, _ := key.aead.Open(nil, sealed[keyIDBytes:headerBytes], sealed[headerBytes:], append(key.id[:], ticketLabel))
	if len(plaintext) < secretBytes+expiryBytes || !r.IsValid(reference) {
		return Content{}, false
	}
	expiresAt := time.UnixMilli(int64(binary.BigEndian.Uint64(plaintext[secretBytes:])))
	return Content{Secret: plaintext[:secretBytes], ExpiresAt: expiresAt, Claims: plaintext[secretBytes+expiryBytes:], Reference: reference}, true
}
