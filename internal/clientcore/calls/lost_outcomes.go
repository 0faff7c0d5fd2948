package calls

import (
	"fmt"
	"maps"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
)

// maxUnknownKeyCount bounds a keySet. A larger one stands for all keys.
const maxUnknownKeyCount = 1 << 16

var errLostOutcome = fmt.Errorf("%w: the idempotency key may have been used before the restore; name the new cluster's ID for a new write",
	failure.ErrOutcomeExpired)

// lostOutcomes tells which idempotency keys may have been used in a predecessor. A backup has none of their outcomes,
// so the successor would apply a repetition again.
type lostOutcomes struct {
	// unknown holds the keys of the client's unknown writes, and lost those from before it has followed a successor.
	unknown, lost keySet
}

// keySet holds idempotency keys for api.IdempotencyRetention.
type keySet struct {
	// expiries is indexed by the hash of a key.
	expiries map[uint64]time.Duration
	// allExpireAt is the time until which the set has every key.
	allExpireAt time.Duration
}

func (k *keySet) add(key []byte, now time.Duration) {
	if k.expiries == nil {
		k.expiries = map[uint64]time.Duration{}
	}
	if len(k.expiries) == maxUnknownKeyCount {
		for _, expiry := range k.expiries {
			k.allExpireAt = max(k.allExpireAt, expiry)
		}
		clear(k.expiries)
	}
	k.expiries[xxh3.Hash(key)] = now + api.IdempotencyRetention
}

func (k *keySet) contains(key []byte, now time.Duration) bool {
	return now < k.allExpireAt || len(k.expiries) > 0 && now < k.expiries[xxh3.Hash(key)]
}

// recordSuccession follows the end of all calls in the predecessor. A client that has not reached it belongs to a new
// process, which may repeat any write of an earlier one.
func (o *lostOutcomes) recordSuccession(hasReachedPredecessor bool, now time.Duration) {
	o.lost = keySet{maps.Clone(o.unknown.expiries), max(o.lost.allExpireAt, o.unknown.allExpireAt)}
	if !hasReachedPredecessor {
		o.lost.allExpireAt = now + api.IdempotencyRetention
	}
}
