package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/limiter"
)

const (
	// resultOverheadBytes estimates the memory of an unsent result beyond its encoded size.
	resultOverheadBytes = 256
	// fullResponseBytes is the size from which a response takes no further result.
	fullResponseBytes = 1 << 20
)

// pipeline is one call of Pipeline. One goroutine starts its calls, and the handler sends their results.
// A call has no goroutine, context or timer of its own.
type pipeline struct {
	service *service
	stream  grpc.BidiStreamingServer[api.PipelineRequest, api.PipelineResponse]
	// responses counts the unsent results, so that the node closes the connection of a caller that reads none.
	responses *countedStream
	// changed has an element if the fields below may have changed.
	changed chan struct{}

	mutex           sync.Mutex
	results         []*api.PipelineResponse_Result
	resultBytes     int
	unfinishedCount int
	// endCause is set once no further call may start.
	endCause error
	isClosed bool
}

func (s *service) Pipeline(stream grpc.BidiStreamingServer[api.PipelineRequest, api.PipelineResponse]) error {
	p := &pipeline{
		service: s, stream: stream, responses: getCountedStream(stream.Context()),
		changed: make(chan struct{}, 1),
	}
	defer p.close()
	defer context.AfterFunc(s.stopping, func() { p.endInput(errShuttingDown) })()
	go func() { p.endInput(p.receiveCalls()) }()
	return p.sendResults()
}

func (p *pipeline) notifySender() {
	select {
	case p.changed <- struct{}{}:
	default:
	}
}

func (p *pipeline) endInput(cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.endCause == nil {
		p.endCause = cause
	}
	p.notifySender()
}

func (p *pipeline) close() {
	p.endInput(context.Canceled)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed, p.results = true, nil
	p.responses.removeBytes(p.resultBytes)
}

// receiveCalls returns the cause of the input's end.
func (p *pipeline) receiveCalls() error {
	for {
		message, err := p.stream.Recv()
		if err != nil {
			return err
		}
		if len(message.Requests) == 0 {
			return newInvalidError("requests is empty")
		}
		if getSender(p.stream.Context()).arrival.earliestTime, err = p.responses.takeArrival(); err != nil {
			return err
		}
		if err := p.addUnfinished(len(message.Requests)); err != nil {
			return err
		}
		timeout := min(cmp.Or(toDuration(message.TimeoutMs), client.DefaultRequestTimeout), client.DefaultRequestTimeout)
		for index, call := range message.Requests {
			if index%callsPerWait == callsPerWait-1 {
				getSender(p.stream.Context()).flow.WaitForTurn()
			}
			if err := p.startCall(call, timeout); err != nil {
				p.finishCall(call.Id, nil, err)
			}
		}
	}
}

func (p *pipeline) addUnfinished(callCount int) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.endCause == nil {
		p.unfinishedCount += callCount
	}
	return p.endCause
}

// startCall leads to finishCall unless it returns an error.
func (p *pipeline) startCall(call *api.PipelineRequest_Call, timeout time.Duration) error {
	if (call.Get == nil) == (call.Renew == nil) {
		return newInvalidError("call %d must set exactly one of get and renew", call.Id)
	}
	ctx, pool, forwarded := p.stream.Context(), p.service.pools.others, keyCall{}
	if call.Get != nil {
		forwarded = newGetCall(call.Get)
	} else {
		pool, forwarded = p.service.pools.renewals, newRenewalCall(call.Renew)
	}
	if err := forwarded.prepareRequest(ctx); err != nil {
		return err
	}
	deadline := getSender(ctx).arrival.earliestTime.Add(timeout)
	if timeout = time.Until(deadline); timeout <= 0 {
		return errCallExpired
	}
	reserved, err := pool.reserveCall(ctx, call.SizeVT())
	if err != nil {
		return err
	}
	finish := func(response *api.Response, err error) {
		reserved.release()
		entry, err := forwarded.convertResponse(response, err)
		p.finishCall(call.Id, entry, err)
	}
	p.service.backend.TryStart(forwarded.request, timeout, func(response *api.Response, err error) {
		if response.GetOmittedValueBytes() == 0 {
			finish(response, err)
			return
		}
		go func(omitted *api.Response) {
			fetchContext, cancel := context.WithDeadline(ctx, deadline)
			defer cancel()
			finish(p.service.fetchValue(fetchContext, forwarded.request, omitted))
		}(response.CloneVT())
	})
	return nil
}

// finishCall queues a result without blocking.
func (p *pipeline) finishCall(id uint64, entry *api.Entry, err error) {
	p.mutex.Lock()
	p.unfinishedCount--
	if !p.isClosed {
		p.addResultLocked(id, entry, err)
	}
	p.mutex.Unlock()
	p.notifySender()
}

func (p *pipeline) addResultLocked(id uint64, entry *api.Entry, err error) {
	result := &api.PipelineResponse_Result{Id: id, Entry: entry}
	if err != nil {
		failed := toFailure(err)
		result.Error, result.RetryAfterMs = failed.message, uint32(failed.getPushback().Milliseconds())
	}
	byteCount := result.SizeVT() + resultOverheadBytes
	// Only a read returns a value, so the outcome of a renewal is never rejected.
	if err := p.responses.addBytes(byteCount, len(entry.GetValue()) > limiter.UncountedBytes); err != nil {
		p.addResultLocked(id, nil, err)
		return
	}
	p.results, p.resultBytes = append(p.results, result), p.resultBytes+byteCount
}

// takeResponse returns the next message, if a result is queued. Otherwise it returns endCause if no call is unfinished.
func (p *pipeline) takeResponse() (*api.PipelineResponse, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.results) == 0 && p.unfinishedCount == 0 {
		return nil, p.endCause
	}
	resultCount, byteCount := 0, 0
	for ; resultCount < len(p.results) && byteCount < fullResponseBytes; resultCount++ {
		byteCount += p.results[resultCount].SizeVT() + resultOverheadBytes
	}
	if resultCount == 0 {
		return nil, nil
	}
	response := &api.PipelineResponse{Results: p.results[:resultCount]}
	p.results = append([]*api.PipelineResponse_Result(nil), p.results[resultCount:]...)
	p.resultBytes -= byteCount
	p.responses.removeBytes(byteCount)
	return response, nil
}

// sendResults returns after the input has ended and every started call has its result, or when a send fails.
func (p *pipeline) sendResults() error {
	for {
		response, err := p.takeResponse()
		switch {
		case response != nil:
			err = p.stream.Send(response)
		case errors.Is(err, io.EOF):
			return nil
		case err == nil:
			<-p.changed
		}
		if err != nil {
			return err
		}
	}
}
