package kv

import (
	"bytes"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/memory/fifo"
	"github.com/epochkv/epochkv/internal/node/kv/mvcc"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/wire"
)

// namespaceTicket is the lockTicket of a NAMESPACE_WATCH's topic. No waiter has it.
const namespaceTicket = math.MaxUint64

// pendingInsertion is a record of a namespace that a pending entry creates.
type pendingInsertion struct {
	name    string
	version ids.Version
}

// namespaceState is what an Evaluator keeps for the namespaces of its partition.
type namespaceState struct {
	partition mvcc.Partition
	table     namespaceTable
	// insertedNames orders the names in insertions, and maps each to its last version.
	insertedNames btree.Map[string, ids.Version]
	insertions    fifo.Queue[pendingInsertion]
	// sweptTags holds the namespaces whose sweep is unfinished, in the order of their next steps.
	sweptTags [][]byte
	// sweepVersion is the version of the last step.
	sweepVersion ids.Version
	// jumpVersion is that of the store when resumeNamespaces last listed the heads.
	jumpVersion ids.Version
	// hasDeferredLeases is set if a lease delay has kept a lease beyond its deadline.
	hasDeferredLeases bool
}

// namespaceTable implements mvcc.Table. Writes see the tail. Reads see the committed state, which has every write that
// has been answered, and so wait for no disk.
type namespaceTable struct {
	e      *Evaluator
	isTail bool
}

func (e *Evaluator) getNamespacePartition(isTail bool) *mvcc.Partition {
	state := &e.namespaces
	for state.insertions.Len() > 0 && state.insertions.At(0).version <= e.store.version {
		applied := state.insertions.Pop()
		if version, _ := state.insertedNames.Get(applied.name); version == applied.version {
			state.insertedNames.Delete(applied.name)
		}
	}
	partition := &state.partition
	state.table = namespaceTable{e, isTail}
	partition.Table, partition.Version, partition.CommitVersion = &state.table, e.getNextVersion(), e.store.version
	partition.JumpVersion, partition.LossVersion, partition.MayGrow = e.store.jumpVersion, e.store.lossVersion, e.mayGrow
	partition.BeginCall()
	return partition
}

func (t namespaceTable) Get(key records.Key) ([]byte, ids.Version) {
	var found tailRecord
	if t.isTail {
		t.e.lookUp(key, &found)
	} else if slot, encoded := t.e.store.table.Find(key); slot != records.NoSlot {
		found.slot = slot
		found.MustDecode(encoded)
	}
	if found.slot != records.NoSlot {
		t.e.store.table.VerifyValue(&found.Record)
	}
	return found.Value, found.Version
}

func (t namespaceTable) Ascend(first records.Key, endName []byte) iter.Seq2[records.Key, []byte] {
	return func(yield func(records.Key, []byte) bool) {
		yieldIfPresent := func(key records.Key) bool {
			value, version := t.Get(key)
			if version == 0 {
				t.e.namespaces.partition.SkippedCount++
			}
			return version == 0 || yield(key, value)
		}
		inserted := t.e.namespaces.insertedNames.Iter()
		hasInserted := t.isTail && inserted.Seek(string(first.Name))
		// yieldInserted yields the pending records below end.
		yieldInserted := func(end []byte) bool {
			for ; hasInserted && inserted.Key() <= string(end); hasInserted = inserted.Next() {
				if inserted.Key() != string(end) && !yieldIfPresent(records.Key{Space: first.Space, Name: []byte(inserted.Key())}) {
					return false
				}
			}
			return true
		}
		var record records.Record
		for slot := range t.e.store.table.Ascend(first) {
			record.MustDecode(t.e.store.table.Get(slot))
			if bytes.Compare(record.Key.Name, endName) >= 0 {
				break
			}
			if t.isTail && (!yieldInserted(record.Key.Name) || !yieldIfPresent(record.Key)) || !t.isTail && !yield(record.Key, record.Value) {
				return
			}
		}
		yieldInserted(endName)
	}
}

func (t namespaceTable) GetRemainingTime(key records.Key) time.Duration {
	slot, _ := t.e.store.table.Find(key)
	return t.e.store.table.GetDeadline(slot) - t.e.now
}

func (t namespaceTable) Put(key records.Key, value []byte, ttl time.Duration) {
	t.e.write(&records.Record{Key: key, Value: value, TTLMs: uint32(ttl.Milliseconds())}, api.EventType_EVENT_TYPE_UNSPECIFIED)
}

func (t namespaceTable) Insert(key records.Key, value []byte) {
	t.Put(key, value, 0)
	insertion := pendingInsertion{string(key.Name), t.e.getNextVersion()}
	t.e.namespaces.insertions.Push(insertion)
	t.e.namespaces.insertedNames.Set(insertion.name, insertion.version)
}

func (t namespaceTable) Delete(key records.Key) { t.e.remove(key) }

func (e *Evaluator) readNamespace(request *api.Request, response *api.Response) {
	response.Value = mvcc.Read(e.getNamespacePartition(false), request.Key, request.Value)
}

