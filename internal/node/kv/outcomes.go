package kv

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/memory/fifo"
	"github.com/epochkv/epochkv/internal/node/kv/codec"
)

const (
	// Above these limits, a partition evicts outcomes, or its largest details, before api.OutcomeRetention has passed.
	maxOutcomeCount       = 1 << 19
	maxOutcomeDetailBytes = 32 << 20
	// maxEvictionCount bounds the work of applying one eviction.
	maxEvictionCount = 4096
	// outcomeMarkPeriod is the resolution of outcomes' ages.
	outcomeMarkPeriod = time.Second
	// outcomeIndexEntryBytes estimates one entry of a Go map.
	outcomeIndexEntryBytes = 32
	// Indexing an outcome costs about as much as scansPerIndexing visits by a search.
	scansPerIndexing = 32
)

// The low byte of outcome.tag.
const (
	outcomeStatusMask = 0x0f
	// outcomeIsIndexed marks the outcome of a retry or a RESOLVE, which a first attempt can still follow.
	outcomeIsIndexed = 0x10
	// outcomeHasToken and outcomeHasTicket mean that the response's field equals the outcome's version.
	outcomeHasToken  = 0x20
	outcomeHasTicket = 0x40
	// outcomeHasDetail means that the whole response is stored.
	outcomeHasDetail = 0x80
	outcomeFlagsMask = 0xff
)

// outcome is the result of one write. A version has at most one, and so identifies it.
type outcome struct {
	// tag is a 56-bit hash of the request ID, and one byte of status and flags.
	tag         uint64
	routingHash uint64
	version     ids.Version
}

func hashRequestID(request *api.Request) uint64 {
	var id [16]byte
	binary.LittleEndian.PutUint64(id[:], request.ClientId)
	binary.LittleEndian.PutUint64(id[8:], request.Sequence)
	return hashInScope(request.Scope, id[:]) &^ outcomeFlagsMask
}

// hashInScope hashes a request ID or an idempotency key. Keys with one routing key can belong to different identities,
// so a client must be unable to choose a name whose hash equals that of another scope's name. With xxh3 it could.
func hashInScope(scope uint64, name []byte) uint64 {
	if scope == 0 {
		return xxh3.Hash(name)
	}
	var buffer [8 + api.MaxIdempotencyKeyBytes]byte
	digest := sha256.Sum256(append(binary.LittleEndian.AppendUint64(buffer[:0], scope), name...))
	return binary.LittleEndian.Uint64(digest[:])
}

// getIdentity returns a value that is equal for all attempts of one request.
func (o outcome) getIdentity() [2]uint64 { return [2]uint64{o.tag &^ outcomeFlagsMask, o.routingHash} }

// hash returns the outcome's term in the state hash.
func (o outcome) hash(detail []byte) uint64 {
	high, low := bits.Mul64(o.tag, o.routingHash^uint64(o.version))
	if len(detail) > 0 {
		low += xxh3.Hash(detail)
	}
	return high ^ low
}

// encode appends everything but the version to buffer.
func (o outcome) encode(buffer, detail []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, o.tag), o.routingHash)
	if o.tag&outcomeHasDetail != 0 {
		buffer = codec.AppendBytes(buffer, detail)
	}
	return buffer
}

func decodeOutcome(reader *codec.Reader, version ids.Version) (decoded outcome, detail []byte, err error) {
	decoded = outcome{tag: reader.ReadUint64(), routingHash: reader.ReadUint64(), version: version}
	if decoded.tag&outcomeHasDetail != 0 {
		detail = reader.ReadBytes()
		if err := new(api.Response).UnmarshalVT(detail); err != nil {
			return outcome{}, nil, fmt.Errorf("outcome at version %d: %w", version, err)
		}
	}
	return decoded, detail, nil
}

// outcomeMark tells that the outcomes up to lastVersion were stored before endTime.
type outcomeMark struct {
	lastVersion ids.Version
	endTime     time.Duration
}

// outcomeTable holds outcomes in version order. journal/request-outcomes.md explains the layout.
type outcomeTable struct {
	outcomes outcomeQueue
	details  detailTable
	marks    fifo.Queue[outcomeMark]
	// indexed holds the outcomes with outcomeIsIndexed, and all those above indexedAfter and up to indexedThrough.
	indexed                      map[[2]uint64]ids.Version
	indexedAfter, indexedThrough ids.Version
	// scannedCount counts the outcomes that searches have visited since that range last grew.
	scannedCount int
	hash         uint64
}

