package kv

import (
	"cmp"
	"slices"

	"github.com/epochkv/epochkv/api"
)

// topic is what wakes a group of parked requests or of watches in streams.
type topic struct {
	name string
	// lockTicket is not 0 for a LOCK_WAIT, which the removal of that waiter wakes.
	lockTicket    uint64
	isPrefix      bool
	skipsRenewals bool
}

// watchShape is a kind of lookup that an event needs, with the number of topics that need it.
type watchShape struct {
	// prefixLength is -1 for the watches of a single key.
	prefixLength  int
	skipsRenewals bool
	count         int
}

func compareShapes(a, b watchShape) int {
	return cmp.Or(
		cmp.Compare(a.prefixLength, b.prefixLength), cmp.Compare(countTrue(a.skipsRenewals), countTrue(b.skipsRenewals)))
}

// topicIndex holds a Group for each of some topics. An event costs one map lookup for each distinct watchShape.
type topicIndex[Group any] struct {
	groups map[topic]*Group
	shapes []watchShape // sorted
}

// getOrAdd returns the group of subject, which is zero if it is new.
func (x *topicIndex[Group]) getOrAdd(subject topic) *Group {
	group := x.groups[subject]
	if group == nil {
		if x.groups == nil {
			x.groups = make(map[topic]*Group)
		}
		group = new(Group)
		x.groups[subject] = group
		x.countShape(subject, 1)
	}
	return group
}

// remove deletes subject, which must be in the index.
func (x *topicIndex[Group]) remove(subject topic) {
	delete(x.groups, subject)
	x.countShape(subject, -1)
}

func (x *topicIndex[Group]) countShape(subject topic, delta int) {
	if subject.lockTicket != 0 {
		return
	}
	shape := watchShape{prefixLength: -1, skipsRenewals: subject.skipsRenewals}
	if subject.isPrefix {
		shape.prefixLength = len(subject.name)
	}
	index, isFound := slices.BinarySearchFunc(x.shapes, shape, compareShapes)
	if !isFound {
		x.shapes = slices.Insert(x.shapes, index, shape)
	}
	x.shapes[index].count += delta
	if x.shapes[index].count == 0 {
		x.shapes = slices.Delete(x.shapes, index, index+1)
	}
}

// visitMatches visits the group of each watched topic that matches an event of the key name.
func (x *topicIndex[Group]) visitMatches(name []byte, event api.EventType, visit func(*Group)) {
	for _, shape := range x.shapes {
		if shape.prefixLength > len(name) {
			return
		}
		if shape.skipsRenewals && event == api.EventType_EVENT_TYPE_RENEW {
			continue
		}
		watched, isPrefix := name, shape.prefixLength >= 0
		if isPrefix {
			watched = name[:shape.prefixLength]
		}
		group := x.groups[topic{name: string(watched), isPrefix: isPrefix, skipsRenewals: shape.skipsRenewals}]
		if group != nil {
			visit(group)
		}
	}
}
