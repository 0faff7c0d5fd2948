package kv

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestIdleWatchGetsAnEventThatPrecedesItsReturnAfterAFailover(t *testing.T) {
	owner := newTestOwner(t)
	watch := newPrefixWatch("idle/", owner.put("other", "").Version)
	owner.park(watch)
	owner.exceedHistoryLimit(&api.Request{Operation: opPut, Key: []byte("busy")})
	owner.resign() // The watcher gets no response, as in a crash.
	successor := takeOver(t, owner.store, owner.now)
	successor.put("idle/key", "")
	var response api.Response
	if successor.evaluator.Evaluate(watch, &response, CallRef{}, successor.now, true); len(response.Events) != 1 {
		t.Errorf("the watch has status %v and %d events, expected 1 event", response.Status, len(response.Events))
	}
}

func TestWokenWatchersGetALargeEventFromTheNextOwner(t *testing.T) {
	owner, replica, watch := newTestOwner(t), New(allHashes), newPrefixWatch("key", 0)
	for range 100 {
		owner.park(watch)
	}
	owner.put("key", string(make([]byte, api.MaxValueBytes)))
	owner.applyThrough(replica, owner.getTailIndex())
	successor := takeOver(t, replica, owner.now+500*time.Millisecond)
	successor.put("other", "")
	var response api.Response
	if successor.evaluator.Evaluate(watch, &response, CallRef{}, successor.now, true); len(response.Events) != 1 {
		t.Errorf("the watch has status %v and %d events, expected 1 event", response.Status, len(response.Events))
	}
}
