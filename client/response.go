package client

import (
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

// maxReusedValueBytes bounds the value buffer that a pooled response keeps.
const maxReusedValueBytes = clientcore.MinSharedValueBytes

// responsePool holds responses that are empty, but whose Value and Holder can have capacity, which decoding reuses.
var responsePool = sync.Pool{New: func() any { return &api.Response{} }}

// isReusableResponse reports whether core will keep no reference to response.
func isReusableResponse(core *clientcore.Core, response *api.Response) bool {
	return response.CallId == api.StreamUpdateCallID ||
		response.Status == api.Status_STATUS_OK && clientcore.IsAutomaticRenewal(core.FindCall(response.CallId))
}

// recycleResponse returns response, which can be nil, to the pool. Nothing may refer to its Value or Holder.
func recycleResponse(response *api.Response) {
	if response == nil {
		return
	}
	value, holder := response.Value[:0], response.Holder[:0]
	if cap(value) > maxReusedValueBytes {
		value = nil
	}
	*response = api.Response{}
	response.Value, response.Holder = value, holder
	responsePool.Put(response)
}

// NewResult converts the response of Do to a request on key. It shares the value.
func NewResult(key string, response *api.Response) Result { return newResult(key, response, "") }

// omitAttachedTTL follows a write that has started the TTL of a lease, on which its caller then relies. An attached lease
// ends with its session instead, which can be at any time.
func (r *Record) omitAttachedTTL() {
	if r.Session != "" {
		r.TTL = 0
	}
}

// newResult converts response, which can be nil. The result shares its Value. It also shares previousHolder if that
// is equal, which saves an allocation.
func newResult(key string, response *api.Response, previousHolder string) Result {
	result := Result{Epoch: response.GetEpoch(), Record: Record{
		Key:     key,
		Version: response.GetVersion(),
		Token:   response.GetToken(),
		TTL:     time.Duration(response.GetTtlMs()) * time.Millisecond,
		Session: string(response.GetSessionKey()),
		Sharing: Sharing{response.GetPermitCount(), response.GetHolderCount()},

		IsSession: response.GetIsSession(), IsOffered: response.GetIsOffered(),
	}}
	if value := response.GetValue(); len(value) > 0 {
		result.Value = value[:len(value):len(value)]
	}
	result.Holder = previousHolder
	if previousHolder != string(response.GetHolder()) {
		result.Holder = string(response.GetHolder())
	}
	return result
}
