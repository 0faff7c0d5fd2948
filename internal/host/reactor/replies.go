package reactor

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/latency"
	"github.com/epochkv/epochkv/internal/memory/bufferpool"
	"github.com/epochkv/epochkv/internal/memory/freelist"
	"github.com/epochkv/epochkv/internal/memory/prefetch"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

const (
	// maxBatchBytes bounds replyBatch.frames, whose growth copies it, and so the frames that an outbox takes unchecked.
	maxBatchBytes = 1 << 20
	// inlineReplyCount is the number of connections that are cheaper to write than to hand to their event loop.
	inlineReplyCount = 4
)

// replyBatch holds an iteration's replies to the clients of one event loop. They reach the connections' own memory,
// which is rarely cached, after the iteration.
type replyBatch struct {
	server *Server
	frames []byte
	runs   []replyRun
	// hasOverflow is set if a run has an overflow.
	hasOverflow bool
	// sampledAt is the time of the first reply, if the batch is sampled.
	sampledAt time.Time
}

// replyRun is a sequence of frames for one client, which ends at an offset in replyBatch.frames.
type replyRun struct {
	// client is set by moveToOutboxes, and stays nil if the connection has closed, and for a datagram session.
	client *connection
	id     host.Connection
	end    int
	// overflow, if not nil, is the run's only frame, for which replyBatch.frames had no room.
	overflow *[]byte
}

var spareReplyBatches freelist.List[replyBatch]

func (s *Server) getLoopIndex(id host.Connection) int {
	return int(uint32(id) % uint32(max(s.config.EventLoopCount, 1)))
}

func (s *Server) addReply(pending *effects, id host.Connection, payload []byte) {
	slot := &pending.replies[s.getLoopIndex(id)]
	if *slot == nil {
		*slot = spareReplyBatches.Get()
		(*slot).server = s
		s.replyTasks.Add(1)
		if latency.ShouldSample() {
			(*slot).sampledAt = time.Now()
		}
	}
	b := *slot
	if len(b.frames)+len(payload) > maxBatchBytes {
		buffer := bufferpool.Take(frame.HeaderBytes + len(payload))
		*buffer = frame.AppendPayload(*buffer, payload)
		b.runs, b.hasOverflow = append(b.runs, replyRun{id: id, end: len(b.frames), overflow: buffer}), true
		return
	}
	if count := len(b.runs); count == 0 || b.runs[count-1].id != id || b.runs[count-1].overflow != nil {
		b.runs = append(b.runs, replyRun{id: id})
	}
	b.frames = frame.AppendPayload(b.frames, payload)
	b.runs[len(b.runs)-1].end = len(b.frames)
}

// replyQueue holds the batches for one event loop in the order of their iterations, whose effects can overlap.
type replyQueue struct {
	mutex   sync.Mutex
	waiting []*replyBatch
	// runMutex guards running, and makes one Run follow another.
	runMutex sync.Mutex
	running  []*replyBatch
	// datagrams is nil without Config.DatagramSockets.
	datagrams *datagramServer
	// overflowCount counts the waiting and running batches with hasOverflow.
	overflowCount atomic.Int32
}

// Run implements eventloop.Task. It moves all waiting replies to their outboxes.
func (q *replyQueue) Run(due *[]*transport.Outbox) (hasMoreWork bool) {
	q.runMutex.Lock()
	defer q.runMutex.Unlock()
	q.mutex.Lock()
	q.running, q.waiting = q.waiting, q.running[:0]
	q.mutex.Unlock()
	q.datagrams.sendReplies(q.running)
	for _, b := range q.running {
		hasOverflow := b.hasOverflow
		*due = b.moveToOutboxes(*due)
		if hasOverflow {
			q.overflowCount.Add(-1)
		}
	}
	clear(q.running)
	return false
}

// queueReplies hands the iteration's batches to their queues.
func (s *Server) queueReplies(pending *effects) {
	for loopIndex, b := range pending.replies {
		if b != nil {
			q := &s.replyQueues[loopIndex]
			pending.replies[loopIndex] = nil
			pending.queuedRunCounts[loopIndex] += len(b.runs)
			if b.hasOverflow {
				q.overflowCount.Add(1)
			}
			q.mutex.Lock()
			q.waiting = append(q.waiting, b)
			q.mutex.Unlock()
		}
	}
}

// sendReplies writes a few replies itself, unless it has more iterations to run, and otherwise leaves them to their loops.
// The caller may be the thread of the members' loop, which must neither copy large batches nor wait for a Run that does.
func (s *Server) sendReplies(pending *effects) {
	for loopIndex, runCount := range pending.queuedRunCounts {
		switch q := &s.replyQueues[loopIndex]; {
		case runCount == 0:
		case s.clientPoller == nil || runCount <= inlineReplyCount && !s.isPaced() && q.overflowCount.Load() == 0:
			q.Run(&pending.clients)
		default:
			s.clientPoller.Post(loopIndex, q)
		}
	}
	clear(pending.queuedRunCounts)
	transport.TransmitAll(pending.clients)
}

// moveToOutboxes appends the outboxes that need a transmission to due, and releases b.
func (b *replyBatch) moveToOutboxes(due []*transport.Outbox) []*transport.Outbox {
	b.server.mutex.RLock()
	for index := range b.runs {
		if run := &b.runs[index]; !datagram.IsSession(run.id) {
			run.client = b.server.connections[run.id]
			prefetch.Object(run.client)
		}
	}
	b.server.mutex.RUnlock()
	start := 0
	for _, run := range b.runs {
		if run.overflow == nil {
			due = b.server.addClientFrames(due, run.client, b.frames[start:run.end])
		} else {
			due = b.server.addClientFrames(due, run.client, *run.overflow)
			bufferpool.Release(run.overflow)
		}
		start = run.end
	}
	if !b.sampledAt.IsZero() {
		latency.Response.Add(time.Since(b.sampledAt))
	}
	b.server.replyTasks.Done()
	clear(b.runs)
	*b = replyBatch{frames: b.frames[:0], runs: b.runs[:0]}
	spareReplyBatches.Put(b, cap(b.frames)+cap(b.runs)*int(unsafe.Sizeof(replyRun{})))
	return due
}

// addClientFrames copies frames for client, which may be nil, and appends its outbox to due if that needs a transmission.
func (s *Server) addClientFrames(due []*transport.Outbox, client *connection, frames []byte) []*transport.Outbox {
	if client == nil {
		return due
	}
	if client.output.AddFrames(frames) {
		due = append(due, &client.output)
	}
	if client.output.GetUnsentBytes() >= minBacklogBytes {
		s.backlog.measure(client)
	}
	return due
}
