package gatewaydriver

import (
	"context"
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/loadgen"
)

// NewGRPCStream returns a Driver that sends each client's reads and renewals through one call of Pipeline.
func NewGRPCStream(config Config) loadgen.Driver {
	return newDriver(config, maxGRPCCallCount, func(address string) connection {
		return &streamConnection{grpcConnection: newGRPCConnection(config, address)}
	})
}

type streamConnection struct {
	grpcConnection
	// sendMutex guards current and lastID.
	sendMutex sync.Mutex
	current   *pipeline
	lastID    uint64
}

// pipeline is one stream. Its ctx ends, with the cause, when it fails.
type pipeline struct {
	stream api.Store_PipelineClient
	ctx    context.Context
	cancel context.CancelCauseFunc
	// pending maps the ID of each unfinished call to the channel for its result.
	pending sync.Map
}

func (c *streamConnection) send(ctx context.Context, request attempt) (*api.Entry, error) {
	call := &api.PipelineRequest_Call{}
	switch message := newCall(request).message.(type) {
	case *api.GetRequest:
		call.Get = message
	case *api.RenewLeaseRequest:
		call.Renew = message
	default:
		return c.grpcConnection.send(ctx, request)
	}
	done := make(chan *api.PipelineResponse_Result, 1)
	p, err := c.startCall(ctx, call, done)
	if err != nil {
		return nil, err
	}
	select {
	case result := <-done:
		if result.Error != nil {
			pushback := time.Duration(result.RetryAfterMs) * time.Millisecond
			return nil, &rejection{result.Error, pushback}
		}
		return result.Entry, nil
	case <-p.ctx.Done():
		return nil, context.Cause(p.ctx)
	case <-ctx.Done():
		p.pending.Delete(call.Id)
		return nil, ctx.Err()
	}
}

func (c *streamConnection) startCall(ctx context.Context, call *api.PipelineRequest_Call,
	done chan *api.PipelineResponse_Result,
) (*pipeline, error) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if c.current == nil || c.current.ctx.Err() != nil {
		c.current = &pipeline{}
		c.current.ctx, c.current.cancel = context.WithCancelCause(context.Background())
	}
	p := c.current
	defer context.AfterFunc(ctx, func() { p.cancel(ctx.Err()) })() // Only that interrupts a blocked dial or send.
	if p.stream == nil {
		if err := p.openStream(c.grpcConnection); err != nil {
			p.cancel(err)
			return nil, err
		}
	}
	c.lastID++
	call.Id = c.lastID
	p.pending.Store(call.Id, done)
	deadline, _ := ctx.Deadline()
	timeoutMs := max(time.Until(deadline).Milliseconds()*9/10, 1) // The rest is for the result.
	return p, p.stream.Send(&api.PipelineRequest{Requests: []*api.PipelineRequest_Call{call}, TimeoutMs: uint32(timeoutMs)})
}

func (p *pipeline) openStream(node grpcConnection) error {
	channel, err := node.getChannel()
	if err != nil {
		return err
	}
	p.stream, err = api.NewStoreClient(channel).Pipeline(p.ctx)
	if err == nil {
		go func() { p.cancel(p.receiveResults()) }()
	}
	return err
}

func (p *pipeline) receiveResults() error {
	for {
		response, err := p.stream.Recv()
		if err != nil {
			return err
		}
		for _, result := range response.Results {
			done, isPending := p.pending.LoadAndDelete(result.Id)
			if isPending {
				done.(chan *api.PipelineResponse_Result) <- result
			}
		}
	}
}
