package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// The model of Check has one holder for each key, and no sessions. These checks cover sessions, shared keys and transfers.

// Hold is an interval in which a client was entitled to rely on a lease. For an attached lease that the client does not
// give up, End is the last deadline of its session.
type Hold struct {
	Key   string
	Token uint64
	// PermitCount is 0 for an exclusive lease.
	PermitCount uint32
	Start, End  time.Duration
}

// CheckHolders returns an error for the first hold that shares its token, exceeds its permit count, overlaps a hold with
// another permit count, or has a lower token than a hold that it excludes and follows.
func CheckHolders(holds []Hold) error {
	holds = slices.DeleteFunc(slices.Clone(holds), func(hold Hold) bool { return hold.End <= hold.Start })
	for index, hold := range holds {
		holderCount := uint32(1)
		for otherIndex, other := range holds {
			if otherIndex == index || other.Key != hold.Key || other.Start > hold.Start {
				continue
			}
			isConcurrent, isExclusive := other.End > hold.Start, other.PermitCount != hold.PermitCount || hold.PermitCount == 0
			if isConcurrent {
				holderCount++
			}
			if other.Token == hold.Token || isExclusive && (isConcurrent || other.Token > hold.Token) || holderCount > max(hold.PermitCount, 1) {
				return fmt.Errorf("two holders: token %d of %+v is holder %d, beside or after %+v", hold.Token, hold, holderCount, other)
			}
		}
	}
	return nil
}

// Transfer is an acknowledged transfer of the lease with Key and Token.
type Transfer struct {
	Key       string
	Token     uint64
	Successor string
}

// Ownership is the state of a key after an event of a watch. Token is 0 if the key is free or shared.
type Ownership struct {
	Token  uint64
	Holder string
}

// CheckTransfers returns an error for each transfer whose lease is not followed at once by one of its successor, with a
// higher token. ownerships holds every event of each key, in order.
func CheckTransfers(transfers []Transfer, ownerships map[string][]Ownership) (err error) {
	for _, transfer := range transfers {
		states := ownerships[transfer.Key]
		hasToken := func(state Ownership) bool { return state.Token == transfer.Token }
		index := slices.IndexFunc(states, hasToken)
		for index >= 0 && index < len(states) && hasToken(states[index]) {
			index++
		}
		if index < 0 || index == len(states) {
			err = errors.Join(err, fmt.Errorf("the watch lacks transfer %+v", transfer))
		} else if next := states[index]; next.Token < transfer.Token || next.Holder != transfer.Successor {
			err = errors.Join(err, fmt.Errorf("transfer %+v is followed by token %d of %s", transfer, next.Token, cmp.Or(next.Holder, "nobody")))
		}
	}
	return err
}
