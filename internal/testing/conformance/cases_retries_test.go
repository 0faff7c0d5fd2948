package conformance

import (
	"net"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

var writeOperations = []api.Operation{
	api.Operation_OPERATION_PUT, api.Operation_OPERATION_DELETE, api.Operation_OPERATION_TRANSACTION,
	api.Operation_OPERATION_LEASE_ACQUIRE, api.Operation_OPERATION_LOCK_ENQUEUE, api.Operation_OPERATION_LEASE_RELEASE,
}

// runLostReply withholds the first outcome of writes that would fail if they were evaluated twice.
func runLostReply(r *run) {
	const key, lockKey = recordedPrefix + "{0}/key", "{0}/lock"
	c := r.connect()
	for _, withholdOutcome := range []func(*api.Response) (isDelivered bool){
		func(*api.Response) bool { return false },
		func(response *api.Response) bool {
			*response = api.Response{CallId: response.CallId, Status: api.Status_STATUS_IN_DOUBT}
			return true
		},
	} {
		writes := c.intercept(&interceptor{onResponse: func(a attempt, response *api.Response) bool { return a.number > 1 || withholdOutcome(response) }},
			writeOperations...)
		version := c.requireSuccess(command{Op: "put", Key: key, Value: r.newName("value"), IfAbsent: true}).Version
		c.requireSuccess(command{
			Op: "transaction", Conditions: []command{{Key: key, IfVersion: version}}, Operations: []command{{Op: "put", Key: key, Value: r.newName("value")}},
		})
		c.requireSuccess(command{Op: "delete", Key: key})
		c.acquire(longTTL, command{Key: lockKey}).release()
		c.acquire(longTTL, command{Key: lockKey, Waits: true}).release()
		r.requireSameRequestIDs(writes.listAttempts())
	}

	// A rejection permits a new request ID only if no earlier attempt is in doubt.
	c.intercept(&interceptor{
		onRequest: func(a attempt) *api.Response {
			if a.number == 2 {
				return rejectAsOverloaded(a)
			}
			return nil
		},
		onResponse: func(a attempt, _ *api.Response) bool { return a.number > 1 },
	}, api.Operation_OPERATION_PUT)
	c.requireSuccess(command{Op: "put", Key: key, Value: "after a rejected retry", IfAbsent: true})
	c.requireSuccess(command{Op: "delete", Key: key})

	// The first attempt's failure arrives in place of the retry's success.
	var firstCallID uint64
	c.intercept(&interceptor{
		onRequest: func(a attempt) *api.Response {
			if a.IsRetry {
				return nil
			}
			firstCallID = a.CallId
			return discardRequest(a)
		},
		onResponse: func(a attempt, response *api.Response) bool {
			if a.number == 2 && a.CallId != firstCallID {
				*response = api.Response{CallId: firstCallID, Status: api.Status_STATUS_CONDITION_FAILED, Epoch: response.Epoch, Version: 1}
			}
			return true
		},
	}, api.Operation_OPERATION_PUT)
	c.requireSuccess(command{Op: "put", Key: key, Value: "after a late failure", IfAbsent: true})
	c.requireValue(key, "after a late failure")
}

func (r *run) requireSameRequestIDs(attempts []attempt) {
	firstAttempts := map[uint64]attempt{}
	for _, a := range attempts {
		if a.number == 1 {
			firstAttempts[a.Sequence] = a
		}
		first := firstAttempts[a.Sequence]
		r.require((a.IsRetry || a.number == 1) && a.ClientId == first.ClientId && a.SeenVersion == first.SeenVersion,
			"attempt %d is {%v}, expected is_retry after the first, and the client_id and seen_version of {%v}", a.number, a.Request, first.Request)
	}
}

func runUnknownWrite(r *run) {
	c := r.connect()
	c.requireSuccess(command{Op: "put", Key: "{0}/first"})

	// The write applies, and the rejections of its retries do not prove the opposite.
	c.intercept(&interceptor{
		onResponse: discardResponse,
		onRequest: func(a attempt) *api.Response {
			if a.IsRetry || a.Operation == api.Operation_OPERATION_RESOLVE {
				return rejectAsOverloaded(a)
			}
			return nil
		},
	}, api.Operation_OPERATION_PUT, api.Operation_OPERATION_RESOLVE)
	c.requireError(errorUnknown, command{Op: "put", Key: recordedPrefix + "{0}/applied", Value: "value", TimeoutMs: 2 * shortTimeoutMs})
	c.removeFilter()
	c.call(command{Op: "get", Key: recordedPrefix + "{0}/applied"})

	// A write may start again after OUTCOME_EXPIRED only if no attempt is in doubt.
	expired := c.intercept(&interceptor{onResponse: func(a attempt, response *api.Response) bool {
		response.Status, response.Version = api.Status_STATUS_OUTCOME_EXPIRED, 0
		return a.IsRetry
	}}, api.Operation_OPERATION_PUT)
	c.requireError(errorUnknown, command{Op: "put", Key: recordedPrefix + "{0}/expired", Value: "value"})
	attempts := expired.listAttemptsOnKey(recordedPrefix + "{0}/expired")
	r.require(attempts[len(attempts)-1].number == len(attempts), "a write in doubt has got a new sequence after OUTCOME_EXPIRED")

	// The first attempt arrives after the client's next write.
	const key = "{0}/overwritten"
	withheld := c.intercept(&interceptor{onRequest: discardRequest}, api.Operation_OPERATION_PUT, api.Operation_OPERATION_RESOLVE)
	c.requireError(errorUnknown, command{Op: "put", Key: key, Value: "earlier", TimeoutMs: shortTimeoutMs})
	attempts = withheld.listAttemptsOnKey(key)
	r.require(len(attempts) > 0, "the put of %q has had no attempt", key)
	c.intercept(&interceptor{onRequest: func(a attempt) *api.Response {
		if string(a.Value) == "earlier" { // A retry can still be on its way to the proxy.
			return discardRequest(a)
		}
		return nil
	}}, api.Operation_OPERATION_PUT)
	c.requireSuccess(command{Op: "put", Key: key, Value: "later"})
	r.deliverLateAttempt(attempts[0].Request)
	c.requireValue(key, "later")

	// The acquisition applies, but its caller gets no handle.
	const lockKey = "{0}/lock"
	c.intercept(&interceptor{onResponse: discardResponse}, api.Operation_OPERATION_LEASE_ACQUIRE, api.Operation_OPERATION_LOCK_ENQUEUE)
	abandoned, _ := c.tryAcquire(longTTL, command{Key: lockKey, TimeoutMs: shortTimeoutMs})
	r.require(abandoned == nil, "an acquisition has succeeded without a response")
	r.waitUntilAbsent(lockKey)
}

// deliverLateAttempt sends request to the owner of its key, and waits for the response.
func (r *run) deliverLateAttempt(request *api.Request) {
	connection, err := net.Dial("tcp", r.cluster.GetProcess(r.locatePartition(string(request.Key)).Owner).ListenAddress)
	r.requireNoError(err)
	defer connection.Close()
	r.requireNoError(connection.SetDeadline(time.Now().Add(callTimeout)))
	request.TimeoutMs = 0
	_, err = connection.Write(frame.AppendMessage(frame.AppendMessage(nil, &api.Hello{ProtocolVersion: api.MaxProtocolVersion}), request))
	r.requireNoError(err)
	reader := frame.NewReader(connection, api.MaxClientFrameBytes)
	for range 2 { // The greeting comes first.
		_, err := reader.ReadFrame()
		r.requireNoError(err)
	}
}
