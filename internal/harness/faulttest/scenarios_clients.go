package faulttest

import (
	"bufio"
	"context"
	"errors"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
	"github.com/epochkv/epochkv/internal/harness/history"
)

// receive requires a value from values within timeout.
func receive[T any](r *run, values <-chan T, timeout time.Duration, description string) (value T) {
	r.waitUntil(timeout, description, func() bool {
		select {
		case value = <-values:
			return true
		default:
			return false
		}
	})
	return value
}

func runLostReply(r *run) {
	const key, renewedKey = "lost/{0}/key", "lost/{0}/lease"
	r.start(r.newSetup(1))
	c := r.newCaller("retrying client")
	failOver := func() {
		owner, _ := r.failOwner(r.killOne)
		r.restart(owner)
	}
	for _, change := range []func(){failOver, func() { r.split(r.getTarget()) }} {
		r.loseReply(c, newSwapRequest(key, c.requireSuccess(newPutRequest(key, valueBytes)).Version), change)
		r.loseReply(c, newDeleteRequest(key, c.requireSuccess(newPutRequest(key, valueBytes)).Version), change)
		token := c.requireSuccess(newAcquireRequest(renewedKey, time.Minute)).Token
		r.loseReply(c, newRenewRequest(renewedKey, token), change)
		c.requireSuccess(&api.Request{Operation: api.Operation_OPERATION_LEASE_RELEASE, Key: []byte(renewedKey), Token: token})
	}
}

// loseReply drops the reply to the committed request, lets another client write the key, and lets c retry after change.
// The retry must return the first outcome, or unknown.
func (r *run) loseReply(c *caller, request *api.Request, change func()) {
	var firstVersion atomic.Uint64
	r.network.SetFilter(c.name, faultnet.Filter{OnResponse: func(response *api.Response) bool {
		if response.Status == api.Status_STATUS_OK {
			firstVersion.CompareAndSwap(0, response.Version)
		}
		return firstVersion.Load() == 0
	}})
	overwrite, ended := newPutRequest(string(request.Key), valueBytes), make(chan history.Operation, 1)
	r.addEvent("drop the reply to %v", request.Operation)
	r.tasks.Go(func() {
		operation, _ := c.call(request, requestTimeout)
		ended <- operation
	})
	r.waitUntil(maxOutage, "the reply to drop", func() bool { return firstVersion.Load() != 0 })
	r.probe.call(overwrite, requestTimeout)
	change()
	r.require(len(ended) == 0, "the request ended without a reply")
	r.network.SetFilter(c.name, faultnet.Filter{})
	operation := receive(r, ended, requestTimeout, "the retry")
	r.expect(operation.Outcome == history.OutcomeUnknown || operation.Outcome == history.OutcomeOK && operation.Result.Version == firstVersion.Load(),
		"expected version %d or an unknown outcome: %v", firstVersion.Load(), operation)
	r.waitUntilHealthy()
}

func runReconnectStorm(r *run) {
	const outage = clientOutageDuration
	s := r.newSetup(16)
	s.clientCount, s.leaseTTL = chooseForm(r, 50, 500), chooseForm(r, 12*time.Second, api.DefaultTTL)
	s.leaseCount, s.tagCount = chooseForm(r, 2, 15)*s.clientCount, 512
	r.start(s)
	r.sleep(time.Duration(r.random.Int64N(int64(s.leaseTTL / 4))))
	var links []faultnet.Link
	for _, c := range r.load.callers {
		links = append(links, faultnet.Link{From: c.name, To: faultnet.Everyone})
	}
	storm := period{start: r.addEvent("disconnect %d clients", len(links))}
	r.network.SetFault(faultnet.Fault{IsReset: true}, links...)
	r.sleep(outage)
	r.network.SetFault(faultnet.Fault{}, links...)
	storm.end = r.addEvent("let the clients return")
	r.recorder.addOutage(storm.start)
	r.sleep(s.leaseTTL - outage + time.Second) // A lease whose renewal did not get through has ended by now.
	r.load.stop()
	samples := r.recorder.listSamples(trafficNative, storm)
	median := summarize(samples).Median
	r.expect(median > outage/4, "the median wait during the outage was only %v", median)
	r.addDuration("reconnect_max_wait", summarize(r.recorder.discountOutages(samples)).Longest)
}

