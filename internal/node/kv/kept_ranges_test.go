package kv

import (
	"fmt"
	"math"
	"testing"

	"github.com/epochkv/epochkv/internal/routing"
)

func TestAncestorWithKeptRangesYieldsTheSameDescendants(t *testing.T) {
	const layout, keyCount = routing.Layout(1), 400
	owner := newTestOwner(t)
	putKeys := func(prefix string) {
		for index := range keyCount {
			owner.put(fmt.Sprint(prefix, index), "value")
		}
	}
	putKeys("saved/")
	loader := NewLoader(allHashes, false)
	loader.KeepOnly([]routing.Range{layout.Range(4), layout.Range(7)})
	for cursor := owner.store.NewCursor(); !cursor.IsClosed(); {
		chunk, _ := cursor.Next(nil, math.MaxInt32, owner.now)
		requireNoError(t, loader.Add(chunk, 0))
	}
	ancestor, err := loader.Finish()
	requireNoError(t, err)
	putKeys("logged/")
	owner.applyThrough(ancestor, owner.getTailIndex())

	left, right := ancestor.Split(layout.Range(2), layout.Range(3))
	first, second := left.Split(layout.Range(4), layout.Range(5))
	third, fourth := right.Split(layout.Range(6), layout.Range(7))
	requireEqual(t, "records outside the kept ranges", second.RecordCount()+third.RecordCount(), 0)
	for _, kept := range []*Store{first, fourth} {
		requireEqual(t, "state hash", kept.StateHash(), copyStore(t, owner.store, owner.now, kept.Range(), false).StateHash())
	}
}
