package datagram

import (
	"encoding/binary"
	"io"
	"net/netip"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/memory/bufferpool"
	"github.com/epochkv/epochkv/internal/memory/fifo"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

const (
	// A session is pending until its first packet, which shows that the client has the key and the source address.
	// Only pending sessions are evicted for others, so replayed joins cannot displace a client.
	maxPendingCount = 16 << 10
	pendingTimeout  = 15 * time.Second
	// idleTimeout ends the sessions of clients that have died.
	idleTimeout = 2 * time.Minute
	// sweepPeriod is the time in which Sweep visits every session.
	sweepPeriod = 10 * time.Second
	// maxAnswersPerSecond bounds the resets, refusals and answered probes, which pass no admission.
	maxAnswersPerSecond = 20_000
	// sessionConnectionBit is set in the host.Connection of a session, and in none of TCP.
	sessionConnectionBit = 1 << 63
)

// IsSession reports whether id names a session. Its lower half is then the session's index.
func IsSession(id host.Connection) bool { return id&sessionConnectionBit != 0 }

// Grant is the content of a valid ticket.
type Grant[Identity any] struct {
	Secret   []byte
	Lifetime time.Duration
	Identity Identity
}

// Gate decides who has a session in a Table.
type Gate[Identity any] interface {
	OpenTicket(sealed []byte) (Grant[Identity], Refusal)
	// GetGreeting returns the greeting of an accept.
	GetGreeting() *api.Greeting
	// Acquire reports whether the limits permit a further session. If so, Release follows the end of that session.
	Acquire(identity Identity) bool
	Release(identity Identity)
	// IsTrusted reports whether the node still trusts the authority of identity.
	IsTrusted(identity Identity) bool
}

// Stats counts the work of a Table.
type Stats struct {
	// SessionCount omits the pending sessions.
	SessionCount int
	// JoinCount counts the accepted joins, and DiscardedCount the invalid, duplicate and refused packets.
	JoinCount, DiscardedCount uint64
}

// NodeSession is a node's side of a session.
type NodeSession[Identity any] struct {
	// ID is unique in the process.
	ID       host.Connection
	Identity Identity
	// Address is the source of the join.
	Address netip.AddrPort
	// CountedPeriod is for eventloop.Reading.CountCallers.
	CountedPeriod int64

	session
	// localIP is the Batch.LocalIP of the accept.
	localIP           netip.Addr
	usedAt, expiresAt time.Duration
	// responses, which bufferpool lends, is nil unless frames wait for AppendResponses.
	responses *[]byte
	group     responseGroup
	isPending bool
	// splitsFrames is set once the client has stated a packet limit.
	splitsFrames bool
}

// Table holds the sessions of one event loop of a node. It is not safe for concurrent use.
type Table[Identity any] struct {
	Stats Stats

	gate   Gate[Identity]
	random io.Reader
	// The index of a session is its slot times tableCount, plus tableIndex.
	tableIndex, tableCount uint32
	slots                  []*NodeSession[Identity]
	freeSlots              []uint32
	lastSerial             uint32
	// pending lists the pendingCount pending sessions, oldest first, and some that no longer are.
	pending      fifo.Queue[host.Connection]
	pendingCount int
	// due lists the sessions that have responses.
	due []*NodeSession[Identity]

	sweptAt   time.Duration
	sweepSlot int
	// answersPaidAt is the time at which the answers so far are within maxAnswersPerSecond.
	answersPaidAt time.Duration
}

// NewTable returns the table with tableIndex among a node's tableCount. random must be unpredictable.
func NewTable[Identity any](gate Gate[Identity], random io.Reader, tableIndex, tableCount int) *Table[Identity] {
	return &Table[Identity]{gate: gate, random: random, tableIndex: uint32(tableIndex), tableCount: uint32(tableCount)}
}

func (t *Table[Identity]) getSlot(index uint32) *NodeSession[Identity] {
	if slot := index / t.tableCount; slot < uint32(len(t.slots)) {
		return t.slots[slot]
	}
	return nil
}

// Find returns the session with id, or nil if it has ended.
func (t *Table[Identity]) Find(id host.Connection) *NodeSession[Identity] {
	if s := t.getSlot(uint32(id)); s != nil && s.ID == id {
		return s
	}
	return nil
}

// HandlePacket may overwrite packet. It returns the request frames in it with their session, or nil.
// It adds at most one answer to output, which is no larger than packet, unless that is an authentic probe.
// output.LocalIP must be that of packet.
func (t *Table[Identity]) HandlePacket(packet []byte, source netip.AddrPort, now time.Duration, output *Batch) (*NodeSession[Identity], []byte) {
	if len(packet) >= overheadBytes {
		switch kind(packet[0]) {
		case kindJoin:
			t.handleJoin(packet, source, now, output)
			return nil, nil
		case kindRequests, kindClose, kindProbe:
			return t.handleRequests(packet, source, now, output)
		default:
		}
	}
	t.Stats.DiscardedCount++
	return nil, nil
}

func (t *Table[Identity]) handleRequests(packet []byte, source netip.AddrPort, now time.Duration, output *Batch) (*NodeSession[Identity], []byte) {
	id, isClose := getSessionID(packet), kind(packet[0]) == kindClose
	s := t.getSlot(id.getIndex())
	if s != nil && s.id == id && s.Address == source && now < s.expiresAt {
		payload, isValid := s.open(packet, headerBytes)
		switch {
		case !isValid:
			t.Stats.DiscardedCount++
			return nil, nil
		case !isClose && (!s.isPending || t.activate(s)):
			s.usedAt = now
			if limit := getSizeField(packet); limit != 0 {
				s.packetBytes, s.splitsFrames = int32(min(max(limit, minPacketBytes), MaxPacketBytes)), true
			}
			if kind(packet[0]) == kindProbe {
				if t.mayAnswer(now) {
					s.answerProbe(payload, output)
				}
				return nil, nil
			}
			frames := payload[:measureFrames(payload)]
			s.group.addRequests(frames)
			return s, frames
		}
		t.Remove(s.ID)
	}
	if !isClose && t.mayReject(now) {
		output.data = appendReset(output.data, packet)
		output.endRun(MaxPacketBytes, source)
	}
	return nil, nil
}

// mayReject counts a discarded packet, and reports whether it gets an answer.
func (t *Table[Identity]) mayReject(now time.Duration) bool {
	t.Stats.DiscardedCount++
	return t.mayAnswer(now)
}

// mayAnswer reports whether maxAnswersPerSecond permits a further answer, and then counts it.
func (t *Table[Identity]) mayAnswer(now time.Duration) bool {
	const burstDuration = 100 * time.Millisecond
	if t.answersPaidAt > now+burstDuration {
		return false
	}
	t.answersPaidAt = max(t.answersPaidAt, now) + time.Second/maxAnswersPerSecond
	return true
}

func (t *Table[Identity]) activate(s *NodeSession[Identity]) (isAdmitted bool) {
	if isAdmitted = t.gate.Acquire(s.Identity); isAdmitted {
		s.isPending = false
		t.pendingCount--
		t.Stats.SessionCount++
	}
	return isAdmitted
}

func (t *Table[Identity]) handleJoin(join []byte, source netip.AddrPort, now time.Duration, output *Batch) {
	ticket, isValid := parseJoin(join)
	if !isValid {
		t.Stats.DiscardedCount++
		return
	}
	grant, refusal := t.gate.OpenTicket(ticket)
	switch {
	case refusal != RefusalNone:
	case t.gate.Acquire(grant.Identity):
		t.gate.Release(grant.Identity)
		t.acceptJoin(join, grant, source, now, output)
		return
	default:
		refusal = RefusalLimit
	}
	if t.mayReject(now) {
		output.data = appendRefusal(output.data, join, refusal)
		output.endRun(MaxPacketBytes, source)
	}
}

// acceptJoin gives each join, a replayed one too, a new nonce and so a new key. No earlier packet opens with that.
func (t *Table[Identity]) acceptJoin(join []byte, grant Grant[Identity], source netip.AddrPort, now time.Duration, output *Batch) {
	t.evictPending()
	index := t.takeFreeSlot()*t.tableCount + t.tableIndex
	var random [4 + joinNonceBytes]byte
	fillRandom(t.random, random[:])
	id, start := sessionID(index)<<32|sessionID(binary.BigEndian.Uint32(random[:])), len(output.data)
	output.data = append(appendHeader(output.data, kindAccept, 0, id, 0), join[joinNonceOffset:joinHeaderBytes]...)
	output.data = append(output.data, random[4:]...)
	setSizeField(output.data[start:], MaxPacketBytes)
	t.lastSerial++
	s := &NodeSession[Identity]{
		ID: sessionConnectionBit | host.Connection(t.lastSerial)<<32 | host.Connection(index), Identity: grant.Identity, Address: source,
		localIP: output.LocalIP, session: deriveSession(grant.Secret, output.data[start:], len(join)), usedAt: now, expiresAt: now + grant.Lifetime, isPending: true,
	}
	output.data = s.seal(output.data, start, frame.AppendMessage(nil, &api.Response{Greeting: t.gate.GetGreeting()}), len(join))
	output.endRun(MaxPacketBytes, source)
	t.slots[index/t.tableCount] = s
	t.pending.Push(s.ID)
	t.pendingCount++
	t.Stats.JoinCount++
}

func (t *Table[Identity]) takeFreeSlot() uint32 {
	if last := len(t.freeSlots) - 1; last >= 0 {
		slot := t.freeSlots[last]
		t.freeSlots = t.freeSlots[:last]
		return slot
	}
	t.slots = append(t.slots, nil)
	return uint32(len(t.slots) - 1)
}

// evictPending makes room for one more pending session.
func (t *Table[Identity]) evictPending() {
	for ; t.pending.Len() > 0; t.pending.Pop() {
		if oldest := t.Find(*t.pending.At(0)); oldest != nil && oldest.isPending {
			if t.pendingCount < maxPendingCount {
				return
			}
			t.Remove(oldest.ID)
		}
	}
}

// Remove ends the session with id, if it exists. The client's next packet gets a reset.
func (t *Table[Identity]) Remove(id host.Connection) {
	s := t.Find(id)
	if s == nil {
		return
	}
	slot := uint32(id) / t.tableCount
	t.slots[slot], t.freeSlots = nil, append(t.freeSlots, slot)
	if s.isPending {
		t.pendingCount--
	} else {
		t.Stats.SessionCount--
		t.gate.Release(s.Identity)
	}
}

// RemoveAll ends every session.
func (t *Table[Identity]) RemoveAll() {
	for _, s := range t.slots {
		if s != nil {
			t.Remove(s.ID)
		}
	}
}

// Sweep visits the part of the sessions that is due, and ends those that are idle, expired or no longer trusted.
func (t *Table[Identity]) Sweep(now time.Duration) {
	elapsed := min(now-t.sweptAt, sweepPeriod)
	t.sweptAt = now
	for range (time.Duration(len(t.slots))*elapsed + sweepPeriod - 1) / sweepPeriod {
		t.sweepSlot = (t.sweepSlot + 1) % len(t.slots)
		s, timeout := t.slots[t.sweepSlot], idleTimeout
		if s == nil {
			continue
		}
		if s.isPending {
			timeout = pendingTimeout
		}
		if now-s.usedAt >= timeout || now >= s.expiresAt || !t.gate.IsTrusted(s.Identity) {
			t.Remove(s.ID)
		}
	}
}

// QueueResponses copies whole frames for the session with id, if that exists. It replaces one above maxResponseBytes by
// a response with needs_connection.
func (t *Table[Identity]) QueueResponses(id host.Connection, frames []byte) {
	s := t.Find(id)
	if s == nil {
		return
	}
	if s.responses == nil {
		s.responses, t.due = bufferpool.Take(min(len(frames), maxResponseBytes)), append(t.due, s)
	}
	for whole := range frame.Split(frames) {
		if len(whole) > maxResponseBytes {
			callID, _ := binary.Uvarint(whole[frame.HeaderBytes+1:]) // It is the first field.
			whole = frame.AppendMessage(nil, &api.Response{CallId: callID, Status: api.Status_STATUS_TOO_LARGE, NeedsConnection: true})
		}
		s.group.addResponse()
		s.responses = bufferpool.Grow(s.responses, len(whole))
		*s.responses = append(*s.responses, whole...)
	}
}

// AppendResponses adds the packets with the queued responses to output. It passes a full output to send.
// It holds those of an incomplete responseGroup for minHold or longer, unless that is 0.
// With isHolding, the caller must call it again.
func (t *Table[Identity]) AppendResponses(now, minHold time.Duration, output *Batch, send func(*Batch)) (isHolding bool) {
	t.due = slices.DeleteFunc(t.due, func(s *NodeSession[Identity]) bool {
		if isDue := s.group.takeIfDue(now, s.usedAt, minHold); !isDue {
			return false
		}
		if s.splitsFrames {
			output.data = s.appendSplitFrames(output.data, *s.responses)
		} else {
			output.data = s.appendFrames(output.data, kindResponses, laneResponses, *s.responses)
		}
		output.LocalIP = s.localIP
		output.endRun(int(s.packetBytes), s.Address)
		bufferpool.Release(s.responses)
		if s.responses = nil; output.IsFull() {
			send(output)
		}
		return true
	})
	return len(t.due) > 0
}
