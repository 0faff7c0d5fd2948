package epochtrace

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/internal/wire"
)

func newInfo(partition, revision, active, target uint64, owner uint32) *wire.PartitionInfo {
	info := &wire.PartitionInfo{Partition: partition, Revision: revision, Active: &wire.EpochInfo{Number: active, Owner: owner}}
	if target != 0 {
		info.Target = &wire.EpochInfo{Number: target, Owner: owner}
	}
	return info
}

func TestContradictionsAreReported(t *testing.T) {
	for expected, info := range map[string]*wire.PartitionInfo{
		"two contents": newInfo(1, 5, 3, 0, 1),
		"issued twice": newInfo(1, 6, 2, 0, 2),
		"epoch fell":   newInfo(2, 6, 1, 0, 1),
	} {
		tracker := NewTracker(1)
		if _, err := tracker.Observe(newInfo(1, 5, 2, 0, 1)); err != nil {
			t.Fatal(err)
		}
		if _, err := tracker.Observe(info); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v gave the error %v, expected %q", info, err, expected)
		}
	}
}

func TestOnlyTheLatestRevisionMarksSteps(t *testing.T) {
	tracker := NewTracker(1)
	for _, test := range []struct {
		info            *wire.PartitionInfo
		steps           []Step
		supersedesEpoch bool
	}{
		{newInfo(1, 2, 1, 2, 1), []Step{StepBegin, StepActivate}, false},
		{newInfo(1, 2, 1, 2, 1), nil, false},
		{newInfo(1, 1, 1, 0, 1), nil, false},
		{newInfo(1, 3, 1, 3, 1), []Step{StepBegin}, true},
		{newInfo(2, 4, 3, 4, 1), []Step{StepBegin, StepActivate}, false},
	} {
		revision, err := tracker.Observe(test.info)
		if err != nil || !slices.Equal(revision.ListSteps(), test.steps) || revision.SupersedesEpoch() != test.supersedesEpoch {
			t.Errorf("steps %v, SupersedesEpoch %t and error %v, expected %+v", revision.ListSteps(), revision.SupersedesEpoch(), err, test)
		}
	}
}

func TestEpochMayLoseItsIncarnationButGetNoOther(t *testing.T) {
	tracker := NewTracker(1)
	for index, incarnation := range []uint64{7, 0, 8} {
		info := newInfo(1, uint64(index+1), 2, 0, 1)
		info.Active.OwnerIncarnation = incarnation
		if _, err := tracker.Observe(info); (err != nil) != (incarnation == 8) {
			t.Errorf("incarnation %d: error %v, expected one only for 8", incarnation, err)
		}
	}
}

func TestEpochDoesNotRegainItsIncarnation(t *testing.T) {
	for _, test := range []struct {
		revisions, incarnations [2]uint64
		isValid                 bool
	}{
		{[2]uint64{1, 2}, [2]uint64{7, 0}, true},
		{[2]uint64{2, 1}, [2]uint64{0, 7}, true},
		{[2]uint64{1, 2}, [2]uint64{0, 7}, false},
		{[2]uint64{2, 1}, [2]uint64{7, 0}, false},
	} {
		tracker := NewTracker(1)
		var err error
		for index, revision := range test.revisions {
			info := newInfo(1, revision, 2, 0, 1)
			info.Active.OwnerIncarnation = test.incarnations[index]
			_, err = tracker.Observe(info)
		}
		if (err == nil) != test.isValid {
			t.Errorf("%+v: error %v", test, err)
		}
	}
}
