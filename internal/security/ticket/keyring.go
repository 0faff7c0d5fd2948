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
	// withdrawalDelay exceeds the time in which a server closes the connections of a removed authority, whose members
	// would otherwise get the new key too.
	withdrawalDelay = 20 * time.Second
	// maxKeyCount leaves room for a key from a new leader that has reached only restarted nodes.
	maxKeyCount = 4

	secretBytes = 32
	keyIDBytes  = 8
)

// KeyID names a cluster key, and reveals nothing of it.
type KeyID [keyIDBytes]byte

// clusterKey is immutable.
type clusterKey struct {
	generation uint64
	secret     []byte
	createdAt  time.Duration
	// authorities and withdrawsEarlier are as in wire.ClusterKey.
	authorities      [][]byte
	withdrawsEarlier bool
	// id and aead are derived from secret.
	id   KeyID
	aead cipher.AEAD
}

// keySet is immutable, and not empty.
type keySet struct {
	// keys starts with the highest generation.
	keys    []*clusterKey
	sealing *clusterKey
	// withdrawalCount counts the calls of Merge that have withdrawn a key of this process.
	withdrawalCount int
}

// Keyring holds the keys that one process knows. One goroutine at a time may call Merge and RotateIfDue, and any may
// call the other methods. The zero value is empty, and a nil Keyring stays empty.
type Keyring struct {
	current atomic.Pointer[keySet]
	// withdrawAt, unless it is 0, is the time at which RotateIfDue withdraws the keys.
	withdrawAt time.Duration
}

// newClusterKey copies from received, which can refer to a network buffer.
func newClusterKey(received *wire.ClusterKey, now time.Duration) *clusterKey {
	material, err := hkdf.Key(sha256.New, received.Secret, nil, "epochkv ticket key", keyIDBytes+32)
	if err != nil {
		panic(err) // The sizes are constant.
	}
	block, _ := aes.NewCipher(material[keyIDBytes:]) // It fails only for another key size.
	aead, _ := cipher.NewGCM(block)
	received = received.CloneVT()
	return &clusterKey{
		generation: received.Generation, secret: received.Secret, authorities: received.Authorities, withdrawsEarlier: received.WithdrawsEarlier,
		createdAt: now - time.Duration(min(received.AgeMs, uint64(maxKeyAge.Milliseconds())))*time.Millisecond, id: KeyID(material), aead: aead,
	}
}

func (r *Keyring) listKeys() []*clusterKey {
	if r.IsEmpty() {
		return nil
	}
	return r.current.Load().keys
}

// getSealingKey returns nil if the Keyring is empty.
func (r *Keyring) getSealingKey() *clusterKey {
	if r.IsEmpty() {
		return nil
	}
	return r.current.Load().sealing
}

// findKey returns the key whose ID is at the start of data, or nil.
func (r *Keyring) findKey(data []byte) *clusterKey {
	for _, key := range r.listKeys() {
		if bytes.HasPrefix(data, key.id[:]) {
			return key
		}
	}
	return nil
}

// GetWithdrawalCount returns a number that rises with each withdrawal of keys, but not with their regular expiry.
func (r *Keyring) GetWithdrawalCount() int {
	if r.IsEmpty() {
		return 0
	}
	return r.current.Load().withdrawalCount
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
			keys = append(keys, newClusterKey(key, now))
		}
	}
	if len(keys) == 0 {
		return
	}
	slices.SortFunc(keys, func(a, b *clusterKey) int {
		return cmp.Or(cmp.Compare(b.generation, a.generation), bytes.Compare(a.secret, b.secret))
	})
	withdrawalCount := r.GetWithdrawalCount()
	if index := slices.IndexFunc(keys, func(key *clusterKey) bool { return key.withdrawsEarlier }); index >= 0 {
		minGeneration := keys[index].generation
		isWithdrawn := func(key *clusterKey) bool { return key.generation < minGeneration }
		if keys = slices.DeleteFunc(keys, isWithdrawn); slices.ContainsFunc(r.listKeys(), isWithdrawn) {
			withdrawalCount++
		}
	}
	// A key seals until it has a successor, which an outage of the controller delays.
	if index := slices.IndexFunc(keys, func(key *clusterKey) bool { return now-key.createdAt >= maxKeyAge-rotationInterval }); index >= 0 {
		superseded := slices.DeleteFunc(keys[index+1:], func(key *clusterKey) bool { return now-key.createdAt >= maxKeyAge })
		keys = keys[:index+1+len(superseded)]
	}
	set := &keySet{keys: keys[:min(len(keys), maxKeyCount)], sealing: keys[0], withdrawalCount: withdrawalCount}
	isDistributed := func(key *clusterKey) bool { return now-key.createdAt >= distributionDelay }
	if index := slices.IndexFunc(set.keys, isDistributed); index >= 0 {
		set.sealing = set.keys[index]
	}
	r.current.Store(set)
}

// RotateIfDue creates a key from random if there is none, if the newest is rotationInterval old, or if authorities, which
// the caller trusts, have changed. After a removal, the new key withdraws the others.
func (r *Keyring) RotateIfDue(random io.Reader, authorities [][]byte, now time.Duration) {
	created := &wire.ClusterKey{Generation: 1, Authorities: authorities}
	if keys := r.listKeys(); len(keys) > 0 {
		newest := keys[0]
		added, removed := subtractHashes(authorities, newest.authorities), subtractHashes(newest.authorities, authorities)
		if r.withdrawAt = cmp.Or(r.withdrawAt, now+withdrawalDelay); len(removed) == 0 {
			r.withdrawAt = 0
		}
		created.Generation += newest.generation
		switch {
		case len(removed) > 0 && now >= r.withdrawAt:
			created.WithdrawsEarlier, r.withdrawAt = true, 0
		case len(added) > 0 || now-newest.createdAt >= rotationInterval:
			created.Authorities = slices.Concat(authorities, removed)
		default:
			return
		}
	}
	created.Secret = readRandom(random, secretBytes)
	r.Merge([]*wire.ClusterKey{created}, now)
}

func subtractHashes(hashes, excluded [][]byte) (rest [][]byte) {
	for _, hash := range hashes {
		if !slices.ContainsFunc(excluded, func(other []byte) bool { return bytes.Equal(hash, other) }) {
			rest = append(rest, hash)
		}
	}
	return rest
}

// HasKey reports whether the key with id is still valid.
func (r *Keyring) HasKey(id KeyID) bool { return r.findKey(id[:]) != nil }

// Export returns the keys for another process's Merge.
func (r *Keyring) Export(now time.Duration) (exported []*wire.ClusterKey) {
	for _, key := range r.listKeys() {
		ageMs := uint64(max(now-key.createdAt, 0).Milliseconds())
		exported = append(exported, &wire.ClusterKey{
			Generation: key.generation, Secret: key.secret, AgeMs: ageMs, Authorities: key.authorities, WithdrawsEarlier: key.withdrawsEarlier,
		})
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
