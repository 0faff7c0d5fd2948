package watches

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
	"github.com/epochkv/epochkv/internal/routing"
)

const (
	// After silenceTimeout without an update, a stream asks for one, and after twice that time it ends.
	silenceTimeout = api.StreamProgressInterval * 5 / 4
	// closeTimeout bounds the request that tells a node of a stream's end. The node would also forget it by itself.
	closeTimeout = time.Second
)

// streamKey has a scope because the owners charge each of a proxy's callers for its own watches.
type streamKey struct {
	owner string
	scope uint64
}

// stream holds a client's watches at one node. See journal/push-streams.md.
type stream struct {
	manager *Manager
	streamKey
	clusterID uint64
	// id is 0 until the node has answered, and sender is the address from which the updates come.
	id     uint64
	sender string
	// addressed is the partition by which the stream's requests are routed.
	addressed routing.Partition
	isClosed  bool

	members map[*Watch]*member
	byID    map[uint64]*member
	// versions holds the position of all members in each of their partitions.
	versions map[uint64]uint64
	// lastPartitions is a member's partitions, which the next member shares if it has the same.
	lastPartitions []uint64

	// queued holds the segments of later additions, and adding those of addition additionNumber until it starts.
	queued, adding []*segment
	additionNumber uint64
	addition       *calls.Call
	// acknowledgment is the active request without watches. The next three fields are for the one after it.
	acknowledgment      *calls.Call
	needsAcknowledgment bool
	removedIDs          []uint64
	onProgress          []func()

	// sequence and sentBytes are those of the last update handled. early holds the updates that have overtaken the next.
	sequence, sentBytes uint64
	early               map[uint64]*api.StreamUpdate
	timer               scheduler.Timer
	isSilent            bool
}

// member is a watch in one stream.
type member struct {
	id     uint64
	watch  *Watch
	stream *stream
	// partitions is immutable, and in ascending order.
	partitions []uint64
	// isNamed and arrivingBytes describe the member's batches while admitBatches runs.
	isNamed       bool
	arrivingBytes int
}

func (m *Manager) openStream(key streamKey, clusterID uint64) *stream {
	s := &stream{
		manager: m, streamKey: key, clusterID: clusterID, members: map[*Watch]*member{}, byID: map[uint64]*member{},
		versions: map[uint64]uint64{}, early: map[uint64]*api.StreamUpdate{},
	}
	s.timer.Value = scheduler.Func(s.handleSilence)
	m.scheduler.SetTimer(&s.timer, m.scheduler.Now()+silenceTimeout)
	m.streams, m.streamsByKey[key] = append(m.streams, s), s
	return s
}

func (s *stream) getOrAddMember(w *Watch) *member {
	if s.members[w] == nil {
		s.manager.lastMemberID++
		added := &member{id: s.manager.lastMemberID, watch: w, stream: s}
		s.members[w], s.byID[added.id], w.members = added, added, append(w.members, added)
	}
	return s.members[w]
}

// listMembers returns the members in the order of their IDs.
func (s *stream) listMembers() (members []*member) {
	for _, id := range slices.Sorted(maps.Keys(s.byID)) {
		members = append(members, s.byID[id])
	}
	return members
}

func (m *member) isRemoved() bool { return m.stream.byID[m.id] != m }

// takePositions removes the partitions that isTaken accepts from the member, and returns its positions in them.
func (m *member) takePositions(isTaken func(partition uint64) bool) (taken []position) {
	var kept []uint64
	for _, partition := range m.partitions {
		if isTaken(partition) {
			taken = append(taken, position{routing.Partition(partition), m.stream.versions[partition]})
		} else {
			kept = append(kept, partition)
		}
	}
	m.setPartitions(kept)
	return taken
}

func (m *member) setPartitions(partitions []uint64) {
	if !slices.Equal(partitions, m.stream.lastPartitions) {
		m.stream.lastPartitions = partitions
	}
	m.partitions = m.stream.lastPartitions
}

// remove takes the watch out of the stream. Its positions wait for their next assignment.
func (m *member) remove() {
	s, w := m.stream, m.watch
	w.addSegment(m.takePositions(func(uint64) bool { return true }), true)
	w.members = slices.DeleteFunc(w.members, func(other *member) bool { return other == m })
	delete(s.members, w)
	delete(s.byID, m.id)
	s.removedIDs = append(s.removedIDs, m.id)
	s.manager.scheduleAssignment()
}

// sendChanges starts the requests that are due, or closes the stream if it has no watch.
func (s *stream) sendChanges() {
	if s.queued = slices.DeleteFunc(s.queued, (*segment).isCancelled); len(s.queued)+len(s.members) == 0 {
		s.close()
	}
	if !s.isClosed && s.adding == nil && len(s.queued) > 0 {
		s.sendAddition()
	}
	if !s.isClosed && s.id != 0 && s.acknowledgment == nil && (s.needsAcknowledgment || len(s.removedIDs)+len(s.onProgress) > 0) {
		s.sendAcknowledgment()
	}
}

