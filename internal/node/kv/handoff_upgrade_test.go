package kv

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestHandoffHasTwoVersionsAtClusterVersion1(t *testing.T) {
	issue := xfail.Mark(t)
	owner := newTestOwner(t)
	owner.evaluator.SetClusterVersion(ids.ClusterVersion1)
	holder := owner.enqueue("lock")
	owner.enqueue("lock")
	release := owner.call(&api.Request{Operation: opRelease, Key: []byte("lock"), Token: holder.Token}, statusOK)
	if version := owner.get("lock", statusOK).Version; version <= release.Version {
		issue.Errorf("the grant has version %d, expected one above the release's %d", version, release.Version)
	}
}
