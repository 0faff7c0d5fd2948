package reactor

import (
	"errors"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/memory/freelist"
	"github.com/epochkv/epochkv/internal/memory/prefetch"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

const (
	// prefetchCount is the number of requests that a host.Prefetcher sees at once.
	prefetchCount = 32
	// maxPrefetchBytes is the start of a request that is prefetched. The hardware prefetcher follows a longer one.
	maxPrefetchBytes = 640
	// maxRetainedFrameCount bounds the capacity that a strand keeps for requests after a backlog.
	maxRetainedFrameCount = 16 << 10
	// maxDetachedBytes bounds the members' messages that wait for a strand while their connections are read further.
	maxDetachedBytes = 1 << 20
)

// inputFrame repeats what an iteration needs from a frame's connection.
type inputFrame struct {
	payload []byte
	input   *input
	// connection is nil for a frame of a datagram session.
	connection *connection
	id         host.Connection
	caller     host.Caller
	// rejection, if not nil, is the server's answer to a request that the process must not see.
	rejection *rejection
	arrivedAt eventloop.ArrivalTime
	strands   host.StrandSet
	// operation is set by a dispatcher.
	operation timedOperation
	isMessage bool
	// isDiscarded is set after a frame for which the connection was rejected.
	isDiscarded bool
}

// ending is a connection whose input is over: at an oversized frame if sizeErr is set, and else with its connection.
type ending struct {
	connection *connection
	sizeErr    error
}

// input holds the frames of one or more reads in consecutive memory, so that an iteration touches nothing that belongs to
// a connection. With thousands of connections, each such access is a cache miss.
type input struct {
	frames  []inputFrame
	copies  []byte
	endings []ending
	// referenceCount counts each frame once for each strand that has yet to handle it, and 1 until all are posted.
	referenceCount atomic.Int64
	// handled, if not nil, gets an element after the last frame.
	handled chan<- struct{}
	// batches holds the connections, which are not read again until the last frame has been handled.
	batches []*eventloop.Batch[*connection]
	// dispatcher, if not nil, has been charged with cost.
	dispatcher *dispatcher
	cost       int64
	// detachedBytes is the part of Server.detachedBytes that frames holds.
	detachedBytes int64
}

var spareInputs freelist.List[input]

func (in *input) addBatch(batch *eventloop.Batch[*connection]) {
	in.batches = append(in.batches, batch)
	for _, stream := range batch.Streams {
		in.addFrames(stream.Value, stream.Reader, stream.ArrivedAt)
		if stream.Err != nil {
			in.endings = append(in.endings, ending{connection: stream.Value})
		}
	}
}

// newFrame returns a frame without a payload, which has the identity of accepted.
func (in *input) newFrame(accepted *connection, arrivedAt eventloop.ArrivalTime) inputFrame {
	return inputFrame{
		input: in, connection: accepted, id: accepted.id, caller: accepted.identity.Caller, isMessage: accepted.isMember,
		arrivedAt: arrivedAt,
	}
}

// addFrames takes all complete frames from reader.
func (in *input) addFrames(accepted *connection, reader *frame.Reader, arrivedAt eventloop.ArrivalTime) {
	source := in.newFrame(accepted, arrivedAt)
	isBacklogged := accepted.isBacklogged.Load()
	for !accepted.isRejected.Load() {
		payload, isComplete, err := reader.Next()
		if err != nil {
			if skipped, isSkipped := errors.AsType[*frame.SkippedError](err); isSkipped {
				source.payload = skipped.Prefix
				in.frames = append(in.frames, source)
				in.rejectLastFrame(rejection{api.Status_STATUS_OVERLOADED, err})
				continue
			}
			in.endings = append(in.endings, ending{accepted, err})
			break
		}
		if !isComplete {
			return
		}
		if reader.IsBorrowing() {
			payload = in.copyPayload(payload)
		}
		source.payload = payload
		in.frames = append(in.frames, source)
		if isBacklogged {
			in.rejectLastFrame(backlogRejection)
		} else if len(payload) > maxUncheckedBytes && !accepted.isMember {
			in.checkLastFrame()
		}
	}
	reader.Discard()
}

// routeFrames sets each frame's strands and the referenceCount, and returns all those strands. router may be nil.
func (in *input) routeFrames(router host.Router) (receivers host.StrandSet) {
	referenceCount := 1
	for index := range in.frames {
		f := &in.frames[index]
		switch {
		case router == nil:
			f.strands = host.ProcessStrand
		case f.isMessage:
			f.strands = router.RouteMessage(f.payload)
		default:
			f.strands = router.RouteRequest(f.payload)
		}
		receivers, referenceCount = receivers|f.strands, referenceCount+bits.OnesCount32(uint32(f.strands))
	}
	in.referenceCount.Store(int64(referenceCount))
	return receivers
}

// detachInput copies the members' messages of in and releases their connections, which can then be read again before
// every strand has run. It does nothing if that would exceed maxDetachedBytes.
func (s *Server) detachInput(in *input) {
	byteCount := 0
	for index := range in.frames {
		byteCount += len(in.frames[index].payload)
	}
	if len(in.endings) > 0 || s.detachedBytes.Load()+int64(byteCount) > maxDetachedBytes {
		return
	}
	if len(in.copies) < byteCount {
		in.copies = slices.Grow(in.copies, byteCount)
		for index := range in.frames {
			in.frames[index].payload = in.copyPayload(in.frames[index].payload)
		}
	}
	in.detachedBytes = int64(byteCount)
	s.detachedBytes.Add(in.detachedBytes)
	in.releaseBatches()
}

// copyPayload returns a copy that is valid as long as in.
func (in *input) copyPayload(payload []byte) []byte {
	start := len(in.copies)
	in.copies = append(in.copies, payload...)
	return slices.Clip(in.copies[start:])
}

func (in *input) releaseBatches() {
	for _, batch := range in.batches {
		batch.Release()
	}
	in.batches = in.batches[:0]
}

// dropReferences lowers the referenceCount of in. At 0 it handles the endings, and releases in.
func (s *Server) dropReferences(in *input, count int) {
	remainingCount := in.referenceCount.Add(-int64(count))
	if remainingCount > 0 {
		return
	}
	for _, ended := range in.endings {
		if ended.sizeErr == nil {
			s.removeConnection(ended.connection)
		} else {
			s.startRejection(ended.connection, rejection{api.Status_STATUS_TOO_LARGE, ended.sizeErr})
		}
	}
	in.releaseBatches()
	if in.dispatcher != nil {
		in.dispatcher.release(in.cost)
	}
	if in.detachedBytes > 0 {
		s.detachedBytes.Add(-in.detachedBytes)
	}
	if in.handled != nil {
		in.handled <- struct{}{}
	}
	*in = input{frames: in.frames[:0], copies: in.copies[:0], batches: in.batches[:0]}
	spareInputs.Put(in, cap(in.copies)+cap(in.frames)*int(unsafe.Sizeof(inputFrame{})))
}

// announceRequests tells the strand's target about the next group. It also loads that group's payloads, which another
// core has written, and the first of the frames that follow.
func (t *strand) announceRequests(group, following []inputFrame) {
	t.announcedArrival = 0
	if t.prefetcher == nil || len(group) == 1 {
		return
	}
	payloads := t.prefetchPayloads[:len(group)]
	for index := range group {
		payload := group[index].payload
		payloads[index] = payload
		prefetch.Slice(payload[:min(len(payload), maxPrefetchBytes)])
	}
	prefetch.Slice(following[:min(len(following), prefetchCount)])
	t.prefetcher.PrefetchRequests(payloads)
	clear(payloads)
}

// handleFrames passes frames to the strand's target, and then clears them.
func (t *strand) handleFrames(frames []inputFrame) {
	handledCount := 0
	for index := range frames {
		t.handleFrame(&frames[index])
		handledCount++
		if in := frames[index].input; index+1 == len(frames) || frames[index+1].input != in {
			t.server.dropReferences(in, handledCount)
			handledCount = 0
		}
	}
	clear(frames)
}

func (t *strand) handleFrame(f *inputFrame) {
	var err error
	switch {
	case f.isDiscarded || t.server.isStopped.Load():
	case f.rejection != nil:
		if response := t.server.encodeRejection(f); response != nil {
			t.Reply(f.id, response)
		} else {
			t.rejectSender(f, *f.rejection)
		}
	case f.isMessage:
		err = t.handler.HandleMessage(f.payload)
	case f.operation != 0:
		t.announceQueueDelay(f.arrivedAt)
		startedAt := time.Now()
		err = t.handler.HandleRequest(f.id, f.caller, f.payload)
		t.server.requestTimes.addSample(f.operation, time.Since(startedAt))
	default:
		t.announceQueueDelay(f.arrivedAt)
		err = t.handler.HandleRequest(f.id, f.caller, f.payload)
	}
	if err != nil {
		t.rejectSender(f, newInvalidFrameRejection(f.payload, err))
	}
}

// announceQueueDelay tells the strand's target how long the next request has waited, unless the last one arrived with it.
func (t *strand) announceQueueDelay(arrivedAt eventloop.ArrivalTime) {
	if t.queueObserver != nil && arrivedAt != t.announcedArrival {
		t.announcedArrival = arrivedAt
		t.queueObserver.ObserveQueueDelay(arrivedAt.GetAge())
	}
}

// rejectSender ends the connection of f, and discards its further frames for this strand.
func (t *strand) rejectSender(f *inputFrame, reason rejection) {
	if f.connection == nil {
		t.server.rejectSession(f.id, reason)
		return
	}
	t.server.startRejection(f.connection, reason)
	for _, frames := range [][]inputFrame{t.taken.messages, t.taken.requests} {
		for index := range frames {
			frames[index].isDiscarded = frames[index].isDiscarded || frames[index].connection == f.connection
		}
	}
}