func (s *stream) sendAddition() {
	s.manager.calls.Cancel(s.addition, failure.ErrClosed) // Only its response is missing.
	s.additionNumber++
	change, pairCount := &api.StreamChange{StreamId: s.id, AdditionNumber: s.additionNumber}, 0
	for _, g := range s.queued[:min(len(s.queued), api.MaxAddedWatches)] {
		if pairCount += len(g.positions); pairCount > api.MaxAddedPairs {
			break
		}
		w, positions := g.watch, encodePositions(g.positions, g.hasVersions)
		if len(change.Positions) == 0 || !positions.EqualVT(change.Positions[len(change.Positions)-1]) {
			change.Positions = append(change.Positions, positions)
		}
		g.member, s.adding = s.getOrAddMember(w), append(s.adding, g)
		change.Watches = append(change.Watches, &api.StreamWatch{
			Id: g.member.id, Key: w.scope.key, IsPrefix: w.scope.isPrefix, SkipRenewals: w.options.SkipRenewals,
			PositionsIndex: uint32(len(change.Positions) - 1),
		})
	}
	s.queued = s.queued[len(s.adding):]
	s.addition = s.newCall(change, func(result calls.Result) {
		switch {
		case s.adding == nil || s.additionNumber != change.AdditionNumber:
		case result.Err == nil:
			s.setID(result.Response.CallId)
		case errors.Is(result.Err, failure.ErrNotFound), errors.Is(result.Err, failure.ErrPartitionSplit):
			s.close()
		default:
			// Each poll gets its own watch's error.
			rejected := s.adding
			s.close()
			for _, g := range rejected {
				g.convertToPolls()
			}
		}
	})
	s.startCall(s.addition)
}

func (s *stream) sendAcknowledgment() {
	count, onProgress := min(len(s.removedIDs), api.MaxAddedPairs), s.onProgress
	change := &api.StreamChange{StreamId: s.id, RemovedIds: s.removedIDs[:count], AcknowledgedBytes: s.sentBytes}
	s.removedIDs, s.onProgress, s.needsAcknowledgment = s.removedIDs[count:], nil, false
	s.acknowledgment = s.newCall(change, func(result calls.Result) {
		if s.acknowledgment = nil; result.Err != nil {
			s.close()
		}
		s.sendChanges()
		for _, notify := range onProgress {
			notify()
		}
	})
	s.startCall(s.acknowledgment)
}

func (s *stream) newCall(change *api.StreamChange, onDone func(calls.Result)) *calls.Call {
	request := &api.Request{Operation: api.Operation_OPERATION_STREAM, ClusterId: s.clusterID, Scope: s.scope, Stream: change}
	return &calls.Call{Request: request, Handler: calls.HandlerFunc(onDone)}
}

// startCall routes call by a partition of the stream's node. If the routes show none, the call ends with ErrNotFound.
func (s *stream) startCall(call *calls.Call) {
	if !s.manager.isOwner(s.owner, s.addressed) {
		partitions := slices.Sorted(maps.Keys(s.versions))
		for _, positions := range call.Request.Stream.Positions {
			partitions = append(partitions, positions.Partitions...)
		}
		partitions = slices.DeleteFunc(partitions, func(p uint64) bool { return !s.manager.isOwner(s.owner, routing.Partition(p)) })
		if len(partitions) == 0 {
			call.Handler.HandleEnd(calls.Result{Err: failure.ErrNotFound})
			return
		}
		s.addressed = routing.Partition(partitions[s.manager.scheduler.Random.IntN(len(partitions))])
	}
	call.Request.Partition = uint64(s.addressed)
	s.manager.calls.Start(call)
}

// setID follows the first sign that an attempt with call ID id has opened the stream.
func (s *stream) setID(id uint64) {
	if s.id == 0 {
		s.id, s.addition.Request.Stream.StreamId, s.manager.streamsByID[id] = id, id, s
	}
}

func (s *stream) handleSilence() {
	if s.isSilent {
		s.fail()
		return
	}
	s.isSilent, s.needsAcknowledgment = true, true
	s.manager.scheduler.SetTimer(&s.timer, s.manager.scheduler.Now()+silenceTimeout)
	s.sendChanges()
}

// fail closes a stream whose node does not answer. Each of its partitions then looks for its owner by itself.
func (s *stream) fail() {
	for partition := range s.versions {
		s.manager.markUnserved(routing.Partition(partition))
	}
	for _, g := range slices.Concat(s.adding, s.queued) {
		for _, p := range g.positions {
			s.manager.markUnserved(p.partition)
		}
	}
	s.close()
}

// close leaves all positions to their next assignment.
func (s *stream) close() {
	if s.isClosed {
		return
	}
	m := s.manager
	s.isClosed = true
	m.scheduler.StopTimer(&s.timer)
	m.streams = slices.DeleteFunc(m.streams, func(other *stream) bool { return other == s })
	delete(m.streamsByKey, s.streamKey)
	delete(m.streamsByID, s.id)
	for _, g := range slices.Concat(s.adding, s.queued) {
		g.unassign()
	}
	s.adding, s.queued = nil, nil
	for _, removed := range s.listMembers() {
		removed.remove()
	}
	m.calls.Cancel(s.addition, failure.ErrClosed)
	m.calls.Cancel(s.acknowledgment, failure.ErrClosed)
	if s.id != 0 {
		call := s.newCall(&api.StreamChange{StreamId: s.id, IsClosed: true}, func(calls.Result) {})
		call.Timeout = closeTimeout
		s.startCall(call)
	}
	for _, notify := range s.onProgress {
		notify()
	}
}
