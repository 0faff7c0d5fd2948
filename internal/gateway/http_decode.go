package gateway

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/epochkv/epochkv/client"
)

const (
	bodyTimeout       = 30 * time.Second
	idempotencyHeader = "Idempotency-Key"
)

// readBody refuses a declared length above limit without reading, and stops reading an undeclared one at limit.
func (c *httpCall) readBody(name string, limit int64) ([]byte, error) {
	switch length := c.request.ContentLength; {
	case length == 0:
		return nil, nil
	case length > limit:
		return nil, fmt.Errorf("%w: %s of %d bytes exceeds the limit of %d bytes", client.ErrTooLarge, name, length, limit)
	}
	controller := http.NewResponseController(c.writer)
	if err := controller.SetReadDeadline(time.Now().Add(bodyTimeout)); err != nil {
		return nil, err
	}
	body, err := io.ReadAll(http.MaxBytesReader(c.writer, c.request.Body, limit))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, fmt.Errorf("%w: %s exceeds the limit of %d bytes", client.ErrTooLarge, name, limit)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the body: %w", err)
	}
	release, err := reserve(c.request.Context(), &c.gateway.bufferedBytes, len(body))
	if err != nil {
		return nil, err
	}
	c.releaseBody = release
	return body, controller.SetReadDeadline(time.Time{})
}

// decodeJSON fills message from the body, the query and the headers.
func (c *httpCall) decodeJSON(message proto.Message, isRead bool) error {
	body, err := c.readBody("JSON body", maxJSONBytes)
	if err != nil {
		return err
	}
	if len(bytes.TrimSpace(body)) > 0 {
		if err := protojson.Unmarshal(body, message); err != nil {
			return newInvalidError("JSON body (a value is base64): %.200s", err.Error())
		}
	}
	if c.request.Header["If-Match"] != nil || c.request.Header["If-None-Match"] != nil {
		return newInvalidError("If-Match and If-None-Match apply only to %sKEY; this call has its conditions in the body", keyPathPrefix)
	}
	return c.decodeParameters(message, isRead)
}

// decodeParameters sets the fields of message that the query and the Idempotency-Key header name.
func (c *httpCall) decodeParameters(message proto.Message, isRead bool) error {
	if keys := c.request.Header[idempotencyHeader]; keys != nil && !isRead {
		if keys[0] == "" {
			return newInvalidError("%s is empty", idempotencyHeader)
		}
		c.query["idempotency_key"] = append(c.query["idempotency_key"], keys...)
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
	}
	return nil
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
