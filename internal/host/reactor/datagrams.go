package reactor

import (
	"crypto/rand"
	"net/netip"
	"sync"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

const (
	sweepInterval = 100 * time.Millisecond
	// heldRoundCount is the time for which a prompt response waits for others, in units of getMemberInterval.
	heldRoundCount = 2
)

// maxReceivesPerRound bounds the system calls that empty the socket of each lane. Renewals share theirs with pings, which
// must not wait for several rounds. Joins cost most.
var maxReceivesPerRound = [datagram.LaneCount]int{64, 8, 1}

// DatagramStats counts the use of the datagram path.
type DatagramStats struct {
	datagram.Stats
	// RequestCount counts the requests from packets, and TicketCount the tickets that the server has issued.
	RequestCount, TicketCount uint64
}

// datagramServer holds the sessions of one clients' loop.
type datagramServer struct {
	server    *Server
	loopIndex int
	// sender is any socket of the server.
	sender *datagram.Socket

	// mutex guards the fields below.
	mutex        sync.Mutex
	table        *datagram.Table[Identity]
	output       datagram.Batch
	requestCount uint64
	// isReleasePosted is set while the loop has a releaseTask to run.
	isReleasePosted bool
}

// datagramSource reads the socket of one lane for a datagramServer.
type datagramSource struct {
	*datagram.Socket
	owner           *datagramServer
	maxReceiveCount int
	// The remaining fields describe the current call of ReadInput.
	reading   *eventloop.Reading
	collected *input
	now       time.Duration
}

func (s *Server) startDatagramServers() {
	sockets, loopCount := s.config.DatagramSockets, s.config.EventLoopCount
	if len(sockets) == 0 {
		return
	}
	for loopIndex := range loopCount {
		table := datagram.NewTable((*sessionGate)(s), rand.Reader, loopIndex, loopCount)
		s.datagrams = append(s.datagrams, &datagramServer{server: s, loopIndex: loopIndex, sender: sockets[loopIndex], table: table})
		s.replyQueues[loopIndex].datagrams = s.datagrams[loopIndex]
	}
	for index, socket := range sockets {
		source := &datagramSource{Socket: socket, owner: s.datagrams[index%loopCount], maxReceiveCount: maxReceivesPerRound[index/loopCount]}
		s.clientPoller.AddSource(index%loopCount, source)
	}
	s.networkTasks.Go(s.sweepSessions)
}

// visitTables calls visit with the mutex of each datagramServer held.
func (s *Server) visitTables(visit func(*datagramServer)) {
	for _, d := range s.datagrams {
		d.mutex.Lock()
		visit(d)
		d.mutex.Unlock()
	}
}

func (s *Server) sweepSessions() {
	for ticks := time.Tick(sweepInterval); ; {
		select {
		case <-ticks:
		case <-s.Stopped():
			return
		}
		s.reloadAuthorities()
		s.visitTables(func(d *datagramServer) { d.table.Sweep(s.clock.Now()) })
	}
}

func (s *Server) getDatagramStats() DatagramStats {
	stats := DatagramStats{TicketCount: s.ticketCount.Load()}
	s.visitTables(func(d *datagramServer) {
		stats.SessionCount += d.table.Stats.SessionCount
		stats.JoinCount += d.table.Stats.JoinCount
		stats.DiscardedCount += d.table.Stats.DiscardedCount
		stats.RequestCount += d.requestCount
	})
	return stats
}

// endSessions ends every session, so that the next packet of each client gets a reset.
func (s *Server) endSessions() {
	s.visitTables(func(d *datagramServer) { d.table.RemoveAll() })
}

// visitSession calls visit with the session that has id, unless that has ended.
func (s *Server) visitSession(id host.Connection, visit func(*datagramServer, *datagram.NodeSession[Identity])) {
	d := s.datagrams[s.getLoopIndex(id)]
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if session := d.table.Find(id); session != nil {
		visit(d, session)
	}
}

// rejectSession ends the session that has sent an invalid frame.
func (s *Server) rejectSession(id host.Connection, reason rejection) {
	var address netip.AddrPort
	s.visitSession(id, func(d *datagramServer, session *datagram.NodeSession[Identity]) {
		address = session.Address
		d.table.Remove(id)
	})
	if address.IsValid() {
		s.config.Logger.Warn("session closed", "remote_address", address, "error", reason.error)
	}
}

// ReadInput implements eventloop.Source.
func (r *datagramSource) ReadInput(reading *eventloop.Reading) (hasMoreInput bool) {
	d := r.owner
	r.reading, r.collected, r.now = reading, d.server.dispatchers[d.loopIndex].getInput(), d.server.clock.Now()
	d.mutex.Lock()
	for range r.maxReceiveCount {
		if hasMoreInput = r.Receive(r.handlePacket, d.table.PrefetchSession, d.table.PrefetchKey); !hasMoreInput {
			break
		}
	}
	r.SendBatch(&d.output)
	d.mutex.Unlock()
	return hasMoreInput
}

func (r *datagramSource) handlePacket(packet []byte, source netip.AddrPort, localIP netip.Addr) {
	d, in := r.owner, r.collected
	if keyID, isHeartbeat := datagram.ParseHeartbeat(packet); isHeartbeat && d.server.receiveHeartbeat(packet, keyID) {
		return
	}
	d.output.LocalIP = localIP
	session, frames := d.table.HandlePacket(packet, source, r.now, &d.output)
	if len(frames) == 0 {
		return
	}
	start, previousCount := len(in.copies), len(in.frames)
	in.copies = append(in.copies, frames...)
	for whole := range frame.Split(in.copies[start:]) {
		in.frames = append(in.frames, inputFrame{
			payload: whole[frame.HeaderBytes:], input: in, id: session.ID, caller: session.Identity.Caller, arrivedAt: r.reading.ArrivedAt,
		})
	}
	d.requestCount += uint64(len(in.frames) - previousCount)
	r.reading.CountCallers(&session.CountedPeriod, len(in.frames)-previousCount)
}

// sendReplies sends those replies of batches that are for sessions. d can be nil.
func (d *datagramServer) sendReplies(batches []*replyBatch) {
	if d == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, b := range batches {
		start := 0
		for _, run := range b.runs {
			switch {
			case !datagram.IsSession(run.id):
			case run.overflow == nil:
				d.table.QueueResponses(run.id, b.frames[start:run.end])
			default:
				d.table.QueueResponses(run.id, *run.overflow)
			}
			start = run.end
		}
	}
	s := d.server
	minHold := heldRoundCount * s.getMemberInterval()
	if s.isStopped.Load() {
		minHold = 0
	}
	isHolding := d.table.AppendResponses(s.clock.Now(), minHold, &d.output, d.sender.SendBatch)
	d.sender.SendBatch(&d.output)
	if isHolding && !d.isReleasePosted {
		d.isReleasePosted = true
		s.clientPoller.Post(d.loopIndex, (*releaseTask)(d))
	}
}

// releaseTask sends held responses in a later round, even if that has no other replies.
type releaseTask datagramServer

// Run implements eventloop.Task.
func (t *releaseTask) Run(due *[]*transport.Outbox) (hasMoreWork bool) {
	t.mutex.Lock()
	t.isReleasePosted = false
	t.mutex.Unlock()
	return t.server.replyQueues[t.loopIndex].Run(due)
}
