package watches

import (
	"bytes"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

const (
	// recordOverheadBytes estimates the memory of a decoded record or event beyond its encoded size.
	recordOverheadBytes = 256
	// maxProxyBytes is the size of the records or events beyond which a proxy's list or watch discards what arrives.
	maxProxyBytes = 4 << 20
	// uncountedValueBytes is the size of the values that a proxy's LIST request accepts without a reservation.
	uncountedValueBytes = 16 << 10
	// uncountedPollCount lets a watch with few events go on while others have used up Proxy.AddPolls.
	uncountedPollCount = 2
	// endedSourcesPerPoll is the number of sources without a call that take at most the memory of one poll.
	endedSourcesPerPoll = 8
	// deferralTimeout bounds the time for which deferred sources wait for one whose partition is unavailable.
	deferralTimeout = time.Second
)

// Proxy describes the caller for whom a proxy runs a list or a watch. That list or watch keeps only a few MiB,
// however many partitions answer, and reads the rest again later.
type Proxy struct {
	// Scope is the caller's api.Request.Scope, whose limits the owners then apply.
	Scope uint64
	// AddBytes counts the records or events that are kept for the caller, or releases them if byteCount is negative.
	// Its error can end the list or the watch. It must not block or call the client.
	AddBytes func(byteCount int) error
	// AddPolls, if not nil, is the same for the partitions that a watch polls, beyond the first two.
	AddPolls func(pollCount int) error
	// ReservesValues makes a list count large values before it requests them. It needs cluster version 5.
	ReservesValues bool
}

func (p *Proxy) getScope() uint64 {
	if p == nil {
		return 0
	}
	return p.Scope
}

// EstimateBytes returns the size with which records or events count for a Proxy.
func EstimateBytes[Message interface{ SizeVT() int }](messages ...Message) (byteCount int) {
	for _, message := range messages {
		byteCount += message.SizeVT() + recordOverheadBytes
	}
	return byteCount
}

// admitEvents reports whether the watch keeps events. Otherwise source stops just before them, and polls for them again
// after a Take. The caller of Take releases what admitEvents has counted.
func (w *Watch) admitEvents(source *partitionReader, events []*api.Event, byteCount int) bool {
	if w.proxy == nil || len(events) == 0 {
		return true
	}
	mayDiscard := len(w.ready) > 0
	if !mayDiscard || w.readyBytes+byteCount <= maxProxyBytes {
		err := w.proxy.AddBytes(byteCount)
		if err == nil {
			return true
		}
		if !mayDiscard {
			w.Cancel(err)
			return false
		}
	}
	// The owner may already have dropped the other keys' events that precede these.
	source.advance(events[0].Record.Version - 1)
	w.deferred = append(w.deferred, deferredSource{source, byteCount})
	return false
}

// countPolls follows a change of the watch's sources. It ends the watch if they do not fit.
func (w *Watch) countPolls() {
	if w.proxy == nil || w.proxy.AddPolls == nil || w.err != nil {
		return
	}
	pollCount := max(len(w.sources)-uncountedPollCount, 0)
	if pollCount == w.countedPollCount {
		return
	}
	if err := w.proxy.AddPolls(pollCount - w.countedPollCount); err != nil {
		// A burst reaches all watches before the caller can close this one, and would end them all.
		_ = w.proxy.AddPolls(w.countedPollCount/endedSourcesPerPoll - w.countedPollCount) // Only growth can fail.
		w.Cancel(err)
		return
	}
	w.countedPollCount = pollCount
}

// deferredSource is a source without a call. byteCount is the size of its discarded response, or 0.
type deferredSource struct {
	source    *partitionReader
	byteCount int
}

// pollDeferred polls the oldest deferred sources until their discarded responses reach byteCount.
func (w *Watch) pollDeferred(byteCount int) {
	for byteCount > 0 && len(w.deferred) > 0 {
		first := w.deferred[0]
		w.deferred, byteCount = w.deferred[1:], byteCount-first.byteCount
		w.poll(first.source)
	}
	if len(w.ready) > 0 || len(w.deferred) == 0 || w.err != nil {
		w.manager.scheduler.StopTimer(&w.deferralTimer)
		return
	}
	w.deferralTimer.Value = scheduler.Func(func() { w.pollDeferred(maxProxyBytes) })
	w.manager.scheduler.SetTimer(&w.deferralTimer, w.manager.scheduler.Now()+deferralTimeout)
}

// reserveValues limits the values of request to a size that the proxy has counted. Without hasRoom, source must wait for
// a later round. release must follow the request's result, and may be repeated.
func (l *Lister) reserveValues(source *partitionReader, request *api.Request) (release func(), hasRoom bool) {
	if l.proxy == nil || !l.proxy.ReservesValues || request.KeysOnly {
		return func() {}, true
	}
	byteCount := min(source.omittedValueBytes*int(request.Limit), api.MaxValueBytes)
	if byteCount > 0 && l.reservedBytes >= maxProxyBytes {
		return nil, false
	}
	if err := l.proxy.AddBytes(byteCount); err != nil {
		l.Cancel(err)
		return nil, false
	}
	l.reservedBytes += byteCount
	request.MaxValueBytes = uint32(uncountedValueBytes + byteCount)
	return func() {
		_ = l.proxy.AddBytes(-byteCount) // Only growth can fail.
		byteCount = 0
	}, true
}

// countRecords follows the arrival of records. They count until trimSources discards them, or the list ends.
func (l *Lister) countRecords(records []*api.Record) {
	if l.proxy == nil {
		return
	}
	byteCount := EstimateBytes(records...)
	if l.untrimmedBytes += byteCount; l.untrimmedBytes > maxProxyBytes {
		l.untrimmedBytes, byteCount = 0, byteCount-l.trimSources()
	}
	if err := l.proxy.AddBytes(byteCount); err != nil {
		l.Cancel(err)
	}
}

// trimSources keeps the first maxProxyBytes of the unmerged records, and rewinds the sources that have later ones.
func (l *Lister) trimSources() (discardedBytes int) {
	var records []*api.Record
	for _, source := range l.sources {
		records = append(records, source.records...)
	}
	slices.SortFunc(records, func(a, b *api.Record) int { return bytes.Compare(a.Key, b.Key) })
	keptBytes := 0
	lastIndex := slices.IndexFunc(records, func(record *api.Record) bool {
		keptBytes += EstimateBytes(record)
		return keptBytes >= maxProxyBytes
	})
	if lastIndex < 0 {
		return 0
	}
	lastKey := records[lastIndex].Key
	for _, source := range l.sources {
		startAfter := lastKey
		if bytes.Compare(source.splitKey, lastKey) > 0 {
			startAfter = source.splitKey
		}
		index := slices.IndexFunc(source.records, func(record *api.Record) bool { return bytes.Compare(record.Key, startAfter) > 0 })
		if index >= 0 && source.call == nil { // An active call continues after the stream's records.
			discardedBytes += EstimateBytes(source.records[index:]...)
			source.records, source.startAfter, source.isExhausted = slices.Clone(source.records[:index]), startAfter, false
			source.startToken = 0
		}
	}
	return discardedBytes
}