func runIsolatedHolder(r *run) {
	const key = "isolated"
	r.start(r.newSetup(4))
	holder := r.newCaller("holder")
	reject := func(name string) time.Duration {
		r.network.SetFilter(name, faultnet.Filter{OnRequest: func(request *api.Request) *api.Response {
			return &api.Response{CallId: request.CallId, Status: api.Status_STATUS_OVERLOADED}
		}})
		return r.addEvent("reject the requests of %s as overload", name)
	}
	var leads []time.Duration
	for round := range chooseForm(r, 2, 10) {
		ttl := time.Duration(3000+r.random.IntN(2000)) * time.Millisecond
		held, told := holder.requireLock(key, ttl), make(chan time.Duration, 1)
		context.AfterFunc(held.Context(), func() { told <- r.readClock() })
		r.tasks.Go(func() {
			sleepContext(r.ctx, ttl/3)
			[]func(string) time.Duration{r.isolate, reject}[round%2](holder.name)
		})
		next := r.probe.requireLock(key, ttl)
		r.expect(errors.Is(held.Err(), client.ErrLeaseUnconfirmed), "the holder's handle has the error %v when the contender acquires", held.Err())
		toldAt := receive(r, told, maxOutage, "the end of the holder's context")
		r.expect(toldAt < next.start, "the holder was told at %v, after the contender had acquired at %v", toldAt, next.start)
		leads = append(leads, next.start-toldAt)
		held.record()

		r.heal(holder.name)
		r.network.SetFilter(holder.name, faultnet.Filter{})
		holder.requireSuccess(newPutRequest(probeKey, valueBytes))
		r.expect(errors.Is(held.Err(), client.ErrLeaseUnconfirmed), "the holder's handle has the error %v after its return", held.Err())
		r.requireNoError(next.release())
	}
	median, _, _ := getQuantiles(leads)
	r.addDuration("told_before_contender_median", median)
	r.addDuration("told_before_contender_min", leads[0])
}

// runPausedWaiter releases the lock before the paused waiter's ticket expires, which sends it a grant, and then after.
func runPausedWaiter(r *run) {
	const key, ttl = "awaited", 1500 * time.Millisecond
	r.start(r.newSetup(4))
	for _, releaseDelay := range []time.Duration{0, 2 * ttl} {
		first := r.probe.requireLock(key, api.DefaultTTL)
		waiter, tokens := r.startWaiter(key, ttl)
		pausedAt := r.addEvent("pause the waiter")
		r.requireNoError(waiter.Signal(syscall.SIGSTOP))
		r.sleep(releaseDelay)
		r.requireNoError(first.release())
		next := r.probe.requireLock(key, api.DefaultTTL)
		r.require(next.start-pausedAt > ttl/2, "the lock passed the waiter after only %v", next.start-pausedAt)
		r.addEvent("resume the waiter")
		r.requireNoError(waiter.Signal(syscall.SIGCONT))
		r.sleep(ttl)
		r.require(len(tokens) == 0, "the waiter ran its command, or exited, while another client held the lock")
		r.requireNoError(next.release())
		token := receive(r, tokens, maxOutage, "the waiter's command")
		r.expect(token > next.Token(), "the waiter's command has token %d, expected more than %d", token, next.Token())
	}
}

// startWaiter runs `epochkv lock`, and returns once it is in the queue. tokens gets the token of its command, or 0 if it exits without one.
func (r *run) startWaiter(key string, ttl time.Duration) (_ *os.Process, tokens <-chan uint64) {
	const name = "waiter"
	var isQueued atomic.Bool
	r.network.SetFilter(name, faultnet.Filter{OnRequest: func(request *api.Request) *api.Response {
		isQueued.CompareAndSwap(false, request.Operation == api.Operation_OPERATION_LOCK_WAIT)
		return nil
	}})
	executable, err := os.Executable()
	r.requireNoError(err)
	command := exec.CommandContext(r.ctx, executable, "lock", key, "--ttl", ttl.String(),
		"--endpoints", strings.Join(r.listEndpoints(name), ","), "--", "printenv", "EPOCHKV_TOKEN")
	output, err := command.StdoutPipe()
	r.requireNoError(err)
	r.requireNoError(command.Start())
	printed := make(chan uint64, 1)
	r.tasks.Go(func() {
		line, _ := bufio.NewReader(output).ReadString('\n')
		token, _ := strconv.ParseUint(strings.TrimSpace(line), 10, 64)
		printed <- token
		_ = command.Wait() // The token says whether it has succeeded.
	})
	r.waitUntil(maxOutage, "the waiter to join the queue", isQueued.Load)
	return command.Process, printed
}

// runSlowWatcher stalls the watchers once within the history that the nodes keep, and once beyond it.
func runSlowWatcher(r *run) {
	const largeValueBytes, overflowBytes = 256 << 10, 128 << 20
	r.start(r.newSetup(2))
	for _, writtenBytes := range []int{largeValueBytes, overflowBytes} {
		r.stallWatchers(func() {
			for range writtenBytes / largeValueBytes {
				r.probe.requireSuccess(newPutRequest(targetKey, largeValueBytes))
			}
			owner, _ := r.failOwner(r.killOne)
			r.restart(owner)
			r.waitUntilHealthy()
			r.split(r.getTarget())
			version := r.probe.requireSuccess(newPutRequest(targetKey, valueBytes)).Version
			r.sleep(time.Second)
			for _, w := range r.load.watchers {
				r.require(w.getVersion(targetKey) < version, "%s kept reading", w.name)
			}
		})
		r.requireWatchersInSync()
		for _, w := range r.load.watchers {
			lossCount := w.countWatches() - 1
			r.expect((lossCount > 0) == (writtenBytes == overflowBytes), "%s was told of %d losses of history after %d bytes", w.name, lossCount, writtenBytes)
		}
	}
}

func (r *run) stallWatchers(during func()) {
	r.addEvent("the watchers stop reading")
	for _, w := range r.load.watchers {
		w.gate.Lock()
		defer w.gate.Unlock()
	}
	during()
	r.addEvent("the watchers read again")
}
