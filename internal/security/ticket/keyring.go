// Package ticket holds the cluster keys, and seals and opens clients' tickets with them. A ticket lets every node
// trust what one node has learned from a TLS handshake. docs/internals/protocol.md has the formats.
package ticket

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// MaxLifetime bounds the validity of a ticket.
	MaxLifetime = 12 * time.Hour
	// rotationInterval is the age of the newest key at which the controller creates another.
	rotationInterval = 12 * time.Hour
	// distributionDelay is the age from which a key seals tickets. Every node has sent several reports by then.
	distributionDelay = 10 * time.Second
	// maxKeyAge outlasts the last ticket that a key has sealed.
	maxKeyAge = rotationInterval + MaxLifetime + time.Hour
	// maxKeyCount leaves room for a key from a new leader that has reached only restarted nodes.
	maxKeyCount = 4

	secretBytes = 32
	keyIDBytes  = 8
)

// clusterKey is immutable.
type clusterKey struct {
	generation uint64
	secret     []byte
	createdAt  time.Duration
	// id and aead are derived from secret.
	id   [keyIDBytes]byte
	aead cipher.AEAD
}

// keySet is immutable, and not empty.
type keySet struct {
	// keys starts with the highest generation.
	keys    []*clusterKey
	sealing *clusterKey
}

// Keyring holds the keys that one process knows. One goroutine at a time may call Merge and RotateIfDue, and any may
// call the other methods. The zero value is empty, and a nil Keyring stays empty.
type Keyring struct{ current atomic.Pointer[keySet] }

func deriveKey(secret []byte, label string, byteCount int) []byte {
	derived, err := hkdf.Key(sha256.New, secret, nil, label, byteCount)
	if err != nil {
		panic(err) // The sizes are constant.
	}
	return derived
}

func newClusterKey(generation uint64, secret []byte, createdAt time.Duration) *clusterKey {
	material := deriveKey(secret, "epochkv ticket key", keyIDBytes+32)
	block, _ := aes.NewCipher(material[keyIDBytes:]) // It fails only for another key size.
	aead, _ := cipher.NewGCM(block)
	return &clusterKey{
		generation: generation, secret: bytes.Clone(secret), createdAt: createdAt, id: [keyIDBytes]byte(material), aead: aead,
	}
}

func (r *Keyring) listKeys() []*clusterKey {
	if r.IsEmpty() {
		return nil
	}
	return r.current.Load().keys
}

// IsEmpty reports whether the process has yet to receive a key.
func (r *Keyring) IsEmpty() bool { return r == nil || r.current.Load() == nil }

// Merge adds the keys that are new, and drops the oldest. The result does not depend on the order of the calls.
func (r *Keyring) Merge(received []*wire.ClusterKey, now time.Duration) {
	if r == nil || len(received) == 0 {
		return
	}
	keys := slices.Clone(r.listKeys())
	for _, key := range received {
		isKnown := slices.ContainsFunc(keys, func(known *clusterKey) bool { return bytes.Equal(known.secret, key.Secret) })
		if !isKnown && len(key.Secret) == secretBytes {
			age := time.Duration(min(key.AgeMs, uint64(maxKeyAge.Milliseconds()))) * time.Millisecond
			keys = append(keys, newClusterKey(key.Generation, key.Secret, now-age))
		}
	}
	if len(keys) == 0 {
		return
	}
	slices.SortFunc(keys, func(a, b *clusterKey) int {
		return cmp.Or(cmp.Compare(b.generation, a.generation), bytes.Compare(a.secret, b.secret))
	})
	newest := keys[0]
	keys = slices.DeleteFunc(keys, func(key *clusterKey) bool { return key != newest && now-key.createdAt >= maxKeyAge })
	set := &keySet{keys: keys[:min(len(keys), maxKeyCount)], sealing: newest}
	isDistributed := func(key *clusterKey) bool { return now-key.createdAt >= distributionDelay }
	if index := slices.IndexFunc(set.keys, isDistributed); index >= 0 {
		set.sealing = set.keys[index]
	}
	r.current.Store(set)
}

// RotateIfDue creates a key from random if there is none, or if the newest is rotationInterval old.
func (r *Keyring) RotateIfDue(random io.Reader, now time.Duration) {
	created := &wire.ClusterKey{Generation: 1}
	if keys := r.listKeys(); len(keys) > 0 {
		if now-keys[0].createdAt < rotationInterval {
			return
		}
		created.Generation += keys[0].generation
	}
	created.Secret = readRandom(random, secretBytes)
	r.Merge([]*wire.ClusterKey{created}, now)
}

// Export returns the keys for another process's Merge.
func (r *Keyring) Export(now time.Duration) (exported []*wire.ClusterKey) {
	for _, key := range r.listKeys() {
		ageMs := uint64(max(now-key.createdAt, 0).Milliseconds())
		exported = append(exported, &wire.ClusterKey{Generation: key.generation, Secret: key.secret, AgeMs: ageMs})
	}
	return exported
}

func readRandom(random io.Reader, byteCount int) []byte {
	data := make([]byte, byteCount)
	if _, err := io.ReadFull(random, data); err != nil {
		panic(err) // Neither crypto/rand nor a seeded generator fails.
	}
	return data
}
