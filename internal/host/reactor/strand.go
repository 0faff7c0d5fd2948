package reactor

import (
	"fmt"
	"sync"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
)

// strand is the process itself or one of its host.Strands, with the input that waits for it.
// It implements host.StrandHost.
type strand struct {
	server *Server
	index  int
	target host.Strand
	// handler, prefetcher and queueObserver are target, or nil.
	handler       host.FrameHandler
	prefetcher    host.Prefetcher
	queueObserver host.QueueObserver
	// announcedArrival is that of the last request of the current group, or 0.
	announcedArrival eventloop.ArrivalTime
	runState

	// mutex guards posted.
	mutex  sync.Mutex
	posted strandInput

	// The remaining fields belong to the running iteration: the strand's own, or the process's.
	now     time.Duration
	effects *effects
	// taken keeps its requests, from nextRequestIndex on, for later iterations.
	taken            strandInput
	nextRequestIndex int
	prefetchPayloads [prefetchCount][]byte
}

type strandInput struct {
	calls              []func()
	messages, requests []inputFrame
}

func (s *Server) addStrand() *strand {
	added := &strand{server: s, index: len(s.strands)}
	s.strands = append(s.strands, added)
	return added
}

func (t *strand) setTarget(target host.Strand) {
	t.target = target
	t.handler, _ = target.(host.FrameHandler)
	t.prefetcher, _ = target.(host.Prefetcher)
	t.queueObserver, _ = target.(host.QueueObserver)
}

func (t *strand) isProcess() bool { return t.index == 0 }

func (t *strand) AddStrand(target host.Strand) host.StrandHost {
	added := t.server.addStrand()
	if added.index > host.MaxStrandCount {
		panic(fmt.Sprintf("strand %d exceeds the limit of %d", added.index, host.MaxStrandCount))
	}
	added.setTarget(target)
	added.effects = t.effects
	return added
}

// RequestFlush relies on its caller's thread, which checks the runQueue after its iteration.
func (t *strand) RequestFlush() { t.server.runQueue.markPending(t, true) }

func (t *strand) Now() time.Duration {
	if t.server.process == nil {
		return t.server.clock.Now() // Construction includes recovery, which can take seconds.
	}
	return t.now
}

func (t *strand) Send(address string, channel host.Channel, message host.Message) {
	if channel == host.ChannelHeartbeat {
		t.server.sendHeartbeat(t.effects, address, message)
		return
	}
	t.server.sendMessage(t.effects, linkKey{address, channel}, message, t.now)
}

func (t *strand) Reply(id host.Connection, payload []byte) { t.server.addReply(t.effects, id, payload) }

func (t *strand) SubmitJob(queue host.Queue, work func() error, done func(error)) {
	t.server.enqueueDiskJob(t.effects, &t.server.disks[queue], diskJob{t, work, done})
}

func (t *strand) Stop(err error) { t.server.stop(err) }
