package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/codec"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// A key's fence is a hidden record without a TTL, whose value is the highest token accepted and the key of its lease.
// It is independent of the key's own record. See journal/fences.md.

// fenceNumber is above every ticket, and below the numbers of the recent renewals and their key set.
const fenceNumber = 0xf << 60

func getFenceKey(name []byte) records.Key {
	return records.Key{Space: records.SpaceLink, Name: name, Number: fenceNumber}
}

// decodeFence returns a token of 0 for the empty value of an absent record.
func decodeFence(value []byte) (token uint64, leaseKey []byte) {
	reader := codec.NewReader(value)
	return reader.ReadUvarint(), reader.ReadRest()
}

// getFence returns the fence of the key name at the tail. The token is 0 if there is none.
func (e *Evaluator) getFence(name []byte) (token uint64, leaseKey []byte) {
	var stored tailRecord
	e.lookUp(getFenceKey(name), &stored)
	return decodeFence(stored.Value)
}

func (e *Evaluator) isFenceAccepted(condition *api.Condition) bool {
	token, leaseKey := e.getFence(condition.Key)
	return token == 0 || condition.Fence.Token >= token && bytes.Equal(condition.Fence.LeaseKey, leaseKey)
}

func (e *Evaluator) describeFenceFailure(condition *api.Condition) string {
	token, leaseKey := e.getFence(condition.Key)
	return fmt.Sprintf("key %.200q is fenced at token %d of lease %.200q, and rejects token %d of lease %.200q",
		condition.Key, token, leaseKey, condition.Fence.Token, condition.Fence.LeaseKey)
}

// getFenceGrowth returns the number of bytes that raiseFences would add.
func (e *Evaluator) getFenceGrowth(conditions []*api.Condition) (growthBytes int) {
	for _, condition := range conditions {
		if condition.Fence == nil {
			continue
		}
		if token, _ := e.getFence(condition.Key); token == 0 {
			growthBytes += len(condition.Key) + len(condition.Fence.LeaseKey)
		}
	}
	return growthBytes
}

// raiseFences stores the fences of conditions, all of which hold.
func (e *Evaluator) raiseFences(conditions []*api.Condition) {
	for _, condition := range conditions {
		if condition.Fence == nil {
			continue
		}
		if token, _ := e.getFence(condition.Key); token < condition.Fence.Token {
			value := append(binary.AppendUvarint(nil, condition.Fence.Token), condition.Fence.LeaseKey...)
			e.write(&records.Record{Key: getFenceKey(condition.Key), Value: value}, api.EventType_EVENT_TYPE_UNSPECIFIED)
		}
	}
}

func (e *Evaluator) resetFence(request *api.Request, _ *tailRecord, _ *api.Response) api.Status {
	if token, _ := e.getFence(request.Key); token == 0 {
		return api.Status_STATUS_NOT_FOUND
	}
	e.reportIntervention(FenceReset, request)
	e.remove(getFenceKey(request.Key))
	return api.Status_STATUS_OK
}
