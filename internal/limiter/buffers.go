package limiter

import (
	"container/list"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// DefaultMaxBufferBytes is the default bound of Buffers.
	DefaultMaxBufferBytes = 256 << 20
	// MinBufferBytes is the lowest bound under which one identity can send and read the largest messages.
	MinBufferBytes = 64 << 20
	// UncountedBytes is the size up to which a buffer is not counted, so that a renewal never depends on the bound.
	UncountedBytes = 16 << 10
	// StallTimeout is the time without progress after which a buffer is closed if another needs its memory.
	StallTimeout = 2 * time.Second
)

// ErrAccountClosed is the error of Resize after the account has been aborted or closed.
var ErrAccountClosed = errors.New("the connection's buffer has been closed")

// Buffers is a process's one bound on the memory that waits for clients: partly received requests and unread
// responses. One identity may use three quarters. It is safe for concurrent use.
type Buffers struct {
	maxBytes int64

	mutex           sync.Mutex
	totalBytes      int64
	bytesByIdentity map[string]int64
	// accounts holds each *Account that has bytes, in the order of progressAt.
	accounts list.List
}

// NewBuffers returns a bound of maxBytes, or of DefaultMaxBufferBytes if that is 0.
func NewBuffers(maxBytes int64) *Buffers {
	if maxBytes == 0 {
		maxBytes = DefaultMaxBufferBytes
	}
	return &Buffers{maxBytes: maxBytes, bytesByIdentity: map[string]int64{}}
}

// GetMaxBytes returns the bound.
func (b *Buffers) GetMaxBytes() int64 { return b.maxBytes }

// GetTotalBytes returns the sum of all accounts.
func (b *Buffers) GetTotalBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.totalBytes
}

// Account counts one buffer of one connection. It is safe for concurrent use.
type Account struct {
	buffers  *Buffers
	identity string
	abort    func()
	// isMultiplexed is set if a smaller size is no progress.
	isMultiplexed bool

	// The mutex of buffers guards the fields below. byteCount can be read without it.
	byteCount  atomic.Int64
	progressAt time.Time
	element    *list.Element
	isClosed   bool
}

// NewAccount returns an empty account. identity is empty for plaintext. abort must make the connection free the
// buffer; it runs in a goroutine of its own. The account must end with Close, or with a size of 0.
func (b *Buffers) NewAccount(identity string, abort func()) *Account {
	return &Account{buffers: b, identity: identity, abort: abort}
}

// Resize counts a buffer of byteCount bytes before it is allocated. To make room it aborts stalled accounts. If that
// does not suffice, it fails and changes nothing. It leaves the last quarter of the bound to ForceResize.
func (a *Account) Resize(byteCount int) error { return a.resize(int64(byteCount), false) }

// ForceResize counts a buffer that already exists. To make room it aborts stalled accounts, and then the largest
// ones, which can include a.
func (a *Account) ForceResize(byteCount int) {
	_ = a.resize(int64(byteCount), true) // It fails only if a is closed, and so about to be freed.
}

func (a *Account) resize(byteCount int64, isForced bool) error {
	if byteCount <= UncountedBytes {
		byteCount = 0
	}
	if byteCount == a.byteCount.Load() {
		return nil
	}
	b := a.buffers
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maxBytes := b.maxBytes
	if !isForced {
		maxBytes -= maxBytes / 4
	}
	for growth := byteCount - a.byteCount.Load(); growth > 0; {
		if a.isClosed {
			return ErrAccountClosed
		}
		identity, err := b.findExcessLocked(a.identity, growth, maxBytes)
		if err == nil {
			break
		}
		victim := b.findLargestLocked(identity, StallTimeout)
		if victim == nil && !isForced {
			return err
		}
		if victim == nil {
			victim = b.findLargestLocked(identity, 0)
			if victim == nil || victim.byteCount.Load() < byteCount {
				victim = a
			}
		}
		victim.closeLocked()
		go victim.abort()
	}
	a.setLocked(byteCount)
	return nil
}

// findExcessLocked returns an error if growth does not fit. excessIdentity is empty if the total is the reason.
func (b *Buffers) findExcessLocked(identity string, growth, maxBytes int64) (excessIdentity string, _ error) {
	const unit = "bytes of partly received requests and unread responses (--max-buffered-bytes)"
	if share := maxBytes - maxBytes/4; identity != "" && b.bytesByIdentity[identity]+growth > share {
		return identity, fmt.Errorf("identity %q has reached its limit of %d %s", identity, share, unit)
	}
	if b.totalBytes+growth > maxBytes {
		return "", fmt.Errorf("the server has reached its limit of %d %s", maxBytes, unit)
	}
	return "", nil
}

// findLargestLocked returns the largest account that has made no progress for minAge, or nil.
// An empty identity matches every account.
func (b *Buffers) findLargestLocked(identity string, minAge time.Duration) (largest *Account) {
	latest := time.Now().Add(-minAge)
	for element := b.accounts.Front(); element != nil; element = element.Next() {
		account := element.Value.(*Account)
		if account.progressAt.After(latest) {
			break
		}
		isLarger := largest == nil || account.byteCount.Load() > largest.byteCount.Load()
		if isLarger && (identity == "" || account.identity == identity) {
			largest = account
		}
	}
	return largest
}

// setLocked treats a first or smaller size as progress.
func (a *Account) setLocked(byteCount int64) {
	b := a.buffers
	growth := byteCount - a.byteCount.Swap(byteCount)
	b.totalBytes += growth
	b.bytesByIdentity[a.identity] += growth
	if b.bytesByIdentity[a.identity] == 0 {
		delete(b.bytesByIdentity, a.identity)
	}
	switch {
	case byteCount == 0 && a.element != nil:
		b.accounts.Remove(a.element)
		a.element = nil
	case byteCount > 0 && a.element == nil:
		a.element, a.progressAt = b.accounts.PushBack(a), time.Now()
	case growth < 0 && !a.isMultiplexed:
		a.markProgressLocked()
	}
}

// MarkProgress restarts the StallTimeout. Callers invoke it when a whole message has passed through the buffer.
func (a *Account) MarkProgress() {
	a.buffers.mutex.Lock()
	defer a.buffers.mutex.Unlock()
	if a.element != nil {
		a.markProgressLocked()
	}
}

func (a *Account) markProgressLocked() {
	a.progressAt = time.Now()
	a.buffers.accounts.MoveToBack(a.element)
}

// advanceProgress is MarkProgress for a time in the past.
func (a *Account) advanceProgress(progressAt time.Time) {
	accounts := &a.buffers.accounts
	a.buffers.mutex.Lock()
	defer a.buffers.mutex.Unlock()
	if a.element == nil || !progressAt.After(a.progressAt) {
		return
	}
	previous := accounts.Back()
	for previous.Value.(*Account).progressAt.After(progressAt) {
		previous = previous.Prev()
	}
	a.progressAt = progressAt
	accounts.MoveAfter(a.element, previous)
}

// Close releases the account's bytes. It cannot grow afterwards.
func (a *Account) Close() {
	a.buffers.mutex.Lock()
	defer a.buffers.mutex.Unlock()
	a.closeLocked()
}

func (a *Account) closeLocked() {
	a.isClosed = true
	a.setLocked(0)
}
