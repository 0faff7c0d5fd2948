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

// Issue returns a ticket with a new secret from random, or nil if the Keyring is empty.
func (r *Keyring) Issue(random io.Reader, claims []byte, expiresAt time.Time) (sealed, secret []byte) {
	if r.IsEmpty() {
		return nil, nil
	}
	key := r.current.Load().sealing
	secret, nonce := readRandom(random, secretBytes), readRandom(random, nonceBytes)
	plaintext := slices.Concat(secret, binary.BigEndian.AppendUint64(nil, uint64(expiresAt.UnixMilli())), claims)
	return key.aead.Seal(slices.Concat(key.id[:], nonce), nonce, plaintext, key.id[:]), secret
}

// Open returns the content of a ticket that a key of the Keyring has sealed. It does not check the expiry.
func (r *Keyring) Open(sealed []byte) (_ Content, isValid bool) {
	if len(sealed) < headerBytes {
		return Content{}, false
	}
	for _, key := range r.listKeys() {
		if key.id != KeyID(sealed) {
			continue
		}
		plaintext, err := key.aead.Open(nil, sealed[keyIDBytes:headerBytes], sealed[headerBytes:], key.id[:])
		if err != nil || len(plaintext) < secretBytes+expiryBytes {
			break
		}
		expiresAt := time.UnixMilli(int64(binary.BigEndian.Uint64(plaintext[secretBytes:])))
		return Content{Secret: plaintext[:secretBytes], ExpiresAt: expiresAt, Claims: plaintext[secretBytes+expiryBytes:], KeyID: key.id}, true
	}
	return Content{}, false
}
