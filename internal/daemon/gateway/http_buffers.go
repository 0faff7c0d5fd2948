package gateway

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/limiter"
)

const bodyTimeout = 30 * time.Second

// openAccount returns an account whose abort interrupts the blocked read or write that setDeadline governs.
// After closeAccount, setDeadline is no longer called, so the connection's next request is safe from it.
func (c *httpCall) openAccount(setDeadline func(time.Time) error) (_ *limiter.Account, closeAccount func()) {
	var once sync.Once
	account := c.gateway.config.Buffers.NewAccount(getSenderName(c.request.Context()), func() {
		once.Do(func() { _ = setDeadline(time.Now()) }) // It fails only if the connection is closed.
	})
	return account, func() {
		account.Close()
		once.Do(func() {})
	}
}

// growingBuffer counts the results of reads as they arrive. Its caller serializes the calls of addReadBytes.
type growingBuffer struct {
	account    *limiter.Account
	totalBytes int
}

func (b *growingBuffer) addReadBytes(byteCount int) error {
	err := resizeForResponse(b.account, b.totalBytes+byteCount, byteCount > 0)
	if err == nil {
		b.totalBytes += byteCount
	}
	return err
}

// countedReader counts all that is read from source, which its caller keeps.
type countedReader struct {
	source    io.Reader
	account   *limiter.Account
	readBytes int
}

func (r *countedReader) Read(buffer []byte) (int, error) {
	err := r.account.Resize(r.readBytes + len(buffer))
	if errors.Is(err, limiter.ErrAccountClosed) {
		return 0, os.ErrDeadlineExceeded // An abort between two reads has the same result as one during a read.
	}
	if err != nil {
		return 0, newOverloadedError(err)
	}
	count, err := r.source.Read(buffer)
	r.readBytes += count
	return count, err
}

// readBody rejects a declared length above limit without reading, and stops reading an undeclared one at limit.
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
	source := http.MaxBytesReader(c.writer, c.request.Body, limit)
	account, closeAccount := c.openAccount(controller.SetReadDeadline)
	body, err := io.ReadAll(&countedReader{source: source, account: account})
	closeAccount()
	_, isTooLarge := errors.AsType[*http.MaxBytesError](err)
	switch {
	case isTooLarge:
		return nil, fmt.Errorf("%w: %s exceeds the limit of %d bytes", client.ErrTooLarge, name, limit)
	case errors.Is(err, errOverloaded):
		// A close with unread input would reset the connection, and the caller would not learn the outcome.
		_, _ = io.Copy(io.Discard, source)
		return nil, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, fmt.Errorf("the %s has not arrived in time: %w", name, err)
	case err != nil:
		return nil, newInvalidError("reading the %s: %w", name, err)
	}
	release, err := reserve(c.request.Context(), &c.pool.bytes, len(body))
	if err != nil {
		return nil, err
	}
	c.releaseBody = release
	return body, controller.SetReadDeadline(time.Time{})
}

// rejectBody fails if the request has a body, whose conditions the call would ignore.
func (c *httpCall) rejectBody() error {
	_, err := c.readBody("body", 0)
	if errors.Is(err, client.ErrTooLarge) {
		return newInvalidError("%s %sKEY accepts no body: give conditions in the query or in If-Match",
			c.request.Method, keyPathPrefix)
	}
	return err
}

// reserveResponse counts a response until release is called. The outcome of a write is never rejected.
func (c *httpCall) reserveResponse(byteCount int, isRead bool) (_ *limiter.Account, release func(), _ error) {
	account, release := c.openAccount(http.NewResponseController(c.writer).SetWriteDeadline)
	return account, release, resizeForResponse(account, byteCount, isRead)
}

// encodeResponse returns message as JSON, which counts as unread until the caller calls release.
func (c *httpCall) encodeResponse(message any, isRead bool) (line []byte, release func(), _ error) {
	account, release, err := c.reserveResponse(message.(host.Message).SizeVT(), isRead)
	if err != nil {
		return nil, nil, err
	}
	line = encodeJSON(message.(proto.Message))
	account.ForceResize(cap(line))
	return line, release, nil
}
