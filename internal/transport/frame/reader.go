package frame

import (
	"errors"
	"io"
	"syscall"

	"github.com/epochkv/epochkv/internal/limiter"
	"github.com/epochkv/epochkv/internal/memory/bufferpool"
)

const (
	initialBufferBytes = 1024
	// MaxBorrowedBytes is the part of its scratch buffer that FillBorrowing reads into.
	MaxBorrowedBytes = 64 << 10
	// retainedFraction is the part of the frame limit that a Reader may hold while it waits for a frame, up to maxRetainedBytes.
	retainedFraction = 32
	maxRetainedBytes = 2 << 20
	// shrinkAfterReads is the number of consecutive small reads after which a Reader halves its buffer.
	shrinkAfterReads = 256
)

// ErrWouldBlock reports that a polled socket has no input. crypto/tls treats it as temporary, and resumes later.
var ErrWouldBlock error = syscall.EAGAIN

// Reader splits a byte stream into frames. Its buffer grows with the bytes that arrive, never with a declared size
// alone, and shrinks when the traffic falls. A Reader is not safe for concurrent use.
type Reader struct {
	source io.Reader
	limit  int
	// buffer[start:end] holds the bytes that Next has not returned.
	buffer         []byte
	start, end     int
	smallReadCount int
	// isBorrowing is set while buffer belongs to an event loop.
	isBorrowing bool
	// account, if not nil, counts buffer.
	account *limiter.Account
	// skipped is a frame that Next has yet to report, and skipBytes the part of it that has not arrived.
	skipped   *SkippedError
	skipBytes int
}

// NewReader returns a Reader that rejects payloads of more than limit bytes.
func NewReader(source io.Reader, limit int) *Reader {
	return &Reader{source: source, limit: limit}
}

// SetSource replaces the source of further reads.
func (r *Reader) SetSource(source io.Reader) { r.source = source }

// SetLimit changes the limit for the frames that Next has not returned yet.
func (r *Reader) SetLimit(limit int) { r.limit = limit }

// Next returns the payload of the next buffered frame, without I/O. isComplete is false if Fill must be called first.
// The payload is valid until the next call of Fill or ReadFrame. An error is a *SizeError, which ends the stream,
// or, after SetAccount, a *SkippedError, which does not.
func (r *Reader) Next() (payload []byte, isComplete bool, err error) {
	if r.skipped != nil {
		err, r.skipped = r.skipped, nil
		return nil, false, err
	}
	frameBytes, err := GetFrameBytes(r.buffer[r.start:r.end], r.limit)
	if err != nil || frameBytes > r.end-r.start {
		return nil, false, err
	}
	frameEnd := r.start + frameBytes
	payload = r.buffer[r.start+HeaderBytes : frameEnd : frameEnd]
	r.start = frameEnd
	return payload, true, nil
}

// CountFrames returns the number of complete frames that Next has yet to return.
func (r *Reader) CountFrames() (count int) {
	for rest := r.buffer[r.start:r.end]; ; count++ {
		frameBytes, err := GetFrameBytes(rest, r.limit)
		if err != nil || frameBytes > len(rest) {
			return count
		}
		rest = rest[frameBytes:]
	}
}

// GetBufferedBytes returns the size of the input that Next has not returned yet.
func (r *Reader) GetBufferedBytes() int { return r.end - r.start }

// NeedsFill reports whether Next would return neither a payload nor an error.
func (r *Reader) NeedsFill() bool {
	frameBytes, _ := GetFrameBytes(r.buffer[r.start:r.end], r.limit) // It is 0 after an error.
	return frameBytes > r.end-r.start && r.skipped == nil
}

// Fill reads from the source once. Callers invoke it after Next has found no complete frame.
// It returns io.ErrUnexpectedEOF if the stream ends within a frame.
func (r *Reader) Fill() error {
	r.prepareBuffer()
	return r.read()
}

// FillBorrowing is Fill into scratch, unless the reader has bytes pending or a buffer that its traffic has enlarged.
// Most connections thus hold no buffer, and all read into cached memory. It returns the unused part of scratch.
func (r *Reader) FillBorrowing(scratch []byte) (rest []byte, _ error) {
	if r.start < r.end || len(r.buffer) > initialBufferBytes || len(scratch) < MaxBorrowedBytes {
		return scratch, r.Fill()
	}
	r.buffer, r.start, r.end, r.isBorrowing = scratch[:MaxBorrowedBytes], 0, 0, true
	err := r.read()
	return scratch[r.end:], err
}

