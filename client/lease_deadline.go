package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

// A Lease ends at its deadline without the driver's mutex, which other operations can hold for longer than the margin
// between that deadline and the next holder's grant.

// deadlineTimerDelay lets the core's own timer run first, because its error also describes the failed renewal.
const deadlineTimerDelay = time.Millisecond

// leaseSet holds the live handles of a Client.
type leaseSet struct {
	mutex  sync.Mutex
	leases map[*Lease]struct{}
	// unsubscribeFromDrift is set while leases is not empty.
	unsubscribeFromDrift func()
}

// addLease keeps all timers on the holder's clock, through a suspend too, until removeLease.
func (d *driver) addLease(lease *Lease) {
	set := &d.liveLeases
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if len(set.leases) == 0 {
		set.leases, set.unsubscribeFromDrift = map[*Lease]struct{}{}, d.machine.SubscribeToDrift(d.handleDrift)
	}
	set.leases[lease] = struct{}{}
}

func (d *driver) removeLease(lease *Lease) {
	set := &d.liveLeases
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if delete(set.leases, lease); len(set.leases) == 0 {
		set.unsubscribeFromDrift()
	}
}

// handleDrift must not wait for the driver's mutex, because one goroutine notifies all Clients.
func (d *driver) handleDrift() {
	d.clock.TakeSample() // The notification is not repeated, and the last sample can precede the suspend.
	go d.handleTimer()
	d.liveLeases.mutex.Lock()
	leases := slices.Collect(maps.Keys(d.liveLeases.leases))
	d.liveLeases.mutex.Unlock()
	for _, lease := range leases {
		lease.resetTimer()
	}
}

func (l *Lease) getRemainingTime() time.Duration {
	return time.Duration(l.deadline.Load()) - l.client.readClock()
}

// extendDeadline follows a renewal. The caller holds the driver's mutex.
func (l *Lease) extendDeadline() {
	if l.ctx.Err() == nil {
		l.deadline.Store(int64(l.core.Deadline()))
		l.resetTimer()
	}
}

func (l *Lease) resetTimer() { l.timer.Reset(l.getRemainingTime() + deadlineTimerDelay) }

func (l *Lease) handleTimer() {
	if l.Err() == nil {
		l.resetTimer()
	}
}

// handleEnd follows the end of the handle in the core. The caller holds the driver's mutex.
func (l *Lease) handleEnd(cause error) {
	l.deadline.Store(min(l.deadline.Load(), int64(l.core.Deadline())))
	l.cancel(cause)
	l.timer.Stop()
	l.client.removeLease(l)
}

// checkDeadline cancels the context if the deadline has passed. It does not wait for the driver's mutex.
func (l *Lease) checkDeadline() {
	d := l.client.driver
	d.clock.CheckForSuspend()
	if l.ctx.Err() != nil || l.getRemainingTime() > 0 {
		return
	}
	if d.mutex.TryLock() {
		d.now = d.readClock()
		_ = l.core.Err() // It calls handleEnd, unless a renewal has just succeeded.
		d.unlock()
		return
	}
	l.cancel(l.core.NewUnconfirmedError())
	go func() { // The mutex's holder has an earlier time, by which it may still accept a renewal.
		d.lock()
		defer d.unlock()
		l.core.Expire()
	}()
}

// leaseContext checks the clock in Err, so that a process that wakes from a pause does not depend on its timers.
type leaseContext struct {
	context.Context
	lease *Lease
}

func (c leaseContext) Err() error {
	c.lease.checkDeadline()
	return c.Context.Err()
}
