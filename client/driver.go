package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/clock"
	"github.com/epochkv/epochkv/internal/latency"
	"github.com/epochkv/epochkv/internal/transport"
)

// driver runs a clientcore.Core on real connections and the real clock. It has no goroutine of its own: whichever goroutine
// holds the mutex runs the core, and then does the writes and callbacks that this has queued.
type driver struct {
	dialer transport.Dialer
	// poller is nil if each connection has a goroutine.
	poller             *Poller
	isSingleConnection bool
	machine            *clock.Machine
	clock              *clock.Clock
	// getWriteInterval is Config.GetWriteInterval.
	getWriteInterval func() time.Duration
	// ctx ends when the driver closes.
	ctx    context.Context
	cancel context.CancelFunc
	// hasDialTimedOut describes the dial that ended last.
	hasDialTimedOut atomic.Bool

	// submitted lists the calls that submit has collected, newest first.
	submitted  atomic.Pointer[call]
	liveLeases leaseSet

	mutex sync.Mutex
	core  *clientcore.Core
	// now is sampled when the mutex is taken.
	now         time.Duration
	connections map[string]*connection
	// datagramSockets holds the sockets for IPv4 and IPv6. Neither is opened while isTCPOnly.
	datagramSockets [2]datagramSocket
	isTCPOnly       bool
	// timer runs all timers of the core. It is set for timerDeadline, or stopped if that is 0.
	timer         *time.Timer
	timerDeadline time.Duration
	// unflushed lists the connections that have queued frames and no writer.
	unflushed []*connection
	// firstFinished and lastFinished delimit the list of calls whose callbacks are due.
	firstFinished, lastFinished *call
}

func newDriver(dialer transport.Dialer, poller *Poller, config clientcore.Config) *driver {
	d := &driver{dialer: dialer, poller: poller, isSingleConnection: config.SingleConnection, connections: map[string]*connection{}}
	d.setMachine(clock.System)
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.core = clientcore.New(coreHost{d}, config)
	return d
}

// coreHost implements clientcore.Host without exporting its methods from Client.
type coreHost struct{ *driver }

func (h coreHost) Now() time.Duration { return h.now }

func (h coreHost) Send(address string, request *api.Request) {
	target := h.connections[address]
	if target == nil {
		target = h.connect(address)
	}
	target.queueRequest(request)
}

func (h coreHost) Disconnect(address string) {
	if target := h.connections[address]; target != nil {
		delete(h.connections, address)
		target.isDisconnected = true
		target.cancel()
	}
}

func (d *driver) connect(address string) *connection {
	if d.isSingleConnection {
		for _, previous := range d.connections {
			previous.cancel()
		}
	}
	ctx, cancel := context.WithCancel(d.ctx)
	target := &connection{driver: d, address: address, cancel: cancel}
	target.output.Pacer, target.output.SendDelay = &target.pacer, &latency.ClientSend
	d.connections[address] = target
	dialer := d.dialer
	dialer.HasRenewals = d.core.HasRenewals()
	go target.run(ctx, dialer)
	return target
}

// setMachine selects the clocks. It must precede the first request.
func (d *driver) setMachine(machine *clock.Machine) {
	d.machine, d.clock = machine, machine.NewHolderClock()
}

func (d *driver) readClock() time.Duration { return d.clock.Now() }

func (d *driver) lock() {
	d.mutex.Lock()
	d.now = d.readClock()
}

// unlock releases the mutex, and then starts the writes and runs the callbacks that were queued under it.
func (d *driver) unlock() {
	if len(d.unflushed) > 0 {
		// Checking after a request keeps connections from accumulating, and an idle client needs no timer.
		d.core.CloseUnusedConnections()
	}
	d.updateTimer()
	var storage [4]*connection
	unflushed := append(storage[:0], d.unflushed...)
	for _, target := range unflushed {
		target.window.observeWrite(d.now)
	}
	clear(d.unflushed)
	d.unflushed = d.unflushed[:0]
	finished, now := d.firstFinished, d.now
	d.firstFinished, d.lastFinished = nil, nil
	d.mutex.Unlock()

	for _, target := range unflushed {
		target.flush(now)
	}
	for finished != nil {
		current := finished
		finished, current.next = current.next, nil
		current.deliver()
	}
}

// addFinished queues the delivery of finished until the mutex is released.
func (d *driver) addFinished(finished *call) {
	if d.lastFinished == nil {
		d.firstFinished = finished
	} else {
		d.lastFinished.next = finished
	}
	d.lastFinished = finished
}

// updateTimer leaves a timer that is too early as it is, so a busy client resets it only when it fires.
func (d *driver) updateTimer() {
	deadline, exists := d.core.GetNextDeadline()
	switch {
	case !exists && d.timerDeadline != 0:
		d.timer.Stop()
		d.timerDeadline = 0
	case exists && (d.timerDeadline == 0 || deadline < d.timerDeadline):
		d.timerDeadline = max(deadline, 1)
		// The mutex can have been held for long since d.now.
		if delay := deadline - d.readClock(); d.timer == nil {
			d.timer = time.AfterFunc(delay, d.handleTimer)
		} else {
			d.timer.Reset(delay)
		}
	}
}

// handleTimer runs the core's due timers, and sets the runtime timer again. It may be called at any time.
func (d *driver) handleTimer() {
	d.lock()
	defer d.unlock()
	d.timerDeadline = 0
	d.core.Tick()
}

func (d *driver) close() {
	d.lock()
	d.core.Close()
	d.closeDatagramSockets()
	d.unlock()
	d.cancel()
}