// IsBorrowing reports whether the payloads are valid only until a Poller's handler returns.
func (r *Reader) IsBorrowing() bool { return r.isBorrowing }

// EndBorrowing moves the pending bytes to a buffer of the reader's own.
func (r *Reader) EndBorrowing() {
	if !r.isBorrowing {
		return
	}
	pending, size := r.buffer[r.start:r.end], max(2*r.end, initialBufferBytes)
	r.buffer, r.start, r.end, r.isBorrowing = nil, 0, 0, false
	if len(pending) > 0 {
		r.moveToNewBuffer(pending, size)
	}
}

func (r *Reader) moveToNewBuffer(pending []byte, size int) {
	pending, size = r.reserveBuffer(pending, size)
	r.buffer, r.smallReadCount = (*bufferpool.Take(size))[:size], 0
	r.start, r.end = 0, copy(r.buffer, pending)
}

func (r *Reader) read() error {
	count, err := r.source.Read(r.buffer[r.end:])
	r.end += count
	if count == 0 && errors.Is(err, ErrWouldBlock) {
		return err
	}
	if r.skipBytes > 0 {
		skippedBytes := min(r.skipBytes, count)
		r.start, r.skipBytes = r.start+skippedBytes, r.skipBytes-skippedBytes
	}
	if r.end <= len(r.buffer)/4 {
		r.smallReadCount++
	} else {
		r.smallReadCount = 0
	}
	switch {
	case count > 0:
		return nil // The source repeats a lasting error in the next read.
	case r.end > 0 && errors.Is(err, io.EOF):
		return io.ErrUnexpectedEOF
	default:
		return err
	}
}

// ReadFrame blocks until it can return the next payload, which is valid until the next call of Fill or ReadFrame.
func (r *Reader) ReadFrame() ([]byte, error) {
	for {
		payload, isComplete, err := r.Next()
		if isComplete || err != nil {
			return payload, err
		}
		if err := r.Fill(); err != nil {
			return nil, err
		}
	}
}

// prepareBuffer moves the pending bytes to the start of a buffer that has free space.
func (r *Reader) prepareBuffer() {
	pending := r.buffer[r.start:r.end]
	if r.start > 0 && r.isCounted() {
		r.account.MarkProgress()
	}
	if size := r.chooseBufferBytes(pending); size != len(r.buffer) {
		defer bufferpool.Release(new(r.buffer))
		r.moveToNewBuffer(pending, size)
	} else if r.start > 0 {
		r.start, r.end = 0, copy(r.buffer, pending)
	}
}

// chooseGrownBytes returns the size that follows that of a buffer which pending has filled.
func (r *Reader) chooseGrownBytes(pending []byte) int {
	size := len(pending)
	grownBytes := 4 * size
	if frameBytes, _ := GetFrameBytes(pending, r.limit); frameBytes <= 8*size { // Next reports the error.
		grownBytes = max(frameBytes, 2*size)
	}
	return max(min(grownBytes, HeaderBytes+r.limit), size+1)
}

func (r *Reader) chooseBufferBytes(pending []byte) int {
	size, pendingBytes := len(r.buffer), len(pending)
	retainedBytes := min(max(r.limit/retainedFraction, initialBufferBytes), maxRetainedBytes)
	switch {
	case size == 0:
		return initialBufferBytes
	case pendingBytes == size:
		return r.chooseGrownBytes(pending)
	case pendingBytes == 0 && r.isCounted():
		return limiter.UncountedBytes
	case pendingBytes == 0 && size > retainedBytes:
		return retainedBytes
	case r.end == size && size < retainedBytes && (pendingBytes > 0 || r.account == nil):
		return min(2*size, retainedBytes)
	case r.smallReadCount >= shrinkAfterReads:
		return max(size/2, initialBufferBytes)
	default:
		return size
	}
}

// Discard drops all buffered input.
func (r *Reader) Discard() { r.start = r.end }
