package replication

import (
	"bytes"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// An owner that has loaded its state from its disk serves once a follower has the same state hash. If one of the two has
// copied from the other, that match can repeat a fault. Beside a follower that differs, it then counts only if that
// follower has the copied entries too. See journal/bugs/copied-fault-confirms-waiting-owner.md.

// hashConfirmation is an owner's progress toward that match.
type hashConfirmation struct {
	// isAwaited is set if the owner needs a match, and isConfirmed once it has one.
	isAwaited, isConfirmed bool
	requestedAt            time.Duration
	// witness, unless 0, is a follower that differs. Its entries in (equalAfter, equalIndex] equal the owner's.
	witness                ids.Node
	equalAfter, equalIndex ids.LogIndex
	// isRefuted is set if the next entry differs, or one of the two logs lacks it.
	isRefuted bool
}

// copiedRange describes what one of the owner and a follower can have taken from the other.
type copiedRange struct {
	hasEntries, hasSnapshot bool
	// after is the index that the entries follow.
	after ids.LogIndex
}

func (r *copiedRange) addEntries(after ids.LogIndex) {
	if !r.hasEntries || after < r.after {
		r.hasEntries, r.after = true, after
	}
}

// hashComparison is what an owner knows of one follower's comparisons. It outlasts the follower's incarnation and,
// until the owner is confirmed, the epoch.
type hashComparison struct {
	hasMatched, hasMismatch bool
	copied                  copiedRange
}

// saveComparisons precedes the end of an epoch. A follower that has copied a fault copies nothing in the next one, but still has it.
func (c *Copy) saveComparisons() {
	if c.owner == nil || !c.owner.hashConfirmation.isPending() {
		return
	}
	if c.earlierComparisons == nil {
		c.earlierComparisons = map[ids.Node]hashComparison{}
	}
	for index := range c.owner.followers {
		f := &c.owner.followers[index]
		c.earlierComparisons[f.node] = hashComparison{hasMismatch: f.comparison.hasMismatch, copied: f.comparison.copied}
	}
}

// restoreComparisons gives the followers of a new owner the results of saveComparisons.
func (c *Copy) restoreComparisons() {
	for index := range c.owner.followers {
		f := &c.owner.followers[index]
		f.comparison = c.earlierComparisons[f.node]
	}
}

// SetAwaitsHashConfirmation tells an owner whether it needs a match. Its members then keep their logs until IsHashConfirmed.
func (c *Copy) SetAwaitsHashConfirmation(isAwaited bool) {
	if c.owner != nil {
		c.owner.hashConfirmation.isAwaited = isAwaited
	}
}

// RequestHashConfirmation is OfferStateHash for an owner that waits for IsHashConfirmed. It repeats the hash after each requestTimeout.
func (c *Copy) RequestHashConfirmation(index ids.LogIndex, hash uint64) {
	if h, now := &c.owner.hashConfirmation, c.config.Peers.Now(); now-h.requestedAt >= requestTimeout {
		h.requestedAt = now
		c.RepeatStateHash()
	}
	c.OfferStateHash(index, hash)
}

// IsHashConfirmed reports whether a follower has confirmed the state hash of this owner in its epoch.
func (c *Copy) IsHashConfirmed() bool { return c.owner.hashConfirmation.isConfirmed }

func (h *hashConfirmation) isPending() bool { return h.isAwaited && !h.isConfirmed }

// handleHashComparison takes the result of f. After a copy, a match counts only at its repetition, by which the other
// followers have had time to compare.
func (c *Copy) handleHashComparison(f *follower, isEqual bool) {
	h, isRepetition := &c.owner.hashConfirmation, f.comparison.hasMatched
	f.comparison.hasMatched, f.comparison.hasMismatch = isEqual, !isEqual
	if !isEqual || !h.isPending() {
		return
	}
	copied, witness := f.comparison.copied, c.owner.findMismatchedFollower()
	switch {
	case !copied.hasEntries && !copied.hasSnapshot:
		h.isConfirmed = true
	case witness == nil:
		h.isConfirmed = isRepetition
	case copied.hasSnapshot:
	case witness.matchIndex < c.owner.startIndex: // It would reject the fetch. The next match repeats this check.
	case h.witness != witness.node || copied.after < h.equalAfter:
		h.witness, h.equalAfter, h.equalIndex, h.isRefuted = witness.node, copied.after, copied.after, false
		c.fetchFromWitness()
	default:
		c.fetchFromWitness()
	}
}

func (o *owner) findMismatchedFollower() *follower {
	for index := range o.followers {
		if o.followers[index].comparison.hasMismatch {
			return &o.followers[index]
		}
	}
	return nil
}

// fetchFromWitness asks for the next entries to compare, or confirms the hash if none is left before the epoch's start.
func (c *Copy) fetchFromWitness() {
	o, h := c.owner, &c.owner.hashConfirmation
	if h.isConfirmed = h.equalIndex >= o.startIndex; h.isConfirmed || h.isRefuted {
		return
	}
	outbox := c.config.Peers.GetOutbox(h.witness)
	outbox.Fetches = append(outbox.Fetches, &wire.Fetch{
		Partition: uint64(c.partition), Epoch: o.epoch.Number, AfterIndex: uint64(h.equalIndex),
		Last: Position{ids.Epoch(o.epoch.Number), o.startIndex}.Encode(),
	})
}

// compareWitnessEntries receives the answer to fetchFromWitness.
func (c *Copy) compareWitnessEntries(message *wire.FetchReply) {
	o, h, after := c.owner, &c.owner.hashConfirmation, DecodePosition(message.Previous).Index
	if message.IsUnavailable || after > h.equalIndex || h.equalIndex < c.GetArchiveBase() {
		h.isRefuted = true
	}
	if h.isRefuted || after < h.equalIndex {
		return
	}
	c.releaseLoadedEntries(h.witness, after)
	entries, last := c.readEntries(h.witness, after, o.startIndex, len(message.Entries))
	// Without entries, they are being loaded from the archive, and the next match repeats the fetch.
	if h.isRefuted = !bytes.HasPrefix(message.Entries, entries); !h.isRefuted && len(entries) > 0 {
		h.equalIndex = last
		c.fetchFromWitness()
	}
}
