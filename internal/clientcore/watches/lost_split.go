package watches

import (
	"bytes"
	"errors"
	"slices"

	"github.com/epochkv/epochkv/internal/routing"
)

// A controller can lose a split that a client has learned of, whose children then never serve. Once the cache has their
// ancestor again, siblings at the same position merge into their parent. That is the inverse of a split, and so is also
// right if the cache is only outdated.

// errMerged ends the call of a source, but not its list or watch.
var errMerged = errors.New("the cache has an ancestor of the partition")

func getSibling(partition routing.Partition) routing.Partition { return partition ^ 1 }

// scheduleMerge is the OnAncestorRoute of the sources' calls.
func (r *reader) scheduleMerge() {
	r.manager.scheduler.SetTimer(&r.mergeTimer, r.manager.scheduler.Now())
}

// mergeSources replaces the children of lost splits in a list by their parents.
func (l *Lister) mergeSources() {
	for index := 0; index+1 < len(l.sources) && l.err == nil; index++ {
		left, right := l.sources[index], l.sources[index+1]
		if getSibling(left.partition) != right.partition || !l.manager.routes.HasAncestor(left.partition) || !left.canListFor(right) {
			continue
		}
		for _, child := range []*partitionReader{left, right} {
			if child.call != nil {
				l.manager.calls.Cancel(child.call, errMerged)
				child.releaseValues()
			}
		}
		left.partition, l.sources = left.partition.Parent(), slices.Delete(l.sources, index+1, index+2)
		l.onReady()
		index = -1 // The parent's own split can be lost too.
	}
}

// canListFor reports whether right, the sibling of s, has nothing that s lacks.
func (s *partitionReader) canListFor(right *partitionReader) bool {
	return bytes.Equal(s.startAfter, right.startAfter) && s.startToken == right.startToken && s.isExhausted == right.isExhausted &&
		s.hasVersion == right.hasVersion && s.version == right.version && len(right.records) == 0
}

// stopLostPolls leaves the polled children of lost splits to mergeSegments.
func (w *Watch) stopLostPolls() {
	for _, source := range slices.Clone(w.sources) {
		if w.err == nil && source.call != nil && w.manager.routes.HasAncestor(source.partition) {
			w.manager.calls.Cancel(source.call, errMerged)
			w.returnToStream(source)
		}
	}
}

// mergeSegments replaces the children of lost splits in the unassigned segments by their parents.
func (w *Watch) mergeSegments() {
	for _, g := range w.segments {
		if g.stream == nil {
			for index := 0; index < len(g.positions); index++ {
				if w.manager.routes.HasAncestor(g.positions[index].partition) && w.replaceSibling(g.positions[index], g.hasVersions) {
					g.positions = slices.Delete(g.positions, index, index+1)
					index--
					w.requestAssignment()
				}
			}
		}
	}
}

// replaceSibling replaces the unassigned sibling of child by their parent, if it has the same version.
func (w *Watch) replaceSibling(child position, hasVersion bool) (isReplaced bool) {
	parent := child.partition.Parent()
	if slices.ContainsFunc(w.ready, func(batch *partitionReader) bool { return batch.partition != parent && parent.Covers(batch.partition) }) {
		return false // The split has served, and the cursor must stay before those events.
	}
	for _, g := range w.segments {
		index := slices.Index(g.positions, position{getSibling(child.partition), child.version})
		if g.stream == nil && g.hasVersions == hasVersion && index >= 0 {
			g.positions[index].partition = parent
			return true
		}
	}
	return false
}
