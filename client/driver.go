package client

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/clock"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
)

// driver runs a clientcore.Core on real connections and the real clock. It has no goroutine of its own: whichever goroutine
// holds the mutex runs the core, and then does the writes and callbacks that this has queued.
type driver struct {
	dialer transport.Dialer
	// poller is nil if each connection has a goroutine.
	poller *Poller
	// loopIndex selects the loop of poller that reads the UDP sockets and runs the timers.
	loopIndex int
	machine   *clock.Machine
	clock     *clock.Clock
	// getWriteInterval is Config.GetWriteInterval.
	getWriteInterval func() time.Duration
	// ctx ends when the driver closes.
	ctx    context.Context
	cancel context.CancelFunc

	// submitted lists the calls that submit has collected, newest first.
	submitted  atomic.Pointer[call]
	liveLeases leaseSet

	mutex sync.Mutex
	core  *clientcore.Core
	// now is sampled when the mutex is taken.
	now time.Duration
	// paths decides how the requests of links travel.
	paths *datagram.Client
	links map[string]*link
	// issuer is nil unless paths has a ticket from a verified node.
	issuer *issuerCheck
	// datagramSockets holds the sockets for IPv4 and IPv6.
	datagramSockets [2]datagramSocket
	// timer runs all timers of the core and of paths. It is set for timerDeadline, or stopped if that is 0.
	timer         *time.Timer
	timerDeadline time.Duration
	// unflushed lists the links that have queued requests and no writer, and unsealed those that wait for sealLater.
	unflushed, unsealed []*link
	// holding includes the links that hold requests. releaseAt is 0, or no later than the first of those is due.
	holding   []*link
	releaseAt time.Duration
	// firstFinished and lastFinished delimit the list of calls whose callbacks are due.
	firstFinished, lastFinished *call
}

func newDriver(dialer transport.Dialer, poller *Poller, config clientcore.Config) *driver {
	d := &driver{dialer: dialer, poller: poller, links: map[string]*link{}}
	d.paths = datagram.NewClient(pathHost{d}, rand.Reader)
	if poller != nil {
		d.loopIndex = poller.loops.ChooseLoop()
	}
	d.setMachine(clock.System)
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.core = clientcore.New(coreHost{d}, config)
	return d
}

// coreHost implements clientcore.Host without exporting its methods from Client.
type coreHost struct{ *driver }

func (h coreHost) Now() time.Duration { return h.now }

func (h coreHost) Send(address string, request *api.Request) {
	target := h.links[address]
	if target == nil {
		target = &link{driver: h.driver}
		target.path.Address, target.path.Value, h.links[address] = address, target, target
		h.paths.AddPath(&target.path)
	}
	target.queueRequest(request)
}

func (h coreHost) Disconnect(address string) {
	if target := h.links[address]; target != nil {
		h.paths.Disconnect(&target.path)
	}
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
	d.releaseDueLinks()
	if len(d.unflushed) > 0 && !d.paths.UsesPackets() {
		// Checking after a request keeps connections from accumulating, and an idle client needs no timer.
		d.core.CloseUnusedConnections()
	}
	d.updateTimer()
	var storage [4]linkWrite
	writes := storage[:0]
	for _, target := range d.unflushed {
		writes = append(writes, target.prepareWrite())
	}
	clear(d.unflushed)
	d.unflushed = d.unflushed[:0]
	finished, packets := d.firstFinished, d.paths.TakeOutput()
	d.firstFinished, d.lastFinished = nil, nil
	d.mutex.Unlock()

	datagram.SendOutput(packets, d.sendPackets)
	for _, write := range writes {
		write.finish()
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
	if pathDeadline, hasPathDeadline := d.paths.GetNextDeadline(); hasPathDeadline && (!exists || pathDeadline < deadline) {
		deadline, exists = pathDeadline, true
	}
	if d.releaseAt != 0 && (!exists || d.releaseAt < deadline) {
		deadline, exists = d.releaseAt, true
	}
	switch {
	case !exists && d.timerDeadline != 0:
		d.timer.Stop()
		d.timerDeadline = 0
	case exists && (d.timerDeadline == 0 || deadline < d.timerDeadline):
		d.timerDeadline = max(deadline, 1)
		// The mutex can have been held for long since d.now.
		if delay := deadline - d.readClock(); d.timer == nil {
			d.timer = time.AfterFunc(delay, d.getTimerFunction())
		} else {
			d.timer.Reset(delay)
		}
	}
}

// getTimerFunction leaves the timers to the Poller, if there is one, where they follow the input. In an outage, a
// goroutine for each of thousands of clients would keep it from reading the responses that end their timeouts.
func (d *driver) getTimerFunction() func() {
	if d.poller == nil {
		return d.handleTimer
	}
	return func() { d.poller.loops.Post(d.loopIndex, (*timerTask)(d)) }
}

type timerTask driver

// Run implements eventloop.Task.
func (t *timerTask) Run(*[]*transport.Outbox) (hasMoreWork bool) {
	(*driver)(t).handleTimer()
	return false
}

// handleTimer runs the core's due timers, and sets the runtime timer again. It may be called at any time.
func (d *driver) handleTimer() {
	d.lock()
	defer d.unlock()
	d.timerDeadline = 0
	d.paths.Tick(d.now)
	d.core.Tick()
}

func (d *driver) close() {
	d.lock()
	d.core.Close()
	d.paths.Close()
	d.watchIssuer(nil)
	d.cancel()
	datagram.SendOutput(d.paths.TakeOutput(), d.sendPackets)
	d.closeDatagramSockets()
	d.unlock()
}
