package faulttest

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
	"github.com/epochkv/epochkv/internal/harness/history"
)

const (
	// probeKey is in the target partition, and only scenarios write it.
	probeKey   = "probe/{0}"
	valueBytes = 128
)

// caller sends requests through one of the public interfaces, and records them.
type caller struct {
	run *run
	// name is the caller's end of its links.
	name    string
	id      uint32
	traffic traffic
	// client is nil for a gateway.
	client *client.Client
	// send has the contract of client.Client.Do.
	send func(context.Context, *api.Request) (*api.Response, error)
}

func getClientID(name string) uint32 { return uint32(xxh3.HashString(name) % 1e9) }

// listEndpoints returns the addresses at which the named client reaches the running nodes.
func (r *run) listEndpoints(name string) (endpoints []string) {
	for _, node := range r.listNodes() {
		endpoints = append(endpoints, r.getAddress(name, node))
	}
	return endpoints
}

func (r *run) getAddress(from, to string) string {
	address, err := r.network.GetAddress(faultnet.Link{From: from, To: to})
	r.requireNoError(err)
	return address
}

// newCaller returns a Go client with its own links, for scripted requests.
func (r *run) newCaller(name string) *caller {
	created, err := client.New(client.Config{Endpoints: r.listEndpoints(name), RequestTimeout: requestTimeout})
	r.requireNoError(err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.clients = append(r.clients, created)
	return &caller{run: r, name: name, id: getClientID(name), client: created, send: created.Do}
}

// call sends request, and returns what it has recorded. The response is nil if there was no answer.
func (c *caller) call(request *api.Request, timeout time.Duration) (history.Operation, *api.Response) {
	callAt := c.run.readClock() // WithTimeout waits for a mutex that all calls share, and that time counts toward timeout.
	ctx, cancel := context.WithTimeout(c.run.ctx, timeout)
	defer cancel()
	response, err := c.send(ctx, request)
	returnAt := c.run.readClock()
	operation, _ := history.NewOperation(request, response)
	operation.Client, operation.Call, operation.Return = c.id, callAt, returnAt
	if errors.Is(err, client.ErrUnknown) {
		operation.Outcome = history.OutcomeUnknown
	} else if response == nil {
		operation.Outcome = history.OutcomeNotApplied
	}
	operation.IsFinal = c.name == finalReaderName
	c.run.recorder.addOperation(operation, c.traffic, err)
	return operation, response
}

// requireSuccess requires that request succeeds, and returns its response.
func (c *caller) requireSuccess(request *api.Request) *api.Response {
	operation, response := c.call(request, requestTimeout)
	c.run.require(operation.Outcome == history.OutcomeOK, "expected success: %v", operation)
	return response
}

// newValue returns a value that no other write has. Its content affects no result, so it is not drawn from the seed.
func newValue(size int) []byte {
	value := make([]byte, size)
	binary.LittleEndian.PutUint64(value, rand.Uint64())
	return value
}

func newGetRequest(key string) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte(key)}
}

func newPutRequest(key string, size int) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte(key), Value: newValue(size)}
}

// newSwapRequest requires that key has version, or is absent if version is 0.
func newSwapRequest(key string, version uint64) *api.Request {
	request := newPutRequest(key, valueBytes)
	request.IfVersion, request.IfAbsent = version, version == 0
	return request
}

func newDeleteRequest(key string, version uint64) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_DELETE, Key: []byte(key), IfVersion: version}
}

func newAcquireRequest(key string, ttl time.Duration) *api.Request {
	return &api.Request{
		Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte(key), Holder: []byte("verify"),
		TtlMs: uint32(ttl.Milliseconds()), Value: newValue(valueBytes),
	}
}

func newRenewRequest(key string, token uint64) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: []byte(key), Token: token, HasValue: true, Value: newValue(valueBytes)}
}

// newTransactionRequest reads readKey and writes each of writtenKeys, if condition holds.
func newTransactionRequest(condition *api.Condition, readKey string, writtenKeys ...string) *api.Request {
	operations := []*api.TransactionOperation{{Operation: api.Operation_OPERATION_GET, Key: []byte(readKey)}}
	for _, key := range writtenKeys {
		operations = append(operations, &api.TransactionOperation{Operation: api.Operation_OPERATION_PUT, Key: []byte(key), Value: newValue(valueBytes)})
	}
	return &api.Request{
		Operation:   api.Operation_OPERATION_TRANSACTION,
		Transaction: &api.Transaction{Conditions: []*api.Condition{condition}, Operations: operations},
	}
}
