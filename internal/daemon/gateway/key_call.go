package gateway

import (
	"context"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

// writeMessage is a request that can have a permit.
type writeMessage interface {
	GetIdempotencyKey() string
	GetPermit() string
}

// keyCall translates a call on one key to and from the native protocol.
type keyCall struct {
	message   keyedMessage
	ifVersion *uint64
	request   *api.Request
	// omitsPermit leaves the permit out of each result but PERMIT_REQUIRED.
	omitsPermit bool
	// isElement is true in a batch, whose headers cannot hold a permit.
	isElement bool
	// key and sender are set by prepareRequest.
	key    string
	sender *senderContext
	// missingProof is set if the write lacks its proof of order. request is then the read that yields a permit.
	missingProof string
}

func newKeyCall(message keyedMessage, ifVersion *uint64, request *api.Request) keyCall {
	return keyCall{message: message, ifVersion: ifVersion, request: request}
}

func newGetCall(message *api.GetRequest) keyCall {
	return newKeyCall(message, nil, &api.Request{Operation: api.Operation_OPERATION_GET})
}

func newRenewalCall(message *api.RenewLeaseRequest) keyCall {
	return newKeyCall(message, message.IfVersion, &api.Request{
		Operation: api.Operation_OPERATION_LEASE_RENEW, Token: message.Token,
		Value: message.Value, HasValue: message.Value != nil,
	})
}

// prepareRequest completes request from the fields that all messages share, and authorizes it.
func (c *keyCall) prepareRequest(ctx context.Context) (err error) {
	c.key, err = getKey(c.message)
	if err != nil {
		return err
	}
	c.request.Key = []byte(c.key)
	if c.ifVersion != nil {
		if *c.ifVersion == 0 {
			return newInvalidError("if_version is 0, which no key has; if_absent requires an absent key")
		}
		c.request.IfVersion = *c.ifVersion
	}
	if err := setLeaseFields(c.request, c.message); err != nil {
		return err
	}
	return c.admitRequest(ctx, c.message)
}

// admitRequest authorizes request, and gives it the idempotency key and the permit of message.
func (c *keyCall) admitRequest(ctx context.Context, message any) error {
	if write, isWrite := message.(interface{ GetIdempotencyKey() string }); isWrite {
		c.request.IdempotencyKey = []byte(write.GetIdempotencyKey())
	}
	if err := authorize(ctx, c.request); err != nil {
		return err
	}
	if c.sender = getSender(ctx); !c.request.IsWrite() {
		c.limitValue()
		return nil
	}
	var permitText string
	if write, hasPermit := message.(writeMessage); hasPermit {
		permitText = write.GetPermit()
	}
	return c.applyProof(permitText)
}

// convertResponse returns the result of the call whose request has ended with response and err.
func (c *keyCall) convertResponse(response *api.Response, err error) (*api.Entry, error) {
	entry := newEntry(client.NewResult(c.key, response).Record)
	entry.Epoch = response.GetEpoch()
	result := c.convertFailure(response, err)
	if result == nil {
		entry.Permit = c.issuePermit(response)
		if c.request.StartsTTL() {
			setValidity(entry)
		}
		return entry, nil
	}
	if entry.Version != 0 && c.missingProof == "" {
		entry.Value = nil // gRPC sends a failure in a header, whose size its clients limit.
		result.message.Current = entry
	}
	return nil, result
}

// convertFailure returns nil if the call, whose request has ended with response and err, has succeeded.
func (c *keyCall) convertFailure(response *api.Response, err error) *failure {
	if err == nil && c.missingProof == "" {
		return nil
	}
	if c.mayRepeatAppliedWrite(response) {
		return newRepetitionFailure()
	}
	permitText := c.issuePermit(response)
	result := toFailure(c.explainOrderFailure(response, err, permitText))
	result.retryAfter, result.message.Permit = toDuration(response.GetRetryAfterMs()), permitText
	return result
}

// setValidity completes the entry of a lease whose TTL the call has started. An attached lease has that of its session.
func setValidity(entry *api.Entry) {
	if entry.Session == "" {
		entry.ValidMs = uint32(max(client.GetLeaseValidity(toDuration(entry.TtlMs)).Milliseconds(), 0))
	}
}
