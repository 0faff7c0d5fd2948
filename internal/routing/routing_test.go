package routing

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestChildrenDivideTheParentRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := Layout(rapid.IntRange(1, 20000).Draw(t, "rootCount"))
		hash := rapid.Uint64().Draw(t, "hash")
		partition := layout.Locate(hash, rapid.IntRange(0, MaxDepth-1).Draw(t, "depth"))
		parent, children := layout.Range(partition), partition.Children()
		left, right := layout.Range(children[0]), layout.Range(children[1])
		if !parent.Contains(hash) || left.First != parent.First || left.Last+1 != right.First || right.Last != parent.Last {
			t.Fatalf("hash %d: partition %d has range %v and children %v, %v", hash, partition, parent, left, right)
		}
	})
}

func TestRoutingKeyIsTheFirstTag(t *testing.T) {
	for key, expected := range map[string]string{"a": "a", "x{t}y{u}": "t", "x{}y{u}": "x{}y{u}", "x{t": "x{t", "{{t}}": "{t"} {
		if actual := string(GetRoutingKey([]byte(key))); actual != expected {
			t.Errorf("GetRoutingKey(%q): %q, expected %q", key, actual, expected)
		}
	}
}

func TestTableReplacesParentByChildren(t *testing.T) {
	layout := Layout(3)
	table := NewTable[Partition](layout)
	for _, partition := range []Partition{3, 4, 5, 8, 19, 4, 9, 2} {
		table.Set(partition, partition)
	}
	if actual, expected := table.List(), []Partition{3, 8, 19, 5}; !slices.Equal(actual, expected) {
		t.Fatalf("List(): %v, expected %v", actual, expected)
	}
	if partition, _, _ := table.Find(layout.Range(8).Last); partition != 8 {
		t.Errorf("Find(last hash of 8): %d, expected 8", partition)
	}
	if partition, _, exists := table.Find(layout.Range(18).First); exists {
		t.Errorf("Find(first hash of 18): %d, expected no partition", partition)
	}
}
