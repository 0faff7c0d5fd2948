package conformance

import (
	"slices"
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
)

// unusedCallID is in the response with which a proxy discards a request.
const unusedCallID = 1 << 50

// attempt is a request that has reached a proxy.
type attempt struct {
	*api.Request
	arrivedAt time.Duration
	// number counts the attempts with the request's sequence, from 1. firstArrivedAt is that of the first.
	number         int
	firstArrivedAt time.Duration
}

// interceptor records and disturbs a client's requests with some operations. Its callbacks run one at a time.
type interceptor struct {
	operations []api.Operation
	// onRequest and onResponse are optional, and are as in faultnet.Filter. onResponse sees only the owners' responses.
	onRequest  func(attempt) *api.Response
	onResponse func(attempt, *api.Response) (isDelivered bool)

	mutex    sync.Mutex
	attempts []attempt
}

func discardRequest(attempt) *api.Response { return &api.Response{CallId: unusedCallID} }

func discardResponse(attempt, *api.Response) bool { return false }

func rejectAsOverloaded(a attempt) *api.Response {
	return &api.Response{CallId: a.CallId, Status: api.Status_STATUS_OVERLOADED}
}

// intercept replaces the client's filter by i, for the requests with one of operations.
func (c *caller) intercept(i *interceptor, operations ...api.Operation) *interceptor {
	i.operations = operations
	c.run.network.SetFilter(c.linkName, faultnet.Filter{
		OnRequest:  func(request *api.Request) *api.Response { return i.handleRequest(request, c.run.readClock()) },
		OnResponse: i.handleResponse,
	})
	return i
}

func (c *caller) removeFilter() { c.run.network.SetFilter(c.linkName, faultnet.Filter{}) }

// setResponseDelay delays all that the client receives.
func (c *caller) setResponseDelay(delay time.Duration) {
	c.run.network.SetFault(faultnet.Fault{Delay: delay}, faultnet.Link{From: faultnet.Everyone, To: c.linkName})
}

// resetLinks closes the connections and datagram sessions of linkName, and each new one until it is healed.
func (r *run) resetLinks(linkName string) {
	r.network.SetFault(faultnet.Fault{IsReset: true}, faultnet.Link{From: linkName, To: faultnet.Everyone})
}

func (i *interceptor) handleRequest(request *api.Request, now time.Duration) *api.Response {
	if !slices.Contains(i.operations, request.Operation) {
		return nil
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	added := attempt{Request: request.CloneVT(), arrivedAt: now, number: 1, firstArrivedAt: now}
	if previous, exists := i.findLast(func(a attempt) bool { return a.Sequence == request.Sequence }); exists {
		added.number, added.firstArrivedAt = previous.number+1, previous.firstArrivedAt
	}
	i.attempts = append(i.attempts, added)
	if i.onRequest == nil {
		return nil
	}
	return i.onRequest(added)
}

func (i *interceptor) handleResponse(response *api.Response) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	answered, exists := i.findLast(func(a attempt) bool { return a.CallId == response.CallId })
	return !exists || response.Epoch == 0 || i.onResponse == nil || i.onResponse(answered, response)
}

func (i *interceptor) findLast(isMatch func(attempt) bool) (_ attempt, exists bool) {
	for _, a := range slices.Backward(i.attempts) {
		if isMatch(a) {
			return a, true
		}
	}
	return attempt{}, false
}

func (i *interceptor) listAttempts() []attempt {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.Clone(i.attempts)
}

// listAttemptsOnKey omits the requests that continue earlier calls in the background.
func (i *interceptor) listAttemptsOnKey(key string) []attempt {
	return slices.DeleteFunc(i.listAttempts(), func(a attempt) bool { return string(a.Key) != key })
}

func (r *run) waitForAttempt(i *interceptor) {
	r.waitUntil("a request with "+i.operations[0].String(), func() bool { return len(i.listAttempts()) > 0 })
}
