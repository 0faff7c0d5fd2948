package gateway

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	idempotencyHeader = "Idempotency-Key"
	byteOrderMark     = "\uFEFF"
)

// fieldHeaders maps a header to the field of a write that it sets.
var fieldHeaders = map[string]string{idempotencyHeader: "idempotency_key", permitHeader: "permit"}

// decodeJSON fills message from the body, the query and the headers.
func (c *httpCall) decodeJSON(message proto.Message, isRead bool) error {
	body, err := c.readBody("JSON body", maxJSONBytes)
	if err != nil {
		return err
	}
	body = bytes.TrimPrefix(body, []byte(byteOrderMark))
	fieldNames, err := checkJSON(body)
	if err != nil {
		return err
	}
	if len(bytes.TrimSpace(body)) > 0 {
		if err := protojson.Unmarshal(body, message); err != nil {
			return newInvalidError("JSON body (in UTF-8; a value is base64): %.200s", err.Error())
		}
	}
	target := message.ProtoReflect()
	fields := target.Descriptor().Fields()
	for _, name := range fieldNames {
		field := cmp.Or(fields.ByJSONName(name), fields.ByTextName(name)) // protojson has found it.
		if c.query.Has(string(field.Name())) {
			return newInvalidError("%s is given more than once", field.Name())
		}
		if err := checkGivenField(target, field); err != nil {
			return err
		}
	}
	return c.decodeParameters(message, isRead)
}

// checkGivenField rejects a restriction that the caller has given as 0 or "", in a field that has no presence.
func checkGivenField(message protoreflect.Message, field protoreflect.FieldDescriptor) error {
	if message.Has(field) {
		return nil
	}
	return checkZeroField(field.Name())
}

// decodeParameters sets the fields of message that the query names, and for a write those in fieldHeaders.
func (c *httpCall) decodeParameters(message proto.Message, isRead bool) error {
	for header, name := range fieldHeaders {
		if values := c.request.Header[header]; values != nil && !isRead {
			if values[0] == "" {
				return newInvalidError("%s is empty", header)
			}
			c.query[name] = append(c.query[name], values...)
		}
	}
	target := message.ProtoReflect()
	for name, texts := range c.query {
		field := target.Descriptor().Fields().ByName(protoreflect.Name(name))
		if field == nil || field.IsList() {
			return newInvalidError("this call has no parameter %.100q", name)
		}
		if len(texts) > 1 || target.Has(field) {
			return newInvalidError("%s is given more than once", name)
		}
		value, err := parseField(field.Kind(), texts[0])
		if err != nil {
			return newInvalidError("%s %.100q is not a valid %v", name, texts[0], field.Kind())
		}
		target.Set(field, value)
		if err := checkGivenField(target, field); err != nil {
			return err
		}
	}
	return checkRestrictions(target)
}

// parseField converts a query parameter. A string keeps its bytes even if they are not UTF-8.
func parseField(kind protoreflect.Kind, text string) (protoreflect.Value, error) {
	switch kind {
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(text), nil
	case protoreflect.BytesKind:
		value, err := base64.StdEncoding.DecodeString(text)
		return protoreflect.ValueOfBytes(value), err
	case protoreflect.BoolKind:
		value, err := strconv.ParseBool(text)
		return protoreflect.ValueOfBool(value), err
	case protoreflect.Uint32Kind:
		value, err := strconv.ParseUint(text, 10, 32)
		return protoreflect.ValueOfUint32(uint32(value)), err
	case protoreflect.Uint64Kind:
		value, err := strconv.ParseUint(text, 10, 64)
		return protoreflect.ValueOfUint64(value), err
	default:
		return protoreflect.Value{}, errors.ErrUnsupported
	}
}