// add stores an outcome whose version is above all others, and copies detail.
func (t *outcomeTable) add(added outcome, detail []byte) {
	t.outcomes.push(added)
	t.hash += added.hash(detail)
	if added.tag&outcomeHasDetail != 0 {
		t.details.add(added.version, detail)
	}
	if added.tag&outcomeIsIndexed != 0 {
		t.addToIndex(added)
	}
}

func (t *outcomeTable) addToIndex(added outcome) {
	if t.indexed == nil {
		t.indexed = make(map[[2]uint64]ids.Version)
	}
	identity := added.getIdentity()
	t.indexed[identity] = max(t.indexed[identity], added.version) // Anonymous writes can have the same content.
}

// markAge records that the outcomes up to version were stored by now.
func (t *outcomeTable) markAge(version ids.Version, now time.Duration) {
	if count := t.marks.Len(); count > 0 && now <= t.marks.At(count-1).endTime {
		t.marks.At(count - 1).lastVersion = version
		return
	}
	t.marks.Push(outcomeMark{lastVersion: version, endTime: now + outcomeMarkPeriod})
}

// evict drops the outcomes up to version.
func (t *outcomeTable) evict(version ids.Version) {
	for t.outcomes.length > 0 && t.outcomes.at(0).version <= version {
		evicted := t.outcomes.pop()
		var detail []byte
		if evicted.tag&outcomeHasDetail != 0 {
			detail = t.details.popOldest(evicted.version)
		}
		t.hash -= evicted.hash(detail)
		isIndexed := evicted.tag&outcomeIsIndexed != 0 || t.indexedAfter < evicted.version && evicted.version <= t.indexedThrough
		if isIndexed && t.indexed[evicted.getIdentity()] == evicted.version {
			delete(t.indexed, evicted.getIdentity())
			if len(t.indexed) == 0 {
				t.indexed = nil // a map never shrinks
			}
		}
	}
	if t.indexedThrough <= version {
		t.indexedAfter, t.indexedThrough = 0, 0
	}
	for t.marks.Len() > 0 && t.marks.At(0).lastVersion <= version {
		t.marks.Pop()
	}
}

// evictDetails replaces the details of class up to version by evictedDetail.
func (t *outcomeTable) evictDetails(class int, version ids.Version) {
	for {
		detail, isRemoved := t.details.popThrough(class, version)
		if !isRemoved {
			return
		}
		stored := t.outcomes.at(t.outcomes.countThrough(detail.version) - 1)
		t.hash += stored.hash(evictedDetail) - stored.hash(detail.data)
	}
}

// getDetail returns the detail of a stored outcome, or nil if it has none.
func (t *outcomeTable) getDetail(stored outcome) []byte {
	if stored.tag&outcomeHasDetail == 0 {
		return nil
	}
	return t.details.find(stored.version)
}

// chooseEviction returns the version up to which the next entry should evict outcomes, or 0.
func (t *outcomeTable) chooseEviction(now time.Duration) ids.Version {
	if t.outcomes.length > maxOutcomeCount {
		return t.outcomes.at(maxEvictionCount - 1).version
	}
	for t.marks.Len() > 0 && now >= t.marks.At(0).endTime+api.OutcomeRetention+api.MaxSeenVersionAge {
		if count := t.outcomes.countThrough(t.marks.At(0).lastVersion); count > 0 {
			return t.outcomes.at(min(count, maxEvictionCount) - 1).version
		}
		t.marks.Pop() // its outcomes were evicted, or went to the other child of a split
	}
	return 0
}

// split moves each outcome to the child that chooseChild returns for its routing hash.
func (t *outcomeTable) split(children [2]*outcomeTable, chooseChild func(routingHash uint64) int) {
	for index := range t.outcomes.length {
		moved := *t.outcomes.at(index)
		children[chooseChild(moved.routingHash)].add(moved, t.getDetail(moved))
	}
	for index := range t.marks.Len() {
		for _, child := range children {
			child.marks.Push(*t.marks.At(index))
		}
	}
}

func (t *outcomeTable) getMemoryBytes() int {
	return t.outcomes.length*int(unsafe.Sizeof(outcome{})) + len(t.indexed)*outcomeIndexEntryBytes + t.details.getMemoryBytes()
}
