package watches

import (
	"bytes"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
	"github.com/epochkv/epochkv/internal/routing"
)

const (
	defaultPageSize = 1000
	maxPageSize     = 10_000
	// minListShare is the lowest limit of a LIST request in a merged list.
	minListShare = 8
)

// ListOptions describes a list.
type ListOptions struct {
	Prefix []byte
	// StartAfter skips the keys up to and including it.
	StartAfter []byte
	// PageSize bounds the records in a page. It is 1,000 if not positive, and at most 10,000.
	PageSize int
	KeysOnly bool
	Kind     api.ListKind
	// Holder, if not empty, restricts a list of leases.
	Holder []byte
	// WithHolders adds the holders of shared keys to a list of leases, so that a key can have several records.
	WithHolders bool
	// SessionKey and SessionToken select the records of a list of attached ones.
	SessionKey   []byte
	SessionToken uint64
	Proxy        *Proxy
}

// Lister reads the keys with a prefix in key order, merging the partitions that can hold them.
// After the first page, Cursor returns a position from which a watch of the prefix misses no change.
type Lister struct {
	reader
	options ListOptions
	// merged holds records in key order. Every record that is not yet in it has a higher key.
	merged []*api.Record
	// untrimmedBytes counts the records that have arrived for a Proxy since the last trimSources.
	untrimmedBytes int
	// reservedBytes is the sum that reserveValues has counted in this round of requests.
	reservedBytes int
	// observePage is nil in a list of fences.
	observePage func(page []*api.Record, isLast bool)
}

// List starts a list. onReady is called whenever Take may have a new result. The caller ends a list with Cancel.
func (m *Manager) List(options ListOptions, onReady func()) *Lister {
	if options.PageSize <= 0 {
		options.PageSize = defaultPageSize
	}
	options.PageSize = min(options.PageSize, maxPageSize)
	l := &Lister{reader: reader{manager: m, scope: scope{options.Prefix, true}, onReady: onReady, proxy: options.Proxy}, options: options}
	l.mergeTimer.Value = scheduler.Func(l.mergeSources)
	if options.Kind == api.ListKind_LIST_KIND_KEYS || options.Kind == api.ListKind_LIST_KIND_LEASES {
		l.observePage = m.observer.ObserveList(options.Prefix, options.StartAfter, options.Holder)
	}
	l.discover(func(layout routing.Layout) {
		for _, partition := range l.scope.getPartitions(layout) {
			l.sources = append(l.sources, &partitionReader{position: position{partition: partition}, startAfter: options.StartAfter})
		}
		onReady()
	})
	return l
}

// Take returns the next page. If there is none yet, it starts the requests for it and returns no records.
// isLast is true if no record follows. A page can be shorter than PageSize without being the last.
func (l *Lister) Take() (page []*api.Record, isLast bool, err error) {
	if l.err != nil || len(l.sources) == 0 {
		return nil, false, l.err
	}
	if len(l.merged) < l.options.PageSize {
		l.merge()
	}
	count := min(len(l.merged), l.options.PageSize)
	page, l.merged = l.merged[:count:count], l.merged[count:]
	isLast = len(l.merged) == 0 && !slices.ContainsFunc(l.sources, func(source *partitionReader) bool {
		return !source.isExhausted || len(source.records) > 0
	})
	if l.observePage != nil {
		l.observePage(page, isLast)
	}
	if count == 0 && !isLast {
		// The lowest keys come first, as they bound the next page and a proxy has room for few values.
		for _, source := range slices.SortedStableFunc(slices.Values(l.sources), func(a, b *partitionReader) int {
			return bytes.Compare(a.startAfter, b.startAfter)
		}) {
			l.fetch(source)
		}
	}
	return page, isLast, l.err
}

// merge moves to l.merged the records that no unread record can precede. It waits for all active requests,
// so that a round of requests yields one large page.
func (l *Lister) merge() {
	var bound *partitionReader
	for _, source := range l.sources {
		if source.call != nil || !source.hasVersion {
			return
		}
		if !source.isExhausted && (bound == nil || bytes.Compare(source.startAfter, bound.startAfter) < 0) {
			bound = source
		}
	}
	l.reservedBytes = 0
	start := len(l.merged)
	for _, source := range l.sources {
		count := 0
		for count < len(source.records) && (bound == nil || bytes.Compare(source.records[count].Key, bound.startAfter) <= 0) {
			count++
		}
		l.merged, source.records = append(l.merged, source.records[:count]...), source.records[count:]
	}
	if count := len(l.merged) - start; bound != nil && count > 0 && count < l.options.PageSize/2 {
		bound.minShare = 2 * l.getShare(bound) // Keys with one tag are not spread over the partitions.
	}
	slices.SortFunc(l.merged[start:], func(a, b *api.Record) int { return bytes.Compare(a.Key, b.Key) })
}

// getShare returns the size of the buffer of source, which is at least twice its average share of a page.
func (l *Lister) getShare(source *partitionReader) int {
	return min(max(2*l.options.PageSize/len(l.sources), minListShare, source.minShare), l.options.PageSize)
}

// fetch fills the buffer of source, unless half of that is there.
func (l *Lister) fetch(source *partitionReader) {
	share := l.getShare(source)
	if source.call != nil || source.isExhausted || 2*len(source.records) > share {
		return
	}
	request := l.scope.newRequest(api.Operation_OPERATION_LIST, l.clusterID, source.partition)
	request.StartAfter, request.KeysOnly, request.Limit = source.startAfter, l.options.KeysOnly, uint32(share-len(source.records))
	request.ListKind, request.Holder = l.options.Kind, l.options.Holder
	request.WithHolders, request.StartToken = l.options.WithHolders, source.startToken
	request.SessionKey, request.SessionToken = l.options.SessionKey, l.options.SessionToken
	release, hasRoom := l.reserveValues(source, request)
	if !hasRoom {
		return
	}
	source.releaseValues = release
	l.call(source, request, func(response *api.Response) {
		release()
		source.omittedValueBytes = int(response.OmittedValueBytes)
		if !source.hasVersion {
			source.version, source.hasVersion = response.CommitVersion, true
		}
		if len(response.NextStartAfter) > 0 {
			source.startAfter = response.NextStartAfter
		} else if count := len(response.Records); count > 0 {
			source.startAfter = response.Records[count-1].Key
		}
		source.startToken = response.NextStartToken
		source.records, source.isExhausted = append(source.records, response.Records...), !response.HasMore
		l.countRecords(response.Records)
		if !slices.ContainsFunc(l.sources, func(other *partitionReader) bool { return other.call != nil }) {
			l.onReady()
		}
	}, func(child *partitionReader) {
		release()
		l.fetch(child)
		if child.call == nil {
			l.onReady()
		}
	})
}
