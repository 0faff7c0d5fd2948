package etcdapi

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/limiter"
)

// The memory of unary calls. journal/bugs/concurrent-etcd-reads-exceed-memory-bound.md has the measurements.
const (
	// nestedMessageBytes estimates the memory of a message in a request, decoded and converted. An operation has two.
	nestedMessageBytes = 256
	// listedKeyBytes estimates the memory of a key in the owner's result and in the response, beyond its encoding.
	listedKeyBytes = 272
	// pagedCallBytes covers the first page of a call, and the JSON of one value.
	pagedCallBytes = 3 << 20
	// maxRoomWait bounds the wait of one page for the buffers. It outlasts a stalled response, which is then aborted.
	maxRoomWait    = limiter.StallTimeout + time.Second
	pageRetryDelay = 10 * time.Millisecond
)

// countMessages returns the number of messages in encoded, without decoding them. It stops at malformed input, and
// at the depth that the decoder rejects.
func countMessages(descriptor protoreflect.MessageDescriptor, encoded []byte, depth int) int {
	count := 1
	for len(encoded) > 0 && depth < protowire.DefaultRecursionLimit {
		number, wireType, fieldBytes := protowire.ConsumeField(encoded)
		if fieldBytes < 0 {
			break
		}
		if field := descriptor.Fields().ByNumber(number); field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(encoded)
			content, _ := protowire.ConsumeBytes(encoded[tagBytes:])
			count += countMessages(field.Message(), content, depth+1)
		}
		encoded = encoded[fieldBytes:]
	}
	return count
}

// reserveMessages counts the messages of a request before they are decoded. The call must end with releaseMessages.
func (s *Server) reserveMessages(sender *caller, messageCount int) error {
	byteCount := int64(messageCount) * nestedMessageBytes
	if byteCount > s.callBytes.MaxPerIdentity-maxRequestBytes {
		return rpctypes.ErrGRPCTooManyOps
	}
	if s.callBytes.Acquire(sender.calls.Name(), byteCount) != nil {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	sender.messageBytes = byteCount
	return nil
}

// releaseMessages undoes reserveMessages. Further calls do nothing.
func (s *Server) releaseMessages(sender *caller) {
	if sender.messageBytes > 0 {
		s.callBytes.Release(sender.calls.Name(), sender.messageBytes)
		sender.messageBytes = 0
	}
}

// releasePages ends the reservation of readPages, if there is one.
func (c *caller) releasePages() {
	if c.pages != nil {
		c.pages.Close()
	}
}

// withQueueDeadline ends a wait while the call of ctx could still finish. Otherwise each call of a long queue would start
// just before its timeout.
func (t *tenant) withQueueDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	remaining := requestTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		remaining = time.Until(deadline)
	}
	return context.WithTimeout(ctx, remaining-min(2*time.Duration(t.lastPagingDuration.Load()), remaining/2))
}

// waitForPagedCall takes one of pagedCalls, or rejects the read of ctx.
func (t *tenant) waitForPagedCall(ctx context.Context) error {
	ctx, cancel := t.withQueueDeadline(ctx)
	defer cancel()
	if t.pagedCalls.Acquire(ctx, 1) != nil {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	return nil
}

// pageCounter counts the pages of one call toward the node's buffers.
type pageCounter struct {
	sender                      *caller
	bufferBytes                 int
	encodedBytes, overheadBytes int
	// isLarge is set while the call has the slot of largeCalls.
	isLarge bool
}

// addPage lets only one call of a namespace grow beyond a sixteenth of the buffers, since several would reject each other.
// That one has room for three eighths beside the others, and the overhead alone takes it no further.
func (c *pageCounter) addPage(ctx context.Context, byteCount, keyCount int) error {
	c.encodedBytes += byteCount
	c.overheadBytes += keyCount * listedKeyBytes
	shareBytes := c.bufferBytes * 3 / 8
	totalBytes := max(c.encodedBytes, min(c.encodedBytes+c.overheadBytes, shareBytes))
	if !c.isLarge && totalBytes > c.bufferBytes/16 {
		if err := c.waitUntil(ctx, requestTimeout, func() bool { return c.sender.largeCalls.TryAcquire(1) }); err != nil {
			return err
		}
		c.isLarge = true
	}
	timeout := maxRoomWait
	if totalBytes > shareBytes {
		timeout = 0 // It may never fit.
	}
	return c.waitUntil(ctx, timeout, func() bool { return c.sender.pages.Resize(totalBytes) == nil })
}

// waitUntil repeats acquire until it succeeds, or rejects the call after timeout. Meanwhile its pages do not count as stalled.
func (c *pageCounter) waitUntil(ctx context.Context, timeout time.Duration, acquire func() bool) error {
	ctx, cancel := c.sender.withQueueDeadline(ctx)
	defer cancel()
	for waited := time.Duration(0); ; waited += pageRetryDelay {
		if c.sender.pages.MarkProgress(); acquire() {
			return nil
		}
		if waited >= timeout || ctx.Err() != nil {
			return client.ErrTooManyRequests // A status error would hide that a write has applied.
		}
		time.Sleep(pageRetryDelay)
	}
}

// readPages runs read, which counts each page toward the node's buffers with reserve. They count until releasePages.
func (s *Server) readPages(ctx context.Context, read func(ctx context.Context, reserve func(byteCount, keyCount int) error) error) error {
	sender, startedAt := getCaller(ctx), time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sender.releasePages()
	sender.pages = s.config.Buffers.NewAccount(sender.calls.Name(), func() {
		if cancel(); sender.abortWrite != nil {
			sender.abortWrite()
		}
	})
	counter := pageCounter{sender: sender, bufferBytes: int(s.config.Buffers.GetMaxBytes()), overheadBytes: pagedCallBytes}
	err := read(ctx, func(byteCount, keyCount int) error { return counter.addPage(ctx, byteCount, keyCount) })
	if counter.isLarge {
		sender.largeCalls.Release(1)
	}
	if err != nil {
		sender.releasePages()
		return err
	}
	sender.lastPagingDuration.Store(int64(time.Since(startedAt)))
	return nil
}
