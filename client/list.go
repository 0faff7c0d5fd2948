package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"math"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

// ListOptions qualifies a list. Every field is optional.
type ListOptions struct {
	// StartAfter skips the keys up to and including it.
	StartAfter string
	// Limit bounds the number of records. 0 means all.
	Limit int
	// KeysOnly leaves out the values.
	KeysOnly bool
	// Proxy is set if the list is for another program. All its pages count until it is closed.
	Proxy *Proxy
}

// ListResult is the answer to List.
type ListResult struct {
	// Records is in key order.
	Records []Record
	// HasMore is true if Limit ended the list. To continue, pass the last key as StartAfter.
	HasMore bool
	// Cursor is a position from which a watch of the same prefix misses no change that the list does not show.
	// It may repeat changes that the list shows: their versions are not above the record's.
	Cursor Cursor
}

// List returns the keys that start with prefix. It reads one partition if prefix contains a complete {tag}, and
// otherwise all. A key that exists throughout appears exactly once, but the result is not a snapshot.
func (c *Client) List(ctx context.Context, prefix string, options ListOptions) (ListResult, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	return c.readAllPages(ctx, prefix, options)
}

// readAllPages is List with RequestTimeout for each page.
func (c *Client) readAllPages(ctx context.Context, prefix string, options ListOptions) (ListResult, error) {
	lister := c.NewLister(prefix, options)
	defer lister.Close()
	var result ListResult
	for {
		page, err := lister.Next(ctx)
		if errors.Is(err, io.EOF) {
			result.HasMore, result.Cursor = lister.HasMore(), lister.Cursor()
			return result, nil
		} else if err != nil {
			return ListResult{}, err
		}
		result.Records = append(result.Records, page...)
	}
}

// Lister returns the records of List in pages, so that a long list needs little memory. It is for one goroutine.
type Lister struct {
	client  *Client
	core    *clientcore.Lister
	ready   signal
	account *proxyAccount
	// remainingCount is the rest of Limit.
	remainingCount int
	// sharedKey is the key of the last record if that is a holder. Its other holders follow despite Limit, since StartAfter would skip them.
	sharedKey []byte
	hasMore   bool
}

// NewLister starts a list, as List describes it. The caller must call Close.
func (c *Client) NewLister(prefix string, options ListOptions) *Lister {
	return c.newLister(prefix, options, clientcore.ListOptions{})
}

// newLister completes coreOptions from prefix and options, and starts that list.
func (c *Client) newLister(prefix string, options ListOptions, coreOptions clientcore.ListOptions) *Lister {
	l := &Lister{client: c, ready: newSignal(), remainingCount: math.MaxInt, hasMore: true}
	coreOptions.Prefix, coreOptions.StartAfter = []byte(prefix), []byte(options.StartAfter)
	coreOptions.KeysOnly = options.KeysOnly
	l.account, coreOptions.Proxy = openProxyAccount(options.Proxy)
	if options.Limit > 0 {
		l.remainingCount, coreOptions.PageSize = options.Limit, options.Limit
	}
	c.lock()
	defer c.unlock()
	l.core = c.core.List(coreOptions, l.ready.raise)
	return l
}

// Next returns the next non-empty page, or io.EOF after the last. It can be called again after ctx has ended.
func (l *Lister) Next(ctx context.Context) ([]Record, error) {
	page, err := l.readPage(ctx)
	if err != nil {
		return nil, err
	}
	return newRecords(page), nil
}

func (l *Lister) readPage(ctx context.Context) ([]*api.Record, error) {
	if !l.hasMore || l.remainingCount == 0 && l.sharedKey == nil {
		return nil, io.EOF
	}
	ctx, cancel := l.client.limitContext(ctx)
	defer cancel()
	var page []*api.Record
	err := l.client.waitUntil(ctx, l.ready, getRequestError, l.core.AddLastError, func() (isReady bool, err error) {
		var isLast bool
		page, isLast, err = l.core.Take()
		l.hasMore = !isLast
		return len(page) > 0 || isLast, err
	})
	if err != nil {
		return nil, err
	}
	if page = l.applyLimit(page); len(page) == 0 {
		return nil, io.EOF
	}
	return page, nil
}

// applyLimit returns the records of page that Limit admits.
func (l *Lister) applyLimit(page []*api.Record) []*api.Record {
	count := min(len(page), l.remainingCount)
	if l.remainingCount -= count; count > 0 {
		if l.sharedKey = nil; page[count-1].PermitCount != 0 && page[count-1].Token != 0 {
			l.sharedKey = page[count-1].Key
		}
	}
	for count < len(page) && bytes.Equal(page[count].Key, l.sharedKey) {
		count++
	}
	if count < len(page) {
		l.hasMore, l.sharedKey = true, nil
	}
	return page[:count]
}

// iterateList yields each converted record of the list that start begins, and then its error if it fails.
func iterateList[T any](ctx context.Context, start func() *Lister, convert func(*api.Record) T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		lister := start()
		defer lister.Close()
		page, err := lister.readPage(ctx)
		for ; err == nil; page, err = lister.readPage(ctx) {
			for _, record := range page {
				if !yield(convert(record), nil) {
					return
				}
			}
		}
		if !errors.Is(err, io.EOF) {
			var zero T
			yield(zero, err)
		}
	}
}

// HasMore reports whether records may follow those that Next has returned.
func (l *Lister) HasMore() bool { return l.hasMore }

// Cursor is as in ListResult. It is zero until Next has returned a page or io.EOF.
func (l *Lister) Cursor() Cursor {
	l.client.lock()
	defer l.client.unlock()
	return l.core.Cursor()
}

// Close stops the list's requests.
func (l *Lister) Close() {
	l.client.lock()
	defer l.client.unlock()
	l.core.Cancel(ErrClosed)
	l.account.close()
}

// signal wakes one waiting goroutine, or the next that waits.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// waitUntil calls poll with the mutex held, at once and after each signal, until it is ready or fails.
// If ctx ends first, it returns the result of getCause as describe extends it.
func (c *Client) waitUntil(ctx context.Context, ready signal, getCause func(context.Context) error,
	describe func(error) error, poll func() (bool, error),
) error {
	for {
		var isReady bool
		var err error
		if ctx.Err() != nil {
			err = getCause(ctx)
		}
		c.lock()
		if err != nil {
			err = describe(err)
		} else {
			isReady, err = poll()
		}
		c.unlock()
		if isReady || err != nil {
			return err
		}
		select {
		case <-ready:
		case <-ctx.Done():
		}
	}
}
