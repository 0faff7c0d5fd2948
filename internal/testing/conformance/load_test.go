package conformance

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	loadTagCount     = 12
	workersPerClient = 3
	thinkTime        = 20 * time.Millisecond
	// Of the leases that no fault may end, each partition has some.
	keptLeaseCount = 24
	keptTTL        = 8 * time.Second
	// contendedTTL is short enough for a fault to end the contended locks.
	contendedTTL = time.Second
	// targetKey is a key of the load. The cases disturb its owner.
	targetKey = recordedPrefix + "{0}/a"
)

// load is two clients that read, write, watch, contend for locks and keep leases. Every call on a key must be answered.
type load struct {
	run     *run
	callers []*caller
	leases  []*lease
	// attached is a lease of a session among leases.
	attached *lease

	watchHandle    string
	watchStartedAt time.Duration
	isStopped      atomic.Bool
	workerWaits    []func()
	// answerCount and grantCount count the workers' calls on keys, and their grants of contended locks.
	answerCount, grantCount atomic.Int64
}

// loadLinkName is the end of the links of the load's clients.
const loadLinkName = "load"

func (r *run) startLoad(ttl time.Duration) *load {
	l := &load{run: r, callers: []*caller{r.connectThrough(loadLinkName), r.connectThrough(loadLinkName)}}
	first := l.callers[0]
	l.watchHandle, l.watchStartedAt = first.startWatch(recordedPrefix, true), r.readClock()
	for index := range keptLeaseCount {
		l.leases = append(l.leases, l.callers[index%len(l.callers)].acquire(ttl, command{Key: fmt.Sprintf("kept/{%d}", index)}))
	}
	session := first.acquire(ttl, command{Op: "open_session", Key: "session/{0}"})
	l.leases, l.attached = append(l.leases, session), first.acquire(ttl, command{Key: "attached", Session: session.handle})
	for _, c := range l.callers {
		for range workersPerClient {
			l.startWorker(func() { l.callRandomKey(c) })
			l.startWorker(func() { l.contendForLock(c) })
		}
	}
	l.waitForProgress()
	return l
}

func (l *load) startWorker(step func()) {
	l.workerWaits = append(l.workerWaits, l.run.startTask(func() {
		for ; !l.isStopped.Load(); l.run.sleep(thinkTime) {
			step()
		}
	}))
}

func (l *load) callRandomKey(c *caller) {
	prefix := fmt.Sprintf("%s{%d}/", recordedPrefix, rand.IntN(loadTagCount))
	key, otherKey := prefix+"a", prefix+"b"
	version := l.requireAnswer(c, command{Op: "get", Key: key}).Record.Version
	swap := command{Op: "put", Key: key, Value: l.run.newName("value"), IfVersion: version, IfAbsent: version == 0}
	requests := []command{
		swap,
		{Op: "put", Key: key, Value: swap.Value},
		{Op: "delete", Key: key},
		{Op: "list", Key: prefix},
		{
			Op: "transaction", Conditions: []command{{Key: key, IfVersion: version, IfAbsent: version == 0}},
			Operations: []command{{Op: "get", Key: otherKey}, {Op: "put", Key: key, Value: swap.Value}, {Op: "put", Key: otherKey, Value: swap.Value}},
		},
	}
	l.requireAnswer(c, requests[rand.IntN(len(requests))])
}

func (l *load) requireAnswer(c *caller, request command) reply {
	answer := c.call(request)
	l.run.require(answer.Error == "" || answer.Error == errorNotFound || answer.Error == errorConditionFailed,
		"%s: reply %s, expected the owner's answer", formatMessage(request), formatMessage(answer))
	l.answerCount.Add(1)
	return answer
}

// contendForLock takes one key exclusively, as a reader, or as a semaphore. Its tag is that of targetKey.
func (l *load) contendForLock(c *caller) {
	modes := []command{{}, {IsShared: true}, {Permits: 2}}
	request := modes[rand.IntN(len(modes))]
	request.Key, request.Waits = "contended/{0}", true
	held, answer := c.tryAcquire(contendedTTL, request)
	l.run.require(held != nil, "%s: reply %s, expected a grant", formatMessage(request), formatMessage(answer))
	l.grantCount.Add(1)
	l.run.sleep(thinkTime)
	held.endHold()
	c.call(command{Op: "release", Handle: held.handle}) // It fails if a fault has outlasted contendedTTL.
}

// waitForProgress waits for more calls and grants than can be in progress.
func (l *load) waitForProgress() {
	answerCount, grantCount := l.answerCount.Load()+100, l.grantCount.Load()+10
	l.run.waitUntil("further answers and grants", func() bool { return l.answerCount.Load() > answerCount && l.grantCount.Load() > grantCount })
}

// requireRecovery requires that the clients work again, and have lost no lease.
func (l *load) requireRecovery() {
	l.run.waitForRenewals(l.leases...)
	l.attached.requireValid()
	l.waitForProgress()
}

// finish stops the workers. It reads and writes each key once more, and records the watch once that has caught up.
func (l *load) finish() {
	r, first := l.run, l.callers[0]
	l.isStopped.Store(true)
	for _, waitForEnd := range l.workerWaits {
		waitForEnd()
	}
	first.requireSuccess(command{Op: "list", Key: recordedPrefix})
	r.runConcurrently(2*loadTagCount, func(index int) {
		key := fmt.Sprintf("%s{%d}/%c", recordedPrefix, index/2, 'a'+index%2)
		l.requireAnswer(first, command{Op: "get", Key: key})
		first.requireSuccess(command{Op: "put", Key: key, Value: "last"})
	})
	r.waitUntil("the watch's event for each last put", func() bool {
		ends := r.adapter.listEvents(l.watchHandle, "end")
		r.require(len(ends) == 0, "the watch has ended: %s", formatMessage(ends))
		lastCount := 0
		for _, event := range r.adapter.listEvents(l.watchHandle, "change") {
			if event.Record.Value == "last" {
				lastCount++
			}
		}
		return lastCount >= 2*loadTagCount
	})
	r.recordWatch(first.id, l.watchHandle, l.watchStartedAt)
	for _, kept := range l.leases {
		kept.requireValid()
	}
}
