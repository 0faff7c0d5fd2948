package api

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MaxBatchRequests bounds the requests of one BatchGet or BatchRenew.
const MaxBatchRequests = 256

// ElementCountError reports a list that exceeds its limit. The check stops at the first excess element.
type ElementCountError struct {
	Field string
	Limit int
}

func (e *ElementCountError) Error() string {
	return fmt.Sprintf("the message has at least %d %.100s, the limit is %d", e.Limit+1, e.Field, e.Limit)
}

// CheckElementCount returns an *ElementCountError if a request's list named field must not have count elements.
func CheckElementCount(field string, count int) error {
	limit := MaxBatchRequests
	switch field {
	case "conditions", "operations":
		limit = MaxTransactionOperations
	case "partitions", "versions", "epochs", "other_route_hashes", "removed_ids":
		limit = MaxAddedPairs
	}
	if count > limit {
		return &ElementCountError{Field: field, Limit: limit}
	}
	return nil
}

// CheckEncoding examines an encoded request without decoding it, since each element of 2 bytes decodes to about 100.
// It fails if encoded is malformed, has a field that descriptor lacks, or has a list that CheckElementCount rejects.
func CheckEncoding(descriptor protoreflect.MessageDescriptor, encoded []byte) error {
	return checkMessage(descriptor, encoded, map[protoreflect.FullName]int{})
}

// checkMessage adds to counts across the whole request, because a decoder merges the occurrences of a message field.
func checkMessage(descriptor protoreflect.MessageDescriptor, encoded []byte, counts map[protoreflect.FullName]int) error {
	fields := descriptor.Fields()
	for len(encoded) > 0 {
		number, wireType, tagBytes := protowire.ConsumeTag(encoded)
		if tagBytes < 0 {
			return fmt.Errorf("malformed %s: %w", descriptor.Name(), protowire.ParseError(tagBytes))
		}
		field := fields.ByNumber(number)
		if field == nil {
			return newUnknownFieldError(descriptor.Name(), number)
		}
		encoded = encoded[tagBytes:]
		valueBytes := protowire.ConsumeFieldValue(number, wireType, encoded)
		isPacked := field.IsList() && wireType == protowire.BytesType
		if valueBytes < 0 || wireType != getWireType(field.Kind()) && !isPacked {
			return fmt.Errorf("field %s of %s is not a valid %v", field.Name(), descriptor.Name(), field.Kind())
		}
		if field.IsList() || field.Message() != nil {
			counts[field.FullName()] += countElements(field, wireType, encoded)
			if err := CheckElementCount(string(field.Name()), counts[field.FullName()]); err != nil {
				return err
			}
		}
		if field.Message() != nil {
			content, _ := protowire.ConsumeBytes(encoded)
			if err := checkMessage(field.Message(), content, counts); err != nil {
				return err
			}
		}
		encoded = encoded[valueBytes:]
	}
	return nil
}

// countElements returns the number of elements in the valid value of field at the start of encoded.
// It stops counting a packed list above the highest limit.
func countElements(field protoreflect.FieldDescriptor, wireType protowire.Type, encoded []byte) (count int) {
	elementType := getWireType(field.Kind())
	if wireType == elementType {
		return 1
	}
	for content, _ := protowire.ConsumeBytes(encoded); len(content) > 0 && count <= MaxAddedPairs; count++ {
		elementBytes := protowire.ConsumeFieldValue(field.Number(), elementType, content)
		if elementBytes < 0 {
			break // The decoder fails at this element.
		}
		content = content[elementBytes:]
	}
	return count
}

func getWireType(kind protoreflect.Kind) protowire.Type {
	switch kind {
	case protoreflect.MessageKind, protoreflect.StringKind, protoreflect.BytesKind:
		return protowire.BytesType
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return protowire.Fixed32Type
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return protowire.Fixed64Type
	default:
		return protowire.VarintType
	}
}

func newUnknownFieldError(message protoreflect.Name, number protowire.Number) error {
	return fmt.Errorf("%s has field number %d, which this server does not know and so cannot enforce", message, number)
}

// CheckKnownFields fails if the decoded request had a field that this release lacks, which can be a newer condition.
func (r *Request) CheckKnownFields() error {
	if len(r.unknownFields) == 0 && r.Transaction == nil && r.Stream == nil {
		return nil
	}
	return r.findUnknownField()
}

func (r *Request) findUnknownField() (err error) {
	check := func(message protoreflect.Name, unknownFields []byte) {
		if len(unknownFields) > 0 {
			number, _, _ := protowire.ConsumeTag(unknownFields)
			err = newUnknownFieldError(message, number)
		}
	}
	check("Request", r.unknownFields)
	if r.Stream != nil {
		check("StreamChange", r.Stream.unknownFields)
		for _, watch := range r.Stream.Watches {
			check("StreamWatch", watch.unknownFields)
		}
		for _, positions := range r.Stream.Positions {
			check("Positions", positions.unknownFields)
		}
	}
	if r.Transaction == nil {
		return err
	}
	check("Transaction", r.Transaction.unknownFields)
	for _, condition := range r.Transaction.Conditions {
		check("Condition", condition.unknownFields)
		if condition.Fence != nil {
			check("Fence", condition.Fence.unknownFields)
		}
	}
	for _, operation := range r.Transaction.Operations {
		check("TransactionOperation", operation.unknownFields)
	}
	return err
}
