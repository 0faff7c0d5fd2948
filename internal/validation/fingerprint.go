package validation

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/api"
)

// ComputeFingerprint returns a non-zero hash of the fields that determine the effect of a write. Owners store it.
func ComputeFingerprint(request *api.Request) uint64 {
	var buffer []byte
	add := func(key, value []byte, numbers ...uint64) {
		buffer = binary.LittleEndian.AppendUint64(append(binary.AppendUvarint(buffer, uint64(len(key))), key...), xxh3.Hash(value))
		for _, number := range numbers {
			buffer = binary.AppendUvarint(buffer, number)
		}
	}
	add(request.Key, request.Value, uint64(request.Operation), request.Token, request.IfVersion, request.Ticket)
	add(request.Holder, nil, uint64(request.TtlMs), encodeFlag(request.IfAbsent)+encodeFlag(request.IsImmediate), encodeFlag(request.HasValue),
		uint64(len(request.Transaction.GetConditions())))
	// Requests of release 0.3.0 keep their fingerprints.
	if request.SessionToken != 0 || request.PermitCount != 0 || request.IsSession {
		add(request.SessionKey, nil, request.SessionToken, uint64(request.PermitCount), encodeFlag(request.IsSession))
	}
	for _, condition := range request.Transaction.GetConditions() {
		add(condition.Key, nil, condition.Version, condition.Token)
		if fence := condition.Fence; fence != nil {
			add(fence.LeaseKey, nil, fence.Token)
		}
	}
	for _, operation := range request.Transaction.GetOperations() {
		add(operation.Key, operation.Value, uint64(operation.Operation), operation.Token)
		if operation.SessionToken != 0 || operation.IsGrant() {
			add(operation.SessionKey, operation.Holder, operation.SessionToken, uint64(operation.TtlMs))
		}
	}
	return xxh3.Hash(buffer) | 1
}

func encodeFlag(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}
