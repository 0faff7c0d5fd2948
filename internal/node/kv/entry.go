package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/codec"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/validation"
)

// effectKind is the first byte of an effect. A log entry is a sequence of effects, which share one version
// unless effectNextVersion separates them. journal/protocol-version-3.md reserves the kinds 32 to 71.
type effectKind uint8

const (
	// effectWrite stores or removes a record: an event type (unspecified for a hidden record), then the record.
	effectWrite effectKind = iota + 1
	// effectWriteKeepingValue is effectWrite for a record whose value is that of the record it replaces.
	effectWriteKeepingValue
	// effectOutcome stores the outcome of the request that caused the entry. From ids.ClusterVersion5 on, each version
	// of the entry can have one.
	effectOutcome
	// effectEviction drops the outcomes up to a version, which becomes the eviction point.
	effectEviction
	// effectJump raises the version offset: a delta, optionally the floor from which it counts, and after that
	// optionally, from ids.ClusterVersion4 on, a lease delay in milliseconds and a byte that suspends it.
	effectJump
	// effectNextVersion raises the version offset by 1 for the effects that follow.
	effectNextVersion
	// effectRestartTTL restarts the TTL of the lease on a key, with no event or new version.
	effectRestartTTL
	// effectWallTime gives the effects that follow a Unix time in milliseconds.
	effectWallTime
	// effectDetailEviction drops the responses, but not the outcomes, up to a version and of a size class.
	effectDetailEviction
	// effectLeaseDelay lowers the remaining lease delay to a time in milliseconds. It needs ids.ClusterVersion4.
	effectLeaseDelay
	// effectStartLeaseDelay ends the suspension of the lease delay. It needs ids.ClusterVersion4.
	effectStartLeaseDelay
)

// effectRestartHolderTTL is effectRestartTTL for a holder of a shared key: the key, then the token. It needs ids.ClusterVersion5.
const effectRestartHolderTTL effectKind = 32

// effectReserve starts the reserve above a quota with its end, or ends it with 0. It needs ids.ClusterVersion4.
const effectReserve effectKind = 64

const maxVersion = validation.MaxVersion

// effect is the decoded form of an effect. Its slices alias the entry. Only the fields of its kind are set.
type effect struct {
	kind   effectKind
	event  api.EventType
	record records.Record
	// data is the encoded record, the outcome's detail, or the key of effectRestartTTL.
	data    []byte
	outcome outcome
	// argument is the version of an eviction, the delta of effectJump, the time of effectWallTime,
	// the end of effectReserve, or the token of effectRestartHolderTTL.
	argument    uint64
	detailClass int
	// leaseDelayMs belongs to effectJump and effectLeaseDelay.
	leaseDelayMs uint64
	// suspendsLeaseDelay belongs to effectJump.
	suspendsLeaseDelay bool
}

// EncodeVersionJump returns an entry that raises the version to floor if it is lower, and then by delta.
// The entry's own version becomes the outcome eviction point and the start of the watch history.
func EncodeVersionJump(floor ids.Version, delta uint64) []byte {
	return binary.AppendUvarint(appendArgumentEffect(nil, effectJump, delta), uint64(floor))
}

func appendArgumentEffect(entry []byte, kind effectKind, argument uint64) []byte {
	return binary.AppendUvarint(append(entry, byte(kind)), argument)
}

func appendWriteEffect(entry []byte, kind effectKind, event api.EventType, encoded []byte) []byte {
	return codec.AppendBytes(append(entry, byte(kind), byte(event)), encoded)
}

// decodeEntry appends the effects of entry, whose first version is version before any jump, to effects.
func decodeEntry(effects []effect, entry []byte, version ids.Version) ([]effect, error) {
	hasOutcome := false
	for reader := codec.NewReader(entry); reader.HasMore(); {
		effects = slices.Grow(effects, 1)[:len(effects)+1]
		decoded := &effects[len(effects)-1]
		decoded.kind = effectKind(reader.ReadUint8())
		err := decoded.decode(&reader, version)
		switch {
		case reader.HasFailed():
			err = errors.New("truncated")
		case decoded.kind == effectJump && (len(effects) > 1 || reader.HasMore()):
			err = errors.New("a version jump must be the only effect")
		case decoded.kind == effectOutcome && hasOutcome:
			err = errors.New("second outcome")
		case decoded.kind == effectNextVersion:
			version, hasOutcome = version+1, false
		}
		if err != nil {
			return effects, fmt.Errorf("effect %d of kind %d: %w", len(effects)-1, decoded.kind, err)
		}
		hasOutcome = hasOutcome || decoded.kind == effectOutcome
	}
	return effects, nil
}

func (e *effect) decode(reader *codec.Reader, version ids.Version) error {
	switch e.kind {
	case effectWrite, effectWriteKeepingValue:
		e.event, e.data = api.EventType(reader.ReadUint8()), reader.ReadBytes()
		if err := e.record.Decode(e.data); err != nil {
			return err
		}
		if e.record.Version != version {
			return fmt.Errorf("record %q has version %d, expected %d", e.record.Key.Name, e.record.Version, version)
		}
	case effectOutcome:
		var err error
		e.outcome, e.data, err = decodeOutcome(reader, version)
		return err
	case effectEviction:
		if e.argument = reader.ReadUvarint(); e.argument >= uint64(version) {
			return fmt.Errorf("eviction point %d is not below version %d", e.argument, version)
		}
	case effectDetailEviction:
		if e.argument, e.detailClass = reader.ReadUvarint(), int(reader.ReadUint8()); e.detailClass >= detailClassCount {
			return fmt.Errorf("size class %d is not below %d", e.detailClass, detailClassCount)
		}
	case effectJump:
		delta, floor := reader.ReadUvarint(), version
		if reader.HasMore() {
			floor = max(floor, ids.Version(reader.ReadUvarint()))
		}
		if e.leaseDelayMs = 0; reader.HasMore() {
			e.leaseDelayMs = reader.ReadUvarint()
		}
		e.suspendsLeaseDelay = reader.HasMore() && reader.ReadUint8() != 0
		if e.argument = delta + uint64(floor-version); delta > maxVersion || floor > 2*maxVersion {
			return fmt.Errorf("a jump by %d from version %d could overflow", delta, floor)
		}
	case effectLeaseDelay:
		e.leaseDelayMs = reader.ReadUvarint()
	case effectNextVersion, effectStartLeaseDelay:
	case effectRestartTTL:
		e.data = reader.ReadBytes()
	case effectRestartHolderTTL:
		e.data, e.argument = reader.ReadBytes(), reader.ReadUvarint()
	case effectWallTime, effectReserve:
		e.argument = reader.ReadUvarint()
	default:
		return errors.New("unknown kind")
	}
	return nil
}
