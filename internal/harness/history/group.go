package history

import (
	"cmp"
	"slices"
	"strings"

	"github.com/epochkv/epochkv/internal/routing"
)

// group is the unit of checking: one key, or all keys of a tag if a transaction or a list spans them.
type group struct {
	// name is the key, or the tag in braces.
	name string
	// keys is sorted.
	keys []string
	// operations is sorted by Call once sortOperations has run.
	operations []*Operation
	// watches may have events of other groups too.
	watches []*Operation
}

func findTag(key string) string {
	if !strings.Contains(key, "{") {
		return ""
	}
	return string(routing.FindTag([]byte(key)))
}

// splitOperation passes operation to visit. It passes a page that spans tags as one read for each record.
func splitOperation(operation *Operation, visit func(*Operation)) {
	if operation.Kind != KindList || findTag(operation.Key) != "" {
		visit(operation)
		return
	}
	for _, item := range operation.Detail.Items {
		visit(&Operation{
			Key: item.Key, Call: operation.Call, Return: operation.Return, Client: operation.Client,
			Outcome: operation.Outcome, IsFinal: operation.IsFinal, Result: item.Record,
		})
	}
}

// grouper assigns operations to groups, which it keeps in order of first appearance.
type grouper struct {
	isTagJoined map[string]bool
	byName      map[string]*group
	groups      []*group
}

// buildGroups groups the operations on the keys for which isIncluded is true.
func buildGroups(operations []Operation, isIncluded func(key string) bool) []*group {
	g := grouper{isTagJoined: map[string]bool{}, byName: map[string]*group{}}
	for index := range operations {
		if o := &operations[index]; o.Kind == KindTransaction || o.Kind == KindList {
			g.isTagJoined[findTag(o.Key)] = true
		}
	}
	var watches []*Operation
	for index := range operations {
		splitOperation(&operations[index], func(o *Operation) {
			if o.Kind == KindWatch {
				watches = append(watches, o)
			} else if isIncluded(o.Key) {
				g.addOperation(o)
			}
		})
	}
	for _, watch := range watches {
		for _, item := range watch.Detail.Items {
			if isIncluded(item.Key) {
				g.getGroup(item.Key).addKey(item.Key)
			}
		}
	}
	for _, watch := range watches {
		g.addWatch(watch)
	}
	return g.groups
}

func (g *grouper) getGroup(key string) *group {
	name := key
	if tag := findTag(key); tag != "" && g.isTagJoined[tag] {
		name = "{" + tag + "}"
	}
	result := g.byName[name]
	if result == nil {
		result = &group{name: name}
		g.byName[name] = result
		g.groups = append(g.groups, result)
	}
	return result
}

func (g *grouper) addOperation(o *Operation) {
	target := g.getGroup(o.Key)
	target.operations = append(target.operations, o)
	if o.Kind != KindList {
		target.addKey(o.Key)
	}
	if o.Detail != nil {
		for _, condition := range o.Detail.Conditions {
			target.addKey(condition.Key)
		}
		for _, item := range o.Detail.Items {
			target.addKey(item.Key)
		}
	}
}

func (g *grouper) addWatch(watch *Operation) {
	for _, target := range g.groups {
		if slices.ContainsFunc(target.keys, func(key string) bool { return isWatched(watch, key) }) {
			target.watches = append(target.watches, watch)
		}
	}
}

func isWatched(watch *Operation, key string) bool {
	return key == watch.Key || watch.Detail.IsPrefix && strings.HasPrefix(key, watch.Key)
}

func (g *group) addKey(key string) {
	if index, isFound := slices.BinarySearch(g.keys, key); !isFound {
		g.keys = slices.Insert(g.keys, index, key)
	}
}

func (g *group) sortOperations() {
	slices.SortFunc(g.operations, func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) })
}
