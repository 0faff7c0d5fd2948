package ticket

import (
	"bytes"
	"slices"
	"time"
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
