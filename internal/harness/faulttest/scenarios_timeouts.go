package faulttest

import (
	"fmt"
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/history"
)

// repeater repeats a call with one timeout.
type repeater struct {
	*caller
	timeout    time.Duration
	newRequest func() *api.Request
}

// repeatUntilSuccess returns the time of the first success, or the time at which it has given up after maxOutage.
func (c repeater) repeatUntilSuccess() time.Duration {
	r := c.run
	for deadline := r.readClock() + maxOutage; r.readClock() < deadline && r.ctx.Err() == nil; {
		operation, _ := c.call(c.newRequest(), c.timeout)
		if operation.Outcome == history.OutcomeOK {
			return operation.Return
		}
	}
	r.addFailure("no call of %s has succeeded within %v", c.name, maxOutage)
	return r.readClock()
}

// runShortTimeout compares clients whose calls end before they could suspect the owner with one whose call waits.
func runShortTimeout(r *run) {
	// maxLag covers a poll interval, a timeout, and the scheduling delays of a loaded machine.
	const maxLag = time.Second
	r.start(r.newSetup(4))
	newRead := func() *api.Request { return newGetRequest(probeKey) }
	newWrite := func() *api.Request { return newPutRequest(probeKey, valueBytes) }
	repeaters := []repeater{{r.probe, requestTimeout, newWrite}, {r.newCaller("200ms writer"), 200 * time.Millisecond, newWrite}}
	for _, timeout := range []time.Duration{20 * time.Millisecond, 70 * time.Millisecond, 200 * time.Millisecond} {
		repeaters = append(repeaters, repeater{r.newCaller(fmt.Sprintf("%v reader", timeout)), timeout, newRead})
	}
	var longestLag time.Duration
	for round := range chooseForm(r, 2, 12) {
		for _, c := range repeaters {
			c.requireSuccess(c.newRequest())
		}
		silence, undo := r.pause, r.resume
		if round%2 == 1 {
			silence, undo = r.isolate, r.heal
		}
		target := r.getTarget()
		faultAt := silence(target.Owner)
		servedAt := make([]time.Duration, len(repeaters))
		var group sync.WaitGroup
		for index, c := range repeaters {
			group.Go(func() { servedAt[index] = c.repeatUntilSuccess() })
		}
		group.Wait()
		for index, c := range repeaters {
			lag := servedAt[index] - servedAt[0]
			longestLag = max(longestLag, lag)
			r.expect(lag <= maxLag, "%s was served %v after the fault, and a waiting call after %v",
				c.name, servedAt[index]-faultAt, servedAt[0]-faultAt)
		}
		r.waitForFailover(target)
		undo(target.Owner)
		r.waitUntilHealthy()
	}
	r.addDuration("max_short_timeout_lag", longestLag)
}
