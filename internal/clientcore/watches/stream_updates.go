package watches

import (
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

// HandleUpdate receives an update that the node at address has pushed or relayed, and keeps it.
func (m *Manager) HandleUpdate(address string, update *api.StreamUpdate) {
	s := m.findStream(update.StreamId)
	if s == nil || update.Sequence <= s.sequence || len(update.Progress.GetVersions()) != len(update.Progress.GetPartitions()) {
		return
	}
	s.sender, s.early[update.Sequence] = address, update
	for next := s.early[s.sequence+1]; next != nil && !s.isClosed; next = s.early[s.sequence+1] {
		delete(s.early, next.Sequence)
		s.applyUpdate(next)
	}
}

func (m *Manager) findStream(id uint64) *stream {
	if s := m.streamsByID[id]; s != nil {
		return s
	}
	// The first update can overtake the response to the request that has opened the stream.
	for _, s := range m.streams {
		if s.id == 0 && s.addition != nil && s.addition.Request.CallId == id && id != 0 {
			s.setID(id)
			return s
		}
	}
	return nil
}

// HandleLinkFailure ends the streams whose updates came on the connection to address.
func (m *Manager) HandleLinkFailure(address string) {
	for _, s := range slices.Clone(m.streams) {
		if s.sender == address && !s.isClosed {
			s.fail()
		}
	}
}

// applyUpdate changes all positions before it runs any callback, because a callback can read a cursor.
func (s *stream) applyUpdate(update *api.StreamUpdate) {
	m := s.manager
	s.sequence, s.sentBytes, s.isSilent = update.Sequence, update.SentBytes, false
	s.needsAcknowledgment = s.needsAcknowledgment || update.NeedsAcknowledgment
	m.scheduler.SetTimer(&s.timer, m.scheduler.Now()+silenceTimeout)
	changed := s.admitBatches(update.Batches)
	if update.AdditionNumber != 0 {
		changed = append(changed, s.startSegments(update.Progress.GetPartitions())...)
	}
	for _, batch := range update.Batches {
		s.applyBatch(batch)
	}
	for index, partition := range update.Progress.GetPartitions() {
		s.versions[partition] = update.Progress.Versions[index]
	}
	isAddressedDropped := s.dropPartitions(update.DroppedPartitions)

	for _, batch := range update.Batches {
		m.observer.ObserveEvents(batch.Events)
	}
	for _, w := range changed {
		w.handleUpdate()
	}
	if isAddressedDropped && (s.adding != nil || s.acknowledgment != nil) || len(s.versions) == 0 {
		s.close() // A request would follow its partition to another node, or wait for that.
	}
	s.sendChanges()
}

// admitBatches returns the watches that batches name. It removes those that have no room for their events.
func (s *stream) admitBatches(batches []*api.EventBatch) (named []*Watch) {
	var members []*member
	for _, batch := range batches {
		byteCount := EstimateBytes(batch.Events...)
		for _, id := range batch.WatchIds {
			if receiver := s.byID[id]; receiver != nil {
				if !receiver.isNamed {
					receiver.isNamed, members = true, append(members, receiver)
				}
				receiver.arrivingBytes += byteCount
			}
		}
	}
	for _, receiver := range members {
		if !receiver.watch.admitPushedBytes(receiver.arrivingBytes) {
			receiver.remove()
		}
		receiver.isNamed, receiver.arrivingBytes, named = false, 0, append(named, receiver.watch)
	}
	return named
}

// startSegments gives the members the added partitions that are in served, and returns their watches.
func (s *stream) startSegments(served []uint64) (started []*Watch) {
	for _, g := range s.adding {
		if g.member.isRemoved() {
			s.removedIDs = append(s.removedIDs, g.member.id) // The first removal may have preceded the addition.
			g.unassign()
			continue
		}
		partitions := slices.Clone(g.member.partitions)
		g.positions = slices.DeleteFunc(g.positions, func(p position) bool {
			_, isServed := slices.BinarySearch(served, uint64(p.partition))
			if isServed {
				partitions = append(partitions, uint64(p.partition))
			} else {
				s.markUnserved(p.partition)
			}
			return isServed
		})
		slices.Sort(partitions)
		g.member.setPartitions(partitions)
		g.unassign()
		started = append(started, g.watch)
	}
	s.adding = nil
	return started
}

func (s *stream) markUnserved(partition routing.Partition) {
	if s.manager.markUnserved(partition); s.addressed == partition {
		s.addressed = 0
	}
}

func (s *stream) applyBatch(batch *api.EventBatch) {
	partition, isShared := routing.Partition(batch.Partition), false
	for _, id := range batch.WatchIds {
		switch receiver := s.byID[id]; {
		case receiver == nil:
		case len(batch.Events) > 0:
			receiver.watch.addPushedEvents(partition, batch.Events, isShared)
			isShared = true
		case len(receiver.takePositions(func(p uint64) bool { return p == batch.Partition })) > 0:
			receiver.watch.addSource(position{partition, batch.AfterVersion}, true)
		}
	}
}

func (s *stream) dropPartitions(partitions []uint64) (hasAddressed bool) {
	if len(partitions) == 0 {
		return false
	}
	isDropped := func(partition uint64) bool { return slices.Contains(partitions, partition) }
	hasAddressed = isDropped(uint64(s.addressed))
	for _, affected := range s.listMembers() {
		if slices.ContainsFunc(affected.partitions, isDropped) {
			affected.watch.addSegment(affected.takePositions(isDropped), true)
			if len(affected.partitions) == 0 && !slices.ContainsFunc(s.adding, func(g *segment) bool { return g.member == affected }) {
				affected.remove()
			}
		}
	}
	for _, partition := range partitions {
		delete(s.versions, partition)
		s.markUnserved(routing.Partition(partition))
	}
	return hasAddressed
}
