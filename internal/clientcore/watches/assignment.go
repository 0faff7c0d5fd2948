package watches

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/routing"
)

// assignmentPause is the time for which each position that had to wait delays the next assignment. It keeps a proxy
// with thousands of watches responsive while the partitions of a failed node return one by one.
const assignmentPause = 200 * time.Nanosecond

// segment holds positions of a watch that are on their way into a stream.
type segment struct {
	watch     *Watch
	positions []position
	// hasVersions is false until the watch has started in these partitions.
	hasVersions bool
	// stream is nil until the segment is assigned, and member until its addition is sent.
	stream *stream
	member *member
}

func (g *segment) isCancelled() bool { return g.watch.err != nil }

// addSegment leaves positions to the next assignment.
func (w *Watch) addSegment(positions []position, hasVersions bool) {
	if len(positions) == 0 {
		return
	}
	index := slices.IndexFunc(w.segments, func(g *segment) bool { return g.stream == nil && g.hasVersions == hasVersions })
	if index < 0 {
		w.segments = append(w.segments, &segment{watch: w, positions: positions, hasVersions: hasVersions})
	} else {
		w.segments[index].positions = append(w.segments[index].positions, positions...)
	}
	w.requestAssignment()
}

func (w *Watch) requestAssignment() {
	if !w.isUnassigned {
		w.isUnassigned, w.manager.unassigned = true, append(w.manager.unassigned, w)
	}
	w.manager.scheduleAssignment()
}

func (w *Watch) removeEmptySegments() {
	w.segments = slices.DeleteFunc(w.segments, func(g *segment) bool { return len(g.positions) == 0 })
}

// unassign leaves the segment's positions, if it still has any, to the next assignment.
func (g *segment) unassign() {
	g.stream, g.member = nil, nil
	if g.watch.removeEmptySegments(); len(g.positions) > 0 {
		g.watch.requestAssignment()
	}
}

// convertToPolls polls the partitions of an unassigned segment.
func (g *segment) convertToPolls() {
	for _, p := range g.positions {
		g.watch.addSource(p, g.hasVersions)
	}
	g.positions = nil
	g.watch.removeEmptySegments()
	g.watch.handleUpdate()
}

func (m *Manager) scheduleAssignment() {
	if !m.assignmentTimer.IsSet() {
		m.scheduler.SetTimer(&m.assignmentTimer, max(m.scheduler.Now(), m.nextAssignmentAt))
	}
}

// markUnserved keeps partition out of all streams until its owner has answered a probe.
func (m *Manager) markUnserved(partition routing.Partition) {
	if m.probes[partition] == nil {
		m.probes[partition] = newProbe(api.Operation_OPERATION_PROBE, partition)
	}
	m.scheduleAssignment()
}

// probe is a call that finds the owner of a partition for all watches.
type probe struct {
	calls.Call
	// isNeeded is true if a position has waited for the probe in the current assignment.
	isNeeded bool
	// err is set if the call has failed.
	err error
}

func newProbe(operation api.Operation, partition routing.Partition) *probe {
	return &probe{Call: calls.Call{Request: &api.Request{Operation: operation, Partition: uint64(partition)}}}
}

func (m *Manager) isOwner(address string, partition routing.Partition) bool {
	owner, _ := m.routes.FindOwnerAddress(partition)
	return owner == address
}

// assignSegments queues each waiting position in the stream of its partition's owner, and sends all streams' changes.
func (m *Manager) assignSegments() {
	watches, waitingCount := m.unassigned, 0
	m.unassigned = nil
	for _, w := range watches {
		w.isUnassigned = false
		for _, g := range slices.Clone(w.segments) {
			if g.stream == nil && w.err == nil && (!w.isPaused || !g.hasVersions) {
				m.assignSegment(g)
				waitingCount += len(g.positions)
			}
		}
		if w.err == nil && w.isUnassigned {
			w.mergeSegments()
		}
		w.removeEmptySegments()
	}
	m.nextAssignmentAt = m.scheduler.Now() + time.Duration(waitingCount)*assignmentPause
	m.startProbes()
	for _, s := range slices.Clone(m.streams) {
		s.sendChanges()
	}
}

func (m *Manager) assignSegment(g *segment) {
	w, assigned := g.watch, map[string]*segment{}
	var waiting []position
	for index := 0; index < len(g.positions); index++ {
		p := g.positions[index]
		if w.scope.isSingle() {
			if p.partition = m.routes.LocateHash(routing.HashKey(w.scope.key)); p.partition == 0 {
				g.convertToPolls()
				return
			}
		}
		owner, err := m.routes.FindOwnerAddress(p.partition)
		if errors.Is(err, failure.ErrPartitionSplit) {
			children := p.partition.Children()
			g.positions = append(g.positions, position{children[0], p.version}, position{children[1], p.version})
			continue
		}
		if owner == "" && m.probes[p.partition] == nil {
			m.probes[p.partition] = newProbe(api.Operation_OPERATION_ROUTES, p.partition)
		}
		if awaited := m.probes[p.partition]; awaited != nil {
			awaited.isNeeded, waiting = true, append(waiting, p)
			continue
		}
		if assigned[owner] == nil || len(assigned[owner].positions) == api.MaxAddedPairs {
			assigned[owner] = m.queueSegment(g, owner)
		}
		assigned[owner].positions = append(assigned[owner].positions, p)
	}
	g.positions = waiting
	for _, p := range waiting {
		if err := m.probes[p.partition].err; err != nil {
			w.Cancel(err)
		}
	}
	if len(waiting) > 0 && !w.isUnassigned {
		w.isUnassigned, m.unassigned = true, append(m.unassigned, w)
	}
}

// queueSegment returns an empty segment like g, in the stream for owner.
func (m *Manager) queueSegment(g *segment, owner string) *segment {
	w := g.watch
	key := streamKey{owner, w.proxy.getScope()}
	s := m.streamsByKey[key]
	if s == nil {
		s = m.openStream(key, w.clusterID)
	}
	queued := &segment{watch: w, hasVersions: g.hasVersions, stream: s}
	s.queued, w.segments = append(s.queued, queued), append(w.segments, queued)
	return queued
}

// startProbes starts the probes for which a position waits, and ends the others.
func (m *Manager) startProbes() {
	for _, partition := range slices.Sorted(maps.Keys(m.probes)) {
		p := m.probes[partition]
		switch {
		case !p.isNeeded || p.err != nil:
			delete(m.probes, partition)
			m.calls.Cancel(&p.Call, failure.ErrClosed)
		case !p.IsActive():
			p.Handler = calls.HandlerFunc(func(result calls.Result) {
				if p.err = result.Err; p.err == nil || errors.Is(p.err, failure.ErrPartitionSplit) {
					delete(m.probes, partition)
				}
				m.scheduleAssignment()
			})
			p.OnAncestorRoute = m.scheduleAssignment
			m.calls.Start(&p.Call)
		}
		p.isNeeded = false
	}
}

// encodePositions sorts positions.
func encodePositions(positions []position, hasVersions bool) *api.Positions {
	slices.SortFunc(positions, func(a, b position) int { return cmp.Compare(a.partition, b.partition) })
	encoded := &api.Positions{Partitions: make([]uint64, len(positions))}
	if hasVersions {
		encoded.Versions = make([]uint64, len(positions))
	}
	for index, p := range positions {
		encoded.Partitions[index] = uint64(p.partition)
		if hasVersions {
			encoded.Versions[index] = p.version
		}
	}
	return encoded
}
