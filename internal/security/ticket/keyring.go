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

// journal/short-lived-keys.md has the reasons for these values.
const (
	// shortLifetime is the validity of a ticket under a short-lived key.
	shortLifetime = 10 * time.Minute
	// shortRotationInterval is the age of the newest short-lived key at which another is due.
	shortRotationInterval = 3 * time.Minute
	// distributionDelay is the age from which a key seals tickets. Every node has sent several reports by then.
	distributionDelay = 10 * time.Second
	// successionDelay is the age of a key from which no node seals with an earlier one.
	successionDelay = 2 * distributionDelay
	// retention is the age at which a short-lived key ends all earlier keys.
	retention = successionDelay + shortLifetime

	// MaxLifetime, rotationInterval and maxKeyAge are for the long-lived keys of cluster version 4.
	// MaxLifetime bounds the validity of a ticket.
	MaxLifetime = 12 * time.Hour
	// rotationInterval is the age of the newest key at which the controller creates another.
	rotationInterval = 12 * time.Hour
	// maxKeyAge outlasts the last ticket that a key has sealed.
	maxKeyAge = rotationInterval + MaxLifetime + time.Hour

	// withdrawalDelay lets a new leader hear of the authorities that only some nodes trust.
	withdrawalDelay = 5 * time.Second
	// maxKeyCount leaves room for keys from new leaders that have reached only restarted nodes, and from
	// groups of nodes that were cut from each other.
	maxKeyCount = 24

	secretBytes = 32
	keyIDBytes  = 8
)

// keyID names a cluster key, and reveals nothing of it.
type keyID [keyIDBytes]byte

// Reference holds what Keyring.IsValid needs of a ticket.
type Reference struct {
	keyID keyID
	// phase is random. The tickets of a long-lived key end in its order, so that their clients do not all need a handshake at once.
	phase uint8
}

const phaseCount = 1 << 8

// clusterKey is immutable.
type clusterKey struct {
	secret       []byte
	createdAt    time.Duration
	isShortLived bool
	// authorities is as in wire.ClusterKey. It is the same for all keys of a keySet.
	authorities [][]byte
	// id and aead are derived from secret.
	id   keyID
	aead cipher.AEAD
}

// keySet is immutable.
type keySet struct {
	// keys starts with the newest. sealing is nil if it is empty.
	keys    []*clusterKey
	sealing *clusterKey
	// endedPhaseCount is the number of phases whose tickets have ended, if their key is long-lived.
	endedPhaseCount int
}

// Keyring holds the keys that one process knows. One goroutine at a time may call Merge, Rotate and RotateIfDue, and any
// may call the other methods. The zero value is empty, and a nil Keyring stays empty.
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
	return &clusterKey{
		secret: bytes.Clone(received.Secret), createdAt: now - age, isShortLived: received.IsShortLived, id: keyID(material), aead: aead,
	}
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

// IsEmpty reports whether the process has yet to receive a key.
func (r *Keyring) IsEmpty() bool { return len(r.getSet().keys) == 0 }

// Merge adds the keys that are new, and drops those that have expired or are withdrawn. trusted holds the authorities
// whose members can reach the process. Such a member can have sent or can get any of the keys, so each gets them all,
// whatever its sender claims. A key is withdrawn by any other that lacks one of its authorities.
func (r *Keyring) Merge(received []*wire.ClusterKey, trusted [][]byte, now time.Duration) {
	if r == nil {
		return
	}
	keys := slices.Clone(r.getSet().keys)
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
	set := keySet{keys: keys[:min(len(keys), maxKeyCount)]}
	if len(keys) > 0 {
		isDistributed := func(key *clusterKey) bool { return now-key.createdAt >= distributionDelay }
		set.sealing = keys[max(slices.IndexFunc(set.keys, isDistributed), 0)]
	}
	for _, key := range set.keys {
		if key.isShortLived {
			set.endedPhaseCount = int(phaseCount * (now - key.createdAt - successionDelay) / shortLifetime)
		}
	}
	r.current.Store(&set)
}

// dropExpiredKeys takes keys that start with the newest. A key seals until it has a successor, so only that ends it.
func dropExpiredKeys(keys []*clusterKey, now time.Duration) []*clusterKey {
	if index := slices.IndexFunc(keys, func(key *clusterKey) bool { return key.isShortLived && now-key.createdAt >= retention }); index >= 0 {
		return keys[:index+1]
	}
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

// IsRotationDue reports whether the Keyring has keys, and the newest needs a successor that has isShortLived.
func (r *Keyring) IsRotationDue(isShortLived bool, now time.Duration) bool {
	keys := r.getSet().keys
	switch {
	case len(keys) == 0:
		return false
	case isShortLived:
		return !keys[0].isShortLived || now-keys[0].createdAt >= shortRotationInterval
	default:
		return now-keys[0].createdAt >= rotationInterval
	}
}

// Rotate creates a key from random that withdraws no other. trusted is as in Merge.
func (r *Keyring) Rotate(random io.Reader, isShortLived bool, trusted [][]byte, now time.Duration) {
	if keys := r.getSet().keys; len(keys) > 0 {
		trusted = uniteHashes(trusted, keys[0].authorities)
	}
	r.Merge([]*wire.ClusterKey{drawKey(random, isShortLived)}, trusted, now)
}

// RotateIfDue is for the controller's leader. It creates a key from random if there is none, or if IsRotationDue. It also
// creates one, which withdraws the others, once they have an authority that is not in trusted, the authorities of all processes.
func (r *Keyring) RotateIfDue(random io.Reader, isShortLived bool, trusted [][]byte, now time.Duration) {
	keys := r.getSet().keys
	if len(keys) > 0 {
		isShortLived = isShortLived || keys[0].isShortLived // A rollback of the controller can lower its cluster version.
	}
	if r.withdrawAt = cmp.Or(r.withdrawAt, now+withdrawalDelay); len(keys) == 0 || len(subtractHashes(keys[0].authorities, trusted)) == 0 {
		r.withdrawAt = 0
	}
	switch {
	case r.withdrawAt != 0 && now >= r.withdrawAt:
		r.withdrawAt = 0
		r.Merge([]*wire.ClusterKey{drawKey(random, isShortLived)}, trusted, now)
	case len(keys) == 0 || r.IsRotationDue(isShortLived, now):
		r.Rotate(random, isShortLived, trusted, now)
	}
}

func drawKey(random io.Reader, isShortLived bool) *wire.ClusterKey {
	return &wire.ClusterKey{Secret: readRandom(random, secretBytes), IsShortLived: isShortLived}
}

// GetTicketLifetime returns the time for which a ticket that is issued now stays valid, unless its key is withdrawn.
func (r *Keyring) GetTicketLifetime() time.Duration {
	if key := r.getSet().sealing; key != nil && key.isShortLived {
		return shortLifetime
	}
	return MaxLifetime
}

// IsValid reports whether the key of an opened ticket still vouches for it.
func (r *Keyring) IsValid(ticket Reference) bool {
	key := r.findKey(ticket.keyID[:])
	return key != nil && (key.isShortLived || int(ticket.phase) >= r.getSet().endedPhaseCount)
}

// Export returns the keys for another process's Merge.
func (r *Keyring) Export(now time.Duration) (exported []*wire.ClusterKey) {
	for _, key := range r.getSet().keys {
		ageMs := uint64(max(now-key.createdAt, 0).Milliseconds())
		exported = append(exported, &wire.ClusterKey{
			Secret: key.secret, AgeMs: ageMs, Authorities: key.authorities, IsShortLived: key.isShortLived,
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
