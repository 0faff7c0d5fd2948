package sim

import (
	"fmt"
	"strconv"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

// orderedPrefix starts the keys that orderedCaller checks by itself.
const orderedPrefix = "ordered/"

// orderedCaller writes one key with permits, one write after another. Its proxy delays and repeats the requests.
type orderedCaller struct {
	client, proxy *client
	key           []byte
	writes        []*orderedWrite
	// lastAnswered is the index of the latest write that has applied or found no key, or -1.
	lastAnswered int
}

type orderedWrite struct {
	index   int
	request *api.Request
	// version is that of the first success, or 0.
	version    uint64
	isRejected bool
}

// readKey checks the key's state, and takes the permit of the next write from the answer.
func (o *orderedCaller) readKey() {
	s, lastAnswered := o.client.simulation, o.lastAnswered
	o.client.session.Do(newGetRequest(string(o.key)), time.Second, func(result clientcore.Result) {
		if result.Response == nil {
			o.client.runAfterThinking(20*time.Millisecond, o.readKey)
			return
		}
		isExplained := result.Err != nil && lastAnswered < 0
		for _, write := range o.writes[max(lastAnswered, 0):] {
			// A delete has no value, like the answer for an absent key.
			isExplained = isExplained || !write.isRejected && string(write.request.Value) == string(result.Response.Value)
		}
		s.require(isExplained, "a read has the value %q after the answer to ordered write %d of %q", result.Response.Value, lastAnswered, o.key)
		o.beginWrite(result.Response.CommitVersion)
	})
}

func (o *orderedCaller) beginWrite(seenVersion uint64) {
	s, index := o.client.simulation, len(o.writes)
	write := &orderedWrite{index: index, request: &api.Request{
		Operation: api.Operation_OPERATION_DELETE, Key: o.key,
		IdempotencyKey: fmt.Append(nil, index), SeenVersion: seenVersion, IsOrdered: true,
	}}
	if s.drawBool(0.6) {
		write.request.Operation, write.request.Value = api.Operation_OPERATION_PUT, []byte(strconv.Itoa(index))
	}
	o.writes = append(o.writes, write)
	for range s.drawInt(0, 2) {
		delay := pick(s.random, time.Millisecond, 50*time.Millisecond, 2*time.Second)
		o.proxy.runAfterThinking(delay, func() { o.forwardWrite(o.proxy, write, func() {}) })
	}
	// After a long pause, only the previous owner has seen the last write.
	next := func() {
		o.client.runAfterThinking(pick(s.random, 10*time.Millisecond, 10*time.Millisecond, time.Second), o.readKey)
	}
	if s.drawBool(0.4) {
		next() // The caller gives up, and only the proxy has the request.
	} else {
		o.forwardWrite(o.client, write, next)
	}
}

// forwardWrite sends write as a gateway does, checks its answer, and then calls next.
func (o *orderedCaller) forwardWrite(sender *client, write *orderedWrite, next func()) {
	s, lastAnswered := sender.simulation, o.lastAnswered
	handler := func(result clientcore.Result) {
		switch response := result.Response; {
		case response == nil:
		case response.Status == api.Status_STATUS_NEVER_APPLIED:
			write.isRejected = true
			s.counters.add("permit.rejections", 1)
		case response.Status == api.Status_STATUS_OK && write.version != 0:
			s.require(response.Version == write.version,
				"ordered write %d of %q has versions %d and %d", write.index, o.key, write.version, response.Version)
		case response.Status == api.Status_STATUS_OK, response.Status == api.Status_STATUS_NOT_FOUND:
			write.version, o.lastAnswered = response.Version, max(o.lastAnswered, write.index)
			if lastAnswered > write.index && o.writes[lastAnswered].version != 0 {
				s.require(write.version < o.writes[lastAnswered].version,
					"ordered write %d of %q has followed write %d", write.index, o.key, lastAnswered)
			}
		}
		s.require(!write.isRejected || write.version == 0,
			"ordered write %d of %q has version %d and a rejection", write.index, o.key, write.version)
		next()
	}
	sender.session.Start(&clientcore.Call{
		Request: write.request.CloneVT(), Timeout: time.Second, ReturnsOverload: true, Handler: clientcore.HandlerFunc(handler),
	})
}

// runPermits injects random faults beside writes with permits, which a proxy delays and repeats.
func runPermits(s *simulation) {
	s.config = s.drawSwarmConfig()
	s.startCluster()
	proxy, callerClient := s.addClient(), s.addClient()
	for index := range 48 {
		caller := &orderedCaller{client: callerClient, proxy: proxy, key: fmt.Append(nil, orderedPrefix, index), lastAnswered: -1}
		caller.client.run(caller.readKey)
	}
	s.waitUntil(maxOutage, "a rejected permit", func() bool { return s.counters["permit.rejections"] > 0 })
	newInjector(s).run()
}

// runOrderedWrites is runRandom with writes that are ordered by their request IDs, or that store their content too.
func runOrderedWrites(s *simulation) {
	s.variesWriteIdentity = true
	runRandom(s)
}
