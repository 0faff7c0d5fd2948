package leases

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// leaseIndex holds a client's live handles by the hash of their key, so that any answer that shows the end of a lease
// ends its handle.
type leaseIndex map[uint64]leaseList

// leaseList holds the handles with one hash. Each of its lists is linked through Lease.next, newest first.
type leaseList struct {
	// first starts the list of the exclusive handles.
	first *Lease
	// soleToken is the token of first if that is the only one of those, and otherwise 0. Most answers thus load no handle.
	soleToken uint64
	// shared has a list for each token of a shared handle, because one key can have any number of those.
	shared map[uint64]*Lease
}

func (x leaseIndex) add(lease *Lease) {
	x.changeList(lease, func(first *Lease) *Lease {
		lease.next = first
		return lease
	})
}

func (x leaseIndex) remove(lease *Lease) {
	x.changeList(lease, func(first *Lease) *Lease {
		for link := &first; *link != nil; link = &(*link).next {
			if *link == lease {
				*link, lease.next = lease.next, nil
				break
			}
		}
		return first
	})
}

// changeList replaces the first handle of the list to which lease belongs with the result of change.
func (x leaseIndex) changeList(lease *Lease, change func(first *Lease) *Lease) {
	hash := xxh3.Hash(lease.key)
	list := x[hash]
	if !lease.isShared {
		if list.first, list.soleToken = change(list.first), 0; list.first != nil && list.first.next == nil {
			list.soleToken = list.first.token
		}
	} else if first := change(list.shared[lease.token]); first == nil {
		delete(list.shared, lease.token)
	} else if list.shared == nil {
		list.shared = map[uint64]*Lease{lease.token: first}
	} else {
		list.shared[lease.token] = first
	}
	if list.first == nil && len(list.shared) == 0 {
		delete(x, hash)
	} else {
		x[hash] = list
	}
}

// appendMatches appends the handles of key in the list that starts with first, if isMatch accepts them.
func appendMatches(matches []*Lease, first *Lease, key []byte, isMatch func(*Lease) bool) []*Lease {
	for lease := first; lease != nil; lease = lease.next {
		if bytes.Equal(lease.key, key) && isMatch(lease) {
			matches = append(matches, lease)
		}
	}
	return matches
}

// findByToken returns the handles of one lease. ResumeLease can make several.
func (x leaseIndex) findByToken(key []byte, token uint64) []*Lease {
	list, hasToken := x[xxh3.Hash(key)], func(lease *Lease) bool { return lease.token == token }
	return appendMatches(appendMatches(nil, list.first, key, hasToken), list.shared[token], key, hasToken)
}

// findMatching returns the exclusive and the shared handles of key that isMatch accepts, newest first.
func (x leaseIndex) findMatching(key []byte, isMatch func(*Lease) bool) []*Lease {
	list := x[xxh3.Hash(key)]
	matches := appendMatches(nil, list.first, key, isMatch)
	for _, first := range list.shared {
		matches = appendMatches(matches, first, key, isMatch)
	}
	slices.SortFunc(matches, func(a, b *Lease) int { return cmp.Compare(b.taskID, a.taskID) })
	return matches
}