func (e *Evaluator) writeNamespace(request *api.Request, response *api.Response) {
	response.Value = mvcc.Write(e.getNamespacePartition(true), request.Key, request.Value)
}

// keepNamespaceLeaseAlive needs no outcome, because a repetition only prolongs the lease.
func (e *Evaluator) keepNamespaceLeaseAlive(request *api.Request, response *api.Response) {
	response.Value = mvcc.KeepAlive(e.getNamespacePartition(true), request.Key, request.Value)
}

func (e *Evaluator) answerNamespaceWatch(read *query, response *api.Response) (isFinal bool) {
	response.Value, isFinal = mvcc.Watch(e.getNamespacePartition(false), read.key, []byte(read.namespaceCall))
	return isFinal
}

func getNamespaceTopic(headName []byte) topic {
	return topic{name: string(headName), lockTicket: namespaceTicket}
}

// wakeNamespaceWatches handles the write of a namespace's record with name.
func (p *parkedSet) wakeNamespaceWatches(name []byte) {
	if mvcc.IsHead(name) {
		p.wakeGroup(p.topics.groups[getNamespaceTopic(name)], 0)
	}
}

func (e *Evaluator) listNamespaces(read *query, response *api.Response) {
	mvcc.ListHeads(e.getNamespacePartition(false), read.startAfter, func(name []byte, head *wire.NamespaceHead) bool {
		if response.HasMore = e.results.records.usedCount >= read.limit; !response.HasMore {
			result := e.results.records.take()
			result.Key = name
			result.Value, _ = head.MarshalVT() // It cannot fail.
		}
		return !response.HasMore
	})
	response.Records = e.results.records.getAll()
}

// NamespaceUsage summarizes some namespaces.
type NamespaceUsage struct {
	Count int
	// HighestQuotaUsage is the highest ratio of a namespace's size to its quota.
	HighestQuotaUsage float64
}

// AddNamespaceUsage adds the partition's namespaces to usage.
func (e *Evaluator) AddNamespaceUsage(usage *NamespaceUsage) {
	mvcc.ListHeads(e.getNamespacePartition(false), nil, func(_ []byte, head *wire.NamespaceHead) bool {
		if !head.IsDeleted {
			usage.Count++
			usage.HighestQuotaUsage = max(usage.HighestQuotaUsage, float64(head.UsedBytes)/float64(head.Settings.QuotaBytes))
		}
		return true
	})
}

// hasDominantNamespace reports whether one namespace has over three quarters of the bytes. A sample can miss its large values.
func (e *Evaluator) hasDominantNamespace() bool {
	var totalBytes, largestBytes int64
	mvcc.ListHeads(e.getNamespacePartition(false), nil, func(_ []byte, head *wire.NamespaceHead) bool {
		totalBytes, largestBytes = totalBytes+head.UsedBytes, max(largestBytes, head.UsedBytes)
		return true
	})
	return 4*largestBytes > 3*max(totalBytes, e.store.LiveBytes())
}

// expireNamespaceRecord handles a lease or a timer whose deadline has passed.
func (e *Evaluator) expireNamespaceRecord(key records.Key) {
	if mvcc.IsLease(key.Name) && e.defersNamespaceLeases() {
		e.namespaces.hasDeferredLeases = true
		return
	}
	if len(e.entry) > 0 {
		e.advanceVersion() // Each revision needs a version, so that a version jump exceeds every revision.
	}
	if tag := mvcc.Expire(e.getNamespacePartition(true), key); tag != nil {
		e.namespaces.startSweep(tag)
	}
}

func (s *namespaceState) startSweep(tag []byte) {
	if !slices.ContainsFunc(s.sweptTags, func(other []byte) bool { return bytes.Equal(other, tag) }) {
		s.sweptTags = append(s.sweptTags, tag)
	}
}

// resumeNamespaces starts the sweeps of the history that a version jump has compacted, and the expiries after a lease delay.
func (e *Evaluator) resumeNamespaces() {
	state := &e.namespaces
	if state.jumpVersion != e.store.jumpVersion {
		state.jumpVersion = e.store.jumpVersion
		for _, tag := range mvcc.ListJumpedTags(e.getNamespacePartition(true)) {
			state.startSweep(tag)
		}
	}
	if state.hasDeferredLeases && !e.defersNamespaceLeases() {
		state.hasDeferredLeases = false
		e.store.table.ResetDue()
	}
}

// sweepNamespace adds one step of a sweep to the entry. The namespaces take turns.
func (e *Evaluator) sweepNamespace(batchBytes int) {
	state := &e.namespaces
	if len(state.sweptTags) == 0 || state.sweepVersion > e.store.version {
		return
	}
	tag := state.sweptTags[0]
	state.sweptTags = state.sweptTags[1:]
	if !mvcc.Sweep(e.getNamespacePartition(true), tag, batchBytes) {
		state.sweptTags = append(state.sweptTags, tag)
	}
	if len(e.entry) > 0 {
		state.sweepVersion = e.getNextVersion()
	}
}
