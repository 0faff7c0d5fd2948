package sim

import (
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/controller"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/wire"
)

// process is one run of a node or a controller member. It implements host.Host.
type process struct {
	executor
	machine *machine
	// program takes the input for node or member, whichever is not nil.
	program host.Process
	node    *node.Node
	member  *controller.Member

	// configuredControllers holds the controller members as of the start.
	configuredControllers []*machine
	// connections is indexed by host.Connection - 1.
	connections []*connection
	// sessions is nil unless the process is a node, and clients use datagrams.
	sessions   *sessionServer
	diskQueues [host.QueueCount][]diskJob
	// strandQueues is indexed by strand.
	strandQueues [1 + host.MaxStrandCount]strandQueue
	isFlushDue   bool
	// transfersEndAt is the end of the writes of the transfer queues, which share the throughput of the disk.
	transfersEndAt time.Duration
	// mayFail is set once a fault has given the process a reason to stop with an error.
	mayFail bool
	// onExit, if set, runs once the process has stopped itself.
	onExit func()
	// checkedViews holds the copies as the observer last saw them.
	checkedViews []node.CopyView
	// onTick and onFlush are bound once, since they are most of the events.
	onTick, onFlush func()
}

type diskJob struct {
	work func() error
	done func(error)
}

func newProcess(m *machine) *process {
	s := m.simulation
	p := &process{machine: m, executor: executor{simulation: s, clock: newClock(&s.scheduler, s.config.maxDrift)}}
	p.afterInput = p.requestFlush
	p.attachMeter()
	tick := func() {
		s.schedule(host.TickInterval, p.onTick)
		p.program.Tick()
	}
	p.onTick = func() { p.run(tick) }
	p.onFlush = func() {
		if p.isFlushDue = false; p.isPaused {
			p.run(func() {})
		} else {
			p.flush()
		}
	}
	return p
}

// requestFlush sometimes defers the Flush, so that inputs form batches and a fault can come before it.
func (p *process) requestFlush() {
	s := p.simulation
	switch {
	case p.isFlushDue:
	case s.drawBool(s.config.batchProbability):
		p.isFlushDue = true
		s.schedule(s.drawDelay(s.config.latency), p.onFlush)
	default:
		p.flush()
	}
}

func (p *process) flush() {
	if p.isDead {
		return
	}
	p.program.Flush()
	if p.node != nil && !p.isDead {
		p.simulation.observer.checkCopies(p)
	}
}

// Send implements host.Host.
func (p *process) Send(address string, channel host.Channel, message host.Message) {
	s := p.simulation
	to := s.machinesByAddress[address]
	if to == nil {
		s.fail("%s sent a message to the unknown address %q", p.machine.name, address)
	}
	switch {
	case p.isDead:
	case channel == host.ChannelHeartbeat:
		s.sendHeartbeat(p.machine.getLink(&to.endpoint), to, encodeMessage(message))
	default:
		s.observer.observeMessage(p.machine, to, message.(*wire.Envelope))
		s.sendMessage(p, to, channel, message.(*wire.Envelope))
	}
}

// Reply implements host.Host.
func (p *process) Reply(connection host.Connection, payload []byte) {
	if p.isDead {
		return
	}
	if p.processor.chargeFrame(payload); datagram.IsSession(connection) {
		p.sessions.sendResponse(connection, payload)
	} else {
		p.connections[connection-1].sendResponse(payload)
	}
}

// SubmitJob implements host.Host.
func (p *process) SubmitJob(queue host.Queue, work func() error, done func(error)) {
	if p.diskQueues[queue] = append(p.diskQueues[queue], diskJob{work, done}); len(p.diskQueues[queue]) == 1 {
		p.scheduleDiskJob(queue)
	}
}

func (p *process) drawDiskLatency() time.Duration {
	s, m := p.simulation, p.machine
	if s.isActive(m.slowUntil) {
		return s.drawDelay(m.slowLatency)
	}
	return s.drawDelay(s.config.diskLatency / 2)
}

// scheduleDiskJob runs the first job of queue. Its effect and its completion are separate events, so a fault can part them.
func (p *process) scheduleDiskJob(queue host.Queue) {
	s, m := p.simulation, p.machine
	s.schedule(p.drawDiskLatency(), func() {
		if p.isDead {
			return
		}
		if p.isPaused || s.isActive(m.stalledUntil) {
			s.schedule(host.TickInterval, func() { p.scheduleDiskJob(queue) })
			return
		}
		job, writtenBytes := p.diskQueues[queue][0], m.disk.WrittenBytes()
		err := m.runOnDisk(job.work)
		if m.disk.IsCrashed() {
			m.finishDiskCrash()
			return
		}
		p.mayFail = p.mayFail || err != nil && m.hasDiskFault
		transferTime := m.getTransferTime(m.disk.WrittenBytes() - writtenBytes)
		if queue >= host.QueueTransfers {
			p.transfersEndAt = max(p.transfersEndAt, s.now) + transferTime
			transferTime = p.transfersEndAt - s.now
		}
		s.schedule(p.drawDiskLatency()+transferTime, func() {
			if p.diskQueues[queue] = p.diskQueues[queue][1:]; len(p.diskQueues[queue]) > 0 {
				p.scheduleDiskJob(queue)
			}
			p.run(func() { job.done(err) })
		})
	})
}

// Stop implements host.Host.
func (p *process) Stop(err error) {
	if p.isDead {
		return
	}
	s, m := p.simulation, p.machine
	s.log("%s stops: %v", m.name, err)
	if p.node != nil && err == nil {
		s.observer.checkCopies(p) // The last step can have acknowledged entries.
	}
	isTolerated := s.toleratesLostIncarnations && err != nil && strings.Contains(err.Error(), "start the node again")
	if err != nil && !p.mayFail && !m.isLeaving && !isTolerated {
		s.fail("%s stopped without a fault: %v", m.name, err)
	}
	if err != nil {
		s.counters.add("process.failure_exits", 1)
	}
	m.kill(s.drawDuration(time.Millisecond, s.config.maxFaultDuration))
	if p.onExit != nil {
		p.onExit()
	}
}
