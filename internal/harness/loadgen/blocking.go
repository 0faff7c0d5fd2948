package loadgen

import (
	"context"
	"net"
	"sync"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/memory/fifo"
)

// maxCallerCount bounds the goroutines of one client. Further requests wait for one, which counts toward their latency.
const maxCallerCount = 4096

// NewBlockingDriver returns the Driver that calls the public client like an ordinary program: without a Poller, and with
// blocking calls from up to maxCallerCount goroutines. Only this Driver supports PhaseHandles.
func NewBlockingDriver(config client.Config, sourceIPs ...net.IP) Driver {
	getConfig := newConfigSource(config, sourceIPs)
	return func(*client.Poller) (Client, error) {
		created, err := client.New(getConfig())
		return &blockingClient{Client: created, hasWork: sync.NewCond(&sync.Mutex{})}, err
	}
}

type blockingClient struct {
	*client.Client
	// The lock of hasWork guards the remaining fields.
	hasWork                *sync.Cond
	waiting                fifo.Queue[*Request]
	callerCount, idleCount int
	isClosed               bool
}

func (c *blockingClient) Start(requests []*Request) {
	c.hasWork.L.Lock()
	copy(c.waiting.Extend(len(requests)), requests)
	wokenCount := min(len(requests), c.idleCount)
	startedCount := min(len(requests)-wokenCount, maxCallerCount-c.callerCount)
	c.idleCount, c.callerCount = c.idleCount-wokenCount, c.callerCount+startedCount
	c.hasWork.L.Unlock()
	for range wokenCount {
		c.hasWork.Signal()
	}
	for range startedCount {
		go c.serveRequests()
	}
}

func (c *blockingClient) serveRequests() {
	for request := c.waitForRequest(); request != nil; request = c.waitForRequest() {
		request.Callback(c.execute(request))
	}
}

// waitForRequest returns nil after Close.
func (c *blockingClient) waitForRequest() *Request {
	c.hasWork.L.Lock()
	defer c.hasWork.L.Unlock()
	for c.waiting.Len() == 0 {
		if c.isClosed {
			return nil
		}
		c.idleCount++
		c.hasWork.Wait()
	}
	return c.waiting.Pop()
}

func (c *blockingClient) Close() error {
	c.hasWork.L.Lock()
	c.isClosed = true
	c.hasWork.L.Unlock()
	c.hasWork.Broadcast()
	return c.Client.Close()
}

func (c *blockingClient) execute(request *Request) (result client.Result, err error) {
	if !request.NeedsHandle {
		return c.Execute(context.Background(), request.toOperation())
	}
	options := client.LeaseOptions{Holder: holderName, TTL: request.TTL, Value: request.Value}
	request.Handle, err = c.TryLock(context.Background(), request.Key, options)
	if err == nil {
		result.Version, result.Token = request.Handle.Token(), request.Handle.Token()
	}
	return result, err
}

// followHandle takes the worker's deadline for lease index from its handle, if it has one.
// The caller holds the lease's mutex.
func (g *Generator) followHandle(index int) {
	if l := &g.leases[index]; g.handles != nil && l.validUntil != 0 {
		l.validUntil = g.clock.originUnix + g.handles[index].Deadline().Sub(g.clock.origin)
	}
}
