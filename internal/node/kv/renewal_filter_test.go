package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

func TestRenewalsOfOtherKeysDoNotEndTheWatchOfALargePrefix(t *testing.T) {
	owner := newTestOwner(t)
	for index := range 1000 {
		owner.put(fmt.Sprint("{tag}config/", index), "")
		lease := owner.enqueue(fmt.Sprint("{tag}config/lease/", index))
		if index%4 != 0 {
			owner.call(&api.Request{Operation: opRelease, Key: fmt.Append(nil, "{tag}config/lease/", index), Token: lease.Token}, statusOK)
		}
	}
	inner, outer := owner.enqueue("{tag}config/z"), owner.enqueue("{tag}leases/1")
	owner.resign()
	left, right := owner.store.Split(childRanges[0], childRanges[1])
	owner = takeOver(t, [...]*Store{left, right}[routing.HashKey([]byte("{tag}"))>>63], 0)
	renewOuterLease := func() {
		for range 1000 {
			owner.now += 250 * time.Millisecond
			owner.call(&api.Request{
				Operation: opRenew, Key: []byte("{tag}leases/1"), Token: outer.Token, HasValue: true, Value: make([]byte, 1000),
			}, statusOK)
		}
	}
	watch := &api.Request{Operation: opWatch, Key: []byte("{tag}config/"), IsPrefix: true, AfterVersion: outer.Version}
	renewOuterLease()
	owner.call(watch, statusOK)

	owner.call(&api.Request{Operation: opRenew, Key: []byte("{tag}config/z"), Token: inner.Token}, statusOK)
	renewOuterLease()
	owner.call(watch, statusHistoryLost)
}

func TestRenewalsOfLongerKeysDoNotEndTheWatchOfOneKey(t *testing.T) {
	owner := newTestOwner(t)
	longer, released := owner.enqueue("job/10"), owner.enqueue("job/11")
	renewLongerKey := func() {
		owner.overflowHistory(&api.Request{Operation: opRenew, Key: []byte("job/10"), Token: longer.Token})
	}
	watch := &api.Request{Operation: opWatch, Key: []byte("job/1"), AfterVersion: released.Version}
	owner.call(&api.Request{Operation: opRelease, Key: []byte("job/11"), Token: released.Token}, statusOK)
	renewLongerKey()
	requireEqual(t, "event count", len(owner.call(watch, statusOK).Events), 0)

	own := owner.enqueue("job/1")
	watch.AfterVersion = own.Version
	owner.call(&api.Request{Operation: opRenew, Key: watch.Key, Token: own.Token}, statusOK)
	requireEqual(t, "event count after its own renewal", len(owner.call(watch, statusOK).Events), 1)
	renewLongerKey()
	owner.call(watch, statusHistoryLost)
	owner.call(&api.Request{Operation: opRelease, Key: watch.Key, Token: own.Token}, statusOK)
	owner.call(watch, statusHistoryLost)
}
