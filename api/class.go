package api

import "google.golang.org/protobuf/encoding/protowire"

// RequestClassCount is the number of values of RequestClass.
const RequestClassCount = 3

// GetClass returns the class in which a node schedules the request.
func (r *Request) GetClass() RequestClass {
	return deriveClass(r.Operation, len(r.Value), r.RequestedClass)
}

func deriveClass(operation Operation, valueBytes int, requested RequestClass) RequestClass {
	class := RequestClass_REQUEST_CLASS_CALL
	switch operation {
	case Operation_OPERATION_LEASE_RENEW, Operation_OPERATION_LEASE_RELEASE, Operation_OPERATION_LEASE_TRANSFER, Operation_OPERATION_LEASE_CLAIM,
		Operation_OPERATION_LOCK_REFRESH, Operation_OPERATION_LOCK_CANCEL, Operation_OPERATION_NAMESPACE_KEEP_ALIVE,
		Operation_OPERATION_RESOLVE, Operation_OPERATION_PROBE, Operation_OPERATION_ROUTES, Operation_OPERATION_PING:
		if valueBytes <= MaxRenewalValueBytes {
			class = RequestClass_REQUEST_CLASS_RENEWAL
		}
	default:
	}
	return max(class, min(requested, RequestClass_REQUEST_CLASS_BACKGROUND))
}

// IsQuery is true for ROUTES and PROBE, which have the class of renewals because a renewal can depend on them.
// They wait in a queue of their own.
func (x Operation) IsQuery() bool {
	return x == Operation_OPERATION_ROUTES || x == Operation_OPERATION_PROBE
}

// RequestSummary holds what a scheduler needs of a request that it does not decode.
type RequestSummary struct {
	Scope               uint64
	TimeoutMs, QueuedMs uint32
	Class               RequestClass
	IsQuery             bool
}

// SummarizeRequest reads an encoded Request, up to its first invalid field. It allocates nothing.
func SummarizeRequest(payload []byte) (summary RequestSummary) {
	const (
		operationTag = 2 << 3
		valueTag     = 7<<3 | uint64(protowire.BytesType)
		scopeTag     = 30<<3 | uint64(protowire.Fixed64Type)
		timeoutTag   = 33 << 3
		classTag     = 110 << 3
		queuedTag    = 111 << 3
	)
	var operation, valueBytes, requested uint64
	for len(payload) > 0 {
		tag, tagBytes := protowire.ConsumeVarint(payload)
		if tagBytes < 0 {
			break
		}
		value, fieldBytes := consumeNumber(protowire.Type(tag&7), payload[tagBytes:])
		if fieldBytes < 0 {
			break
		}
		switch payload = payload[tagBytes+fieldBytes:]; tag {
		case operationTag:
			operation = value
		case valueTag:
			valueBytes = value
		case scopeTag:
			summary.Scope = value
		case timeoutTag:
			summary.TimeoutMs = uint32(value)
		case queuedTag:
			summary.QueuedMs = uint32(value)
		case classTag:
			requested = value
		}
	}
	summary.Class = deriveClass(Operation(operation), int(valueBytes), RequestClass(requested))
	summary.IsQuery = Operation(operation).IsQuery()
	return summary
}

// consumeNumber returns a field's number, or the length of its bytes. fieldBytes is negative if the field is invalid.
func consumeNumber(wireType protowire.Type, field []byte) (value uint64, fieldBytes int) {
	switch wireType {
	case protowire.VarintType:
		return protowire.ConsumeVarint(field)
	case protowire.Fixed64Type:
		return protowire.ConsumeFixed64(field)
	case protowire.BytesType:
		content, fieldBytes := protowire.ConsumeBytes(field)
		return uint64(len(content)), fieldBytes
	default:
		return 0, -1 // No field of Request has another type.
	}
}
