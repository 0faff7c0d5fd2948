package sim

import (
	"encoding/binary"
	"time"

	"github.com/epochkv/epochkv/internal/memory/fifo"
	"github.com/epochkv/epochkv/internal/wire"
)

// These are the values of internal/host/reactor and of the Go client.
const (
	maxRequestDuration   = 50 * time.Millisecond
	minIterationInterval = 500 * time.Microsecond
	writeWindowDuration  = 3 * time.Millisecond
)

type packetKind uint8

const (
	packetTCP packetKind = iota
	packetUDP
	packetKindCount
)

// costs holds the CPU times of a node's work, and the bounds that scale with them.
type costs struct {
	// receivedPacket and sentPacket are for clients' packets, and include encryption.
	receivedPacket, sentPacket           [packetKindCount]time.Duration
	receivedPeerPacket, sentPeerPacket   time.Duration
	request, frameByte                   time.Duration
	fullHandshake, join                  time.Duration
	joinedConnection                     time.Duration
	maxRequestCount, maxListenQueueCount int
	// logEntry is what each copy pays to replicate, log and apply an entry.
	logEntry time.Duration
	// handshakeBurst is the time for which queued handshakes can keep the core from the next iteration.
	handshakeBurst time.Duration
}

// newCosts returns the costs on one core that is slowdown times slower than a real one, for a cluster with that many
// times fewer clients. Peers' packets do not get dearer, because time and not the number of clients bounds their rate.
// journal/simulated-peak.md derives the values.
func newCosts(slowdown float64) costs {
	scale := func(microseconds, factor float64) time.Duration {
		return time.Duration(microseconds * factor * float64(time.Microsecond))
	}
	return costs{
		receivedPacket:     [...]time.Duration{packetTCP: scale(5, slowdown), packetUDP: scale(3.5, slowdown)},
		sentPacket:         [...]time.Duration{packetTCP: scale(15, slowdown), packetUDP: scale(8, slowdown)},
		receivedPeerPacket: scale(5, min(slowdown, 1)), sentPeerPacket: scale(15, min(slowdown, 1)),
		request: scale(6, slowdown), frameByte: scale(0.002, slowdown), logEntry: scale(8, slowdown),
		fullHandshake: scale(2000, slowdown), join: scale(30, slowdown),
		joinedConnection: scale(300, slowdown), maxRequestCount: int(512 / slowdown), maxListenQueueCount: int(4096 / slowdown),
	}
}

// freeCosts lets a large cluster start and end quickly.
var freeCosts = costs{maxRequestCount: 1 << 30, maxListenQueueCount: 1 << 30}

// usage is the work of a machine's meters.
type usage struct {
	// cpuTime includes handshakeTime.
	cpuTime, handshakeTime time.Duration
}

// meter makes a processor charge calibrated costs, and run handshakes. Its methods do nothing on a nil meter.
type meter struct {
	processor *processor
	costs     *costs
	// listenQueue holds the first steps of handshakes. acceptedSteps holds the second ones, which go first.
	listenQueue, acceptedSteps fifo.Queue[handshakeStep]
}

type handshakeStep struct {
	remainingCost time.Duration
	onDone        func()
}

// attachMeter gives p a processor with a meter, if its machine has costs.
func (p *process) attachMeter() {
	if costs := p.machine.costs; costs != nil {
		p.processor = newProcessor(p)
		p.processor.meter = &meter{processor: p.processor, costs: costs}
	}
}

func (p *process) getMeter() *meter {
	if p.processor == nil {
		return nil
	}
	return p.processor.meter
}

// charge also delays the further output of the iteration by cost.
func (m *meter) charge(cost time.Duration) {
	machine := m.processor.process.machine
	m.processor.cost += cost
	machine.meteredUsage.cpuTime += cost
	machine.sendDelay = m.processor.getElapsedTime()
}

// packetWindow approximates the client's write window: the frames of a connection within its duration share a packet.
type packetWindow struct{ endsAt time.Duration }

func (w *packetWindow) addFrame(now time.Duration) (startsPacket bool) {
	if startsPacket = now >= w.endsAt; startsPacket {
		w.endsAt = now + writeWindowDuration
	}
	return startsPacket
}

// getReadCost returns the cost of receiving a request, which precedes its wait in the queue.
func (m *meter) getReadCost(kind packetKind, startsPacket bool) time.Duration {
	if m == nil || !startsPacket {
		return 0
	}
	return m.costs.receivedPacket[kind]
}

func (m *meter) chargeRequest(readCost time.Duration) {
	if m != nil {
		m.charge(m.costs.request + readCost)
	}
}

// chargeJoin covers both packets, and the derivation of the key.
func (m *meter) chargeJoin() {
	if m != nil {
		m.charge(m.costs.join)
	}
}

func (m *meter) chargeResponse(kind packetKind, startsPacket bool) {
	if m != nil && startsPacket {
		m.charge(m.costs.sentPacket[kind])
	}
}

// chargeSentMessage returns the number of log entries in envelope. The owner pays half of logEntry for each replica.
func (m *meter) chargeSentMessage(envelope *wire.Envelope) (entryCount int) {
	if m == nil {
		return 0
	}
	const lengthOffset, headerBytes = 8, 12 // The encoding of replication.Log.
	for _, item := range envelope.Peer.GetAppends() {
		for entries := item.Entries; len(entries) > 0; entryCount++ {
			entries = entries[headerBytes+binary.LittleEndian.Uint32(entries[lengthOffset:]):]
		}
	}
	m.charge(m.costs.sentPeerPacket + time.Duration(entryCount)*m.costs.logEntry/2)
	return entryCount
}

func (m *meter) chargeReceivedMessage(entryCount int) {
	if m != nil {
		m.charge(m.costs.receivedPeerPacket + time.Duration(entryCount)*m.costs.logEntry)
	}
}

func (m *meter) countHandshakeSteps() int {
	if m == nil {
		return 0
	}
	return m.listenQueue.Len() + m.acceptedSteps.Len()
}

func (m *meter) addHandshakeStep(queue *fifo.Queue[handshakeStep], cost time.Duration, onDone func()) {
	queue.Push(handshakeStep{cost, onDone})
	m.processor.scheduleIteration()
}

// finishIteration runs handshakes for as long as the iteration has taken, as the server's pacing of accepts intends,
// or for handshakeBurst or the rest of minIterationInterval if that is longer.
func (m *meter) finishIteration() {
	c, p := m.processor, m.processor.process
	for end := max(2*c.cost, c.cost+m.costs.handshakeBurst, minIterationInterval); c.cost < end && m.countHandshakeSteps() > 0 && !p.isDead; {
		queue := &m.acceptedSteps
		if queue.Len() == 0 {
			queue = &m.listenQueue
		}
		step := queue.At(0)
		cost := min(step.remainingCost, end-c.cost)
		m.charge(cost)
		p.machine.meteredUsage.handshakeTime += cost
		if step.remainingCost -= cost; step.remainingCost == 0 {
			queue.Pop().onDone()
		}
	}
	c.cost, p.machine.sendDelay = max(c.cost, minIterationInterval), 0
}
