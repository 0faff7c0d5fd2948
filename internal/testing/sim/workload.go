package sim

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/routing"
)

// dataPrefix starts the keys that workers use. Lease keys have their own, so that a worker's write never ends a hold.
const dataPrefix = "data/"

// load is the state of the workload.
type load struct {
	isLoadStopped bool
	// variesWriteIdentity makes the workers' writes ordered or anonymous at random.
	variesWriteIdentity bool
	valueCount          int
	// activeCallCount, failedCallCount and longestWait cover the workers' calls. A failed call has no answer.
	activeCallCount, failedCallCount int
	longestWait                      time.Duration

	leaseKeys []string
	holders   []*holder
	watchers  []*watcher
}

func formatTagPrefix(tag int) string { return fmt.Sprintf("%s{%d}/", dataPrefix, tag) }

func formatDataKey(tag, index int) string { return formatTagPrefix(tag) + string(rune('a'+index)) }

func (s *simulation) listDataKeys() (keys []string) {
	for tag := range s.config.tagCount {
		for index := range s.config.keysPerTag {
			keys = append(keys, formatDataKey(tag, index))
		}
	}
	return keys
}

func (s *simulation) drawTag() int { return s.random.IntN(s.config.tagCount) }

func (s *simulation) drawKey(tag int) string {
	return formatDataKey(tag, s.random.IntN(s.config.keysPerTag))
}

// newValue returns a value that no other write has.
func (s *simulation) newValue() []byte {
	s.valueCount++
	return append(fmt.Appendf(nil, "%d", s.valueCount), bytes.Repeat([]byte{'.'}, pick(s.random, 0, 0, 10, 200))...)
}

func newGetRequest(key string) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte(key)}
}

func (s *simulation) newPutRequest(key string) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte(key), Value: s.newValue()}
}

// startLoad starts the workers of every client.
func (s *simulation) startLoad() {
	for _, c := range s.clients {
		for range s.config.workerCount {
			c.runWorker()
		}
	}
}

// runAfterThinking runs action after a random time with the given mean, unless the load has stopped by then.
func (c *client) runAfterThinking(mean time.Duration, action func()) {
	c.runAfter(c.simulation.drawDelay(mean), func() {
		if !c.simulation.isLoadStopped {
			action()
		}
	})
}

func (c *client) runWorker() {
	c.runAfterThinking(c.simulation.config.thinkTime, func() { c.startOperation(c.simulation.drawTag(), c.runWorker) })
}

// startBurst starts count operations on one tag within window, so that a fault in that window finds some in flight.
func (s *simulation) startBurst(tag, count int, window time.Duration) {
	for range count {
		c := pick(s.random, s.clients...)
		c.runAfterThinking(window/2, func() { c.startOperation(tag, func() {}) })
	}
}

// startOperation starts a random operation on the keys of tag, and calls next when it has ended.
func (c *client) startOperation(tag int, next func()) {
	s, request := c.simulation, c.drawRequest(tag)
	if request.IsWrite() && s.drawBool(0.05) {
		request.IdempotencyKey = fmt.Appendf(nil, "%x", s.random.Uint64())
	}
	if s.variesWriteIdentity && request.IsWrite() {
		request.IsOrdered, request.Sequence = s.drawBool(0.5), pick[uint64](s.random, 0, api.AnonymousSequenceBit)
	}
	start := s.now
	s.activeCallCount++
	c.session.Start(&clientcore.Call{Request: request, Timeout: s.config.callTimeout, Handler: clientcore.HandlerFunc(func(result clientcore.Result) {
		s.activeCallCount--
		s.longestWait = max(s.longestWait, s.now-start)
		if result.Response == nil {
			s.failedCallCount++
			c.repeatIfIdempotent(request, result)
		} else if result.Response.Version != 0 {
			c.versions[string(request.Key)] = result.Response.Version
		}
		next()
	})})
}

// repeatIfIdempotent resolves an unknown write with an idempotency key in the documented way.
func (c *client) repeatIfIdempotent(request *api.Request, result clientcore.Result) {
	if len(request.IdempotencyKey) > 0 && errors.Is(result.Err, clientcore.ErrUnknown) {
		c.session.Do(request.CloneVT(), 0, func(clientcore.Result) {})
	}
}

func (c *client) drawRequest(tag int) *api.Request {
	s := c.simulation
	key := s.drawKey(tag)
	switch choice := s.random.IntN(20); {
	case choice < 6:
		return newGetRequest(key)
	case choice < 9:
		return s.newPutRequest(key)
	case choice < 14:
		request := s.newPutRequest(key)
		request.IfVersion = c.versions[key]
		request.IfAbsent = request.IfVersion == 0
		return request
	case choice < 16:
		return &api.Request{Operation: api.Operation_OPERATION_DELETE, Key: []byte(key), IfVersion: pick(s.random, 0, c.versions[key])}
	case choice < 19:
		return &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, Transaction: c.drawTransaction(tag)}
	default:
		prefix := []byte(formatTagPrefix(tag))
		return &api.Request{Operation: api.Operation_OPERATION_LIST, Key: prefix, RouteHash: routing.HashKey(prefix), Limit: uint32(s.drawInt(1, 4))}
	}
}

func (c *client) drawTransaction(tag int) *api.Transaction {
	s, transaction := c.simulation, &api.Transaction{}
	for range s.drawInt(0, 1) {
		key := s.drawKey(tag)
		version := pick(s.random, 0, c.versions[key], c.versions[key])
		transaction.Conditions = append(transaction.Conditions, &api.Condition{Key: []byte(key), Version: version, Absent: version == 0})
	}
	keyCount := s.config.keysPerTag
	for _, index := range s.random.Perm(keyCount)[:s.drawInt(1, keyCount)] {
		operation := &api.TransactionOperation{
			Operation: pick(s.random, api.Operation_OPERATION_GET, api.Operation_OPERATION_PUT, api.Operation_OPERATION_PUT, api.Operation_OPERATION_DELETE),
			Key:       []byte(formatDataKey(tag, index)),
		}
		if operation.Operation == api.Operation_OPERATION_PUT {
			operation.Value = s.newValue()
		}
		transaction.Operations = append(transaction.Operations, operation)
	}
	return transaction
}
