package ticket

import (
	"bytes"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// authorityTimeout spans several reports, so that only the removal of an authority, or a node's failure, ends its listing.
const authorityTimeout = 5 * time.Second

// TrustedAuthorities is the union of the authorities that a cluster's processes trust. A member of any of them can get
// the cluster keys, since nodes relay the controller's messages. The zero value is empty.
type TrustedAuthorities struct {
	entries []trustedAuthority
}

type trustedAuthority struct {
	hash    []byte
	addedAt time.Duration
}

// Add copies the hashes of the authorities that one process trusts at now.
func (t *TrustedAuthorities) Add(hashes [][]byte, now time.Duration) {
	for _, hash := range hashes {
		if index := slices.IndexFunc(t.entries, func(entry trustedAuthority) bool { return bytes.Equal(entry.hash, hash) }); index >= 0 {
			t.entries[index].addedAt = now
		} else {
			t.entries = append(t.entries, trustedAuthority{bytes.Clone(hash), now})
		}
	}
}

// List returns the hashes that have been added within authorityTimeout.
func (t *TrustedAuthorities) List(now time.Duration) (hashes [][]byte) {
	t.entries = slices.DeleteFunc(t.entries, func(entry trustedAuthority) bool { return now-entry.addedAt >= authorityTimeout })
	for _, entry := range t.entries {
		hashes = append(hashes, entry.hash)
	}
	return hashes
}

// MarkRelayed prepares envelope for its relay by a process whose authorities list returns; list is nil without TLS.
// The receiver must know that their members can have sent the keys in it, or can get those in the answer.
func MarkRelayed(envelope *wire.Envelope, list func() [][]byte) {
	envelope.Relayed = nil // No relay needs another, and it would hide keys.
	if list == nil {
		return
	}
	if report := envelope.Report; report != nil {
		report.Authorities = uniteHashes(report.Authorities, list())
	}
	for _, key := range envelope.MapUpdate.GetClusterKeys() {
		key.Authorities = uniteHashes(key.Authorities, list())
	}
}

func containsHash(hashes [][]byte, hash []byte) bool {
	return slices.ContainsFunc(hashes, func(other []byte) bool { return bytes.Equal(hash, other) })
}

// uniteHashes returns hashes followed by a copy of each further one in added. It changes neither.
func uniteHashes(hashes, added [][]byte) [][]byte {
	for _, hash := range added {
		if !containsHash(hashes, hash) {
			hashes = append(slices.Clip(hashes), bytes.Clone(hash))
		}
	}
	return hashes
}

func subtractHashes(hashes, excluded [][]byte) (rest [][]byte) {
	for _, hash := range hashes {
		if !containsHash(excluded, hash) {
			rest = append(rest, hash)
		}
	}
	return rest
}
