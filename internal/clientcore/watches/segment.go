package watches

import (
	"cmp"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

// segment is a set of partitions in which a watch has had no recent event, and which one subscription covers.
// Each partition of a watch is in exactly one stream or segment.
type segment struct {
	watch *Watch
	// positions is immutable, so that the segments of a subscription can share it. Until the watch has started
	// in these partitions, it has no versions.
	positions    *api.Positions
	subscription *subscription
}

func (w *Watch) addSegment(positions *api.Positions) *segment {
	added := &segment{watch: w, positions: positions}
	w.segments = append(w.segments, added)
	return added
}

// setPositions removes the segment from its watch if positions is empty.
func (g *segment) setPositions(positions *api.Positions) {
	g.positions = positions
	if len(positions.Partitions) == 0 {
		g.watch.segments = slices.DeleteFunc(g.watch.segments, func(other *segment) bool { return other == g })
	}
}

func (g *segment) isActive() bool { return g.watch.err == nil && len(g.positions.Partitions) > 0 }

func (g *segment) lacksVersions() bool { return len(g.positions.Versions) == 0 }

func (g *segment) getScope() uint64 { return g.watch.proxy.getScope() }

func filterActive(segments []*segment) []*segment {
	return slices.DeleteFunc(slices.Clone(segments), func(g *segment) bool { return !g.isActive() })
}

func countPairs(segments []*segment) (pairCount int) {
	for _, g := range segments {
		pairCount += len(g.positions.Partitions)
	}
	return pairCount
}

// appendPositions appends the elements of encoded, with version 0 if it has no versions.
func appendPositions(positions []position, encoded *api.Positions) []position {
	positions = slices.Grow(positions, len(encoded.Partitions))
	for index, partition := range encoded.Partitions {
		positions = append(positions, position{partition: routing.Partition(partition)})
		if len(encoded.Versions) > 0 {
			positions[len(positions)-1].version = encoded.Versions[index]
		}
	}
	return positions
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

// newPositionMapper returns a function that applies edit once to each distinct argument, and shares equal results.
func newPositionMapper(edit func([]position) []position) func(*api.Positions) *api.Positions {
	var arguments, results []*api.Positions
	return func(argument *api.Positions) *api.Positions {
		if index := slices.Index(arguments, argument); index >= 0 {
			return results[index]
		}
		result := encodePositions(edit(appendPositions(nil, argument)), len(argument.Versions) > 0)
		if index := slices.IndexFunc(results, result.EqualVT); index >= 0 {
			result = results[index]
		}
		arguments, results = append(arguments, argument), append(results, result)
		return result
	}
}

// editSegments replaces the positions of each active segment by the result of edit.
func editSegments(segments []*segment, edit func([]position) []position) {
	mapPositions := newPositionMapper(edit)
	for _, g := range segments {
		if g.isActive() {
			g.setPositions(mapPositions(g.positions))
		}
	}
}

// advanceSegments raises the versions of segments to those in progress.
func advanceSegments(segments []*segment, progress *api.Positions) {
	mapPositions := newPositionMapper(func(positions []position) []position {
		for index := range positions {
			p := &positions[index]
			if progressIndex, isFound := slices.BinarySearch(progress.Partitions, uint64(p.partition)); isFound {
				p.version = max(p.version, progress.Versions[progressIndex])
			}
		}
		return positions
	})
	for _, g := range filterActive(segments) {
		if partitions := g.positions.Partitions; g.lacksVersions() {
			g.positions = &api.Positions{Partitions: partitions, Versions: make([]uint64, len(partitions))}
		}
		g.setPositions(mapPositions(g.positions))
	}
}

// extractSegments moves the positions that isExtracted accepts out of segments, into new segments of the same watches.
func extractSegments(segments []*segment, isExtracted func(position) bool) (extracted []*segment) {
	selectExtracted := newPositionMapper(func(positions []position) []position {
		return slices.DeleteFunc(positions, func(p position) bool { return !isExtracted(p) })
	})
	for _, g := range filterActive(segments) {
		if positions := selectExtracted(g.positions); len(positions.Partitions) > 0 {
			extracted = append(extracted, g.watch.addSegment(positions))
		}
	}
	editSegments(segments, func(positions []position) []position { return slices.DeleteFunc(positions, isExtracted) })
	return extracted
}

// splitSegments replaces parent by its children, which continue from its version.
func splitSegments(segments []*segment, parent routing.Partition) {
	editSegments(segments, func(positions []position) []position {
		index := slices.IndexFunc(positions, func(p position) bool { return p.partition == parent })
		if index < 0 {
			return positions
		}
		children, version := parent.Children(), positions[index].version
		return slices.Replace(positions, index, index+1, position{children[0], version}, position{children[1], version})
	})
}

// joinSegments replaces the active segments of each watch, which have versions, by a single one.
func joinSegments(segments []*segment) (joined []*segment) {
	var watches []*Watch
	positions := map[*Watch][]position{}
	for _, g := range filterActive(segments) {
		if positions[g.watch] == nil {
			watches = append(watches, g.watch)
		}
		positions[g.watch] = appendPositions(positions[g.watch], g.positions)
		g.setPositions(&api.Positions{})
	}
	var previous *api.Positions
	for _, w := range watches {
		if encoded := encodePositions(positions[w], true); !encoded.EqualVT(previous) {
			previous = encoded
		}
		joined = append(joined, w.addSegment(previous))
	}
	return joined
}

// packSegments divides the active segments into batches that each fit in a SUBSCRIBE, and have one scope.
func packSegments(segments []*segment) (batches [][]*segment) {
	pairCount := 0
	remaining := filterActive(segments)
	slices.SortStableFunc(remaining, func(a, b *segment) int { return cmp.Compare(a.getScope(), b.getScope()) })
	for ; len(remaining) > 0; remaining = remaining[1:] {
		g := remaining[0]
		if partitions := g.positions.Partitions; len(partitions) > api.MaxSubscribedPairs {
			remaining = append(remaining, extractSegments(remaining[:1], func(p position) bool {
				return uint64(p.partition) >= partitions[api.MaxSubscribedPairs]
			})...)
		}
		last := len(batches) - 1
		pairCount += len(g.positions.Partitions)
		if last < 0 || len(batches[last]) == api.MaxSubscribedPrefixes || pairCount > api.MaxSubscribedPairs ||
			batches[last][0].getScope() != g.getScope() {
			batches, last, pairCount = append(batches, nil), last+1, len(g.positions.Partitions)
		}
		batches[last] = append(batches[last], g)
	}
	return batches
}

// convertToStreams replaces each position that selectPosition accepts, and may have advanced, by a stream.
func (g *segment) convertToStreams(selectPosition func(*position) bool) (streams []*stream) {
	editSegments([]*segment{g}, func(positions []position) []position {
		return slices.DeleteFunc(positions, func(p position) bool {
			isSelected := selectPosition(&p)
			if isSelected {
				streams = append(streams, &stream{position: p, hasVersion: true})
			}
			return isSelected
		})
	})
	g.watch.streams = append(g.watch.streams, streams...)
	return streams
}
