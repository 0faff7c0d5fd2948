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
	// withdrawalDelay lets a new leader hear of the authorities that only some nodes trust.
	withdrawalDelay = 5 * time.Second
	// maxKeyCount leaves room for keys from new leaders that have reached only restarted nodes.
	maxKeyCount = 6

	secretBytes = 32
	keyIDBytes  = 8
)

// KeyID names a cluster key, and reveals nothing of it.
type KeyID [keyIDBytes]byte

// clusterKey is immutable.
type clusterKey struct {
	secret    []byte
	createdAt time.Duration
	// authorities is as in wire.ClusterKey. It is the same for all keys of a keySet.
	authorities [][]byte
	// id and aead are derived from secret.
	id   KeyID
	aead cipher.AEAD
}

// keySet is immutable.
type keySet struct {
	// keys starts with the newest. sealing is nil if it is empty.
	keys    []*clusterKey
	sealing *clusterKey
	// withdrawalCount counts the calls of Merge that have withdrawn the keys of this process.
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
	age := time.Duration(min(received.AgeMs, uint64(maxKeyAge.Milliseconds()))) * time.Millisecond
	return &clusterKey{secret: bytes.Clone(received.Secret), createdAt: now - age, id: KeyID(material), aead: aead}
}

// addAuthorities returns key, or a copy of it, with hashes among its authorities.
func (key *clusterKey) addAuthorities(hashes [][]byte) *clusterKey {
	united := uniteHashes(key.authorities, hashes)
	if len(united) == len(key.authorities) {
		return key
	}
	extended := *key
	extended.authorities = united
	return &extended
}

func (r *Keyring) getSet() keySet {
	if r != nil {
		if set := r.current.Load(); set != nil {
			return *set
		}
	}
	return keySet{}
}

// findKey returns the key whose ID is at the start of data, or nil.
func (r *Keyring) findKey(data []byte) *clusterKey {
	for _, key := range r.getSet().keys {
		if bytes.HasPrefix(data, key.id[:]) {
			return key
		}
	}
	return nil
}

// GetWithdrawalCount returns a number that rises with each withdrawal of keys, but not with their regular expiry.
func (r *Keyring) GetWithdrawalCount() int { return r.getSet().withdrawalCount }

// IsEmpty reports whether the process has yet to receive a key.
func (r *Keyring) IsEmpty() bool { return len(r.getSet().keys) == 0 }

// Merge adds the keys that are new, and drops those that have expired or are withdrawn. trusted holds the authorities
// whose members can reach the process. Such a member can have sent or can get any of the keys, so each gets them all,
// whatever its sender claims. A key is withdrawn by any other that lacks one of its authorities.
func (r *Keyring) Merge(received []*wire.ClusterKey, trusted [][]byte, now time.Duration) {
	if r == nil {
		return
	}
	set := r.getSet()
	keys := slices.Clone(set.keys)
	for _, key := range received {
		if len(key.Secret) != secretBytes {
			continue
		}
		index := slices.IndexFunc(keys, func(known *clusterKey) bool { return bytes.Equal(known.secret, key.Secret) })
		if index < 0 {
			index, keys = len(keys), append(keys, newClusterKey(key, now))
		}
		keys[index] = keys[index].addAuthorities(key.Authorities)
	}
	if len(keys) == 0 {
		return
	}
	for index, key := range keys {
		keys[index] = key.addAuthorities(trusted)
	}
	slices.SortFunc(keys, func(a, b *clusterKey) int {
		return cmp.Or(cmp.Compare(b.createdAt, a.createdAt), bytes.Compare(a.secret, b.secret))
	})
	keys = dropWithdrawnKeys(dropExpiredKeys(keys, now))
	if len(set.keys) > 0 && (len(keys) == 0 || len(subtractHashes(set.sealing.authorities, keys[0].authorities)) > 0) {
		set.withdrawalCount++
	}
	set.keys, set.sealing = keys[:min(len(keys), maxKeyCount)], nil
	if len(keys) > 0 {
		isDistributed := func(key *clusterKey) bool { return now-key.createdAt >= distributionDelay }
		set.sealing = keys[max(slices.IndexFunc(set.keys, isDistributed), 0)]
	}
	r.current.Store(&set)
}

// dropExpiredKeys takes keys that start with the newest. A key seals until it has a successor, which an outage of the
// controller delays.
func dropExpiredKeys(keys []*clusterKey, now time.Duration) []*clusterKey {
	index := slices.IndexFunc(keys, func(key *clusterKey) bool { return now-key.createdAt >= maxKeyAge-rotationInterval })
	if index < 0 {
		return keys
	}
	superseded := slices.DeleteFunc(keys[index+1:], func(key *clusterKey) bool { return now-key.createdAt >= maxKeyAge })
	return keys[:index+1+len(superseded)]
}

// dropWithdrawnKeys keeps the keys whose authorities are those that all have.
func dropWithdrawnKeys(keys []*clusterKey) []*clusterKey {
	common := keys[0].authorities
	for _, key := range keys[1:] {
		common = subtractHashes(common, subtractHashes(common, key.authorities))
	}
	return slices.DeleteFunc(keys, func(key *clusterKey) bool { return len(key.authorities) > len(common) })
}

// RotateIfDue creates a key from random if there is none, or if the newest is rotationInterval old. It also creates one,
// which withdraws the others, once they have an authority that is not in trusted, the authorities of all processes.
func (r *Keyring) RotateIfDue(random io.Reader, trusted [][]byte, now time.Duration) {
	created := &wire.ClusterKey{}
	if keys := r.getSet().keys; len(keys) > 0 {
		removed := subtractHashes(keys[0].authorities, trusted)
		if r.withdrawAt = cmp.Or(r.withdrawAt, now+withdrawalDelay); len(removed) == 0 {
			r.withdrawAt = 0
		}
		switch {
		case len(removed) > 0 && now >= r.withdrawAt:
			r.withdrawAt = 0
		case now-keys[0].createdAt >= rotationInterval:
			created.Authorities = removed
		default:
			return
		}
	}
	created.Secret = readRandom(random, secretBytes)
	r.Merge([]*wire.ClusterKey{created}, trusted, now)
}

// HasKey reports whether the key with id is still valid.
func (r *Keyring) HasKey(id KeyID) bool { return r.findKey(id[:]) != nil }

// Export returns the keys for another process's Merge.
func (r *Keyring) Export(now time.Duration) (exported []*wire.ClusterKey) {
	for _, key := range r.getSet().keys {
		ageMs := uint64(max(now-key.createdAt, 0).Milliseconds())
		exported = append(exported, &wire.ClusterKey{Secret: key.secret, AgeMs: ageMs, Authorities: key.authorities})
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
