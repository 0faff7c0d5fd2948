//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/internal/wire"
)

// startWithReplicaBehindTheLog returns while lagging is isolated, and lacks more writes than any log holds.
func (s *simulation) startWithReplicaBehindTheLog() (owner, lagging, advanced *machine) {
	t := &s.config.nodeTuning
	t.SegmentBytes, t.MinLogBytes, t.LogMemoryBytes, t.AppendBytes, t.ChunkBytes = 32<<10, 256<<10, 16<<10, 4<<10, 16<<10
	owner, lagging, advanced = s.startThreeNodes()
	s.isolate(&lagging.endpoint, indefinitely)
	s.runFor(absenceDuration)
	s.writeBulkRecords(s.addClient(), 3*bulkRecordCount)
	return owner, lagging, advanced
}

func TestFailoverIsBoundedIfASurvivorNeedsALargeSnapshot(t *testing.T) {
	const copySeconds = 20
	issue := xfail.Mark(t)
	runWithTwoSeeds(t, func(s *simulation) {
		owner, lagging, _ := s.startWithReplicaBehindTheLog()
		lagging.diskBytesPerSecond = bulkRecordCount * bulkValueBytes / copySeconds
		s.isolate(&lagging.endpoint, 0)
		owner.kill(indefinitely)
		if !s.isTargetServed() {
			issue.Errorf("no service within %v, while %s stores a snapshot for %d s", maxOutage, lagging.name, copySeconds)
		}
	})
}

func TestFailoverEndsIfOnlyTheSurvivorThatNeedsASnapshotReachesTheController(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		owner, lagging, advanced := s.startWithReplicaBehindTheLog()
		s.cutMachine(advanced, s.controllers, indefinitely)
		s.runFor(3 * time.Second)
		owner.kill(indefinitely)
		s.isolate(&lagging.endpoint, 0)
		s.require(s.isTargetServed(), "no service within %v, although %s has every write and reaches %s", maxOutage, advanced.name, lagging.name)
	})
}

func TestNewOwnerThatFetchesALongSnapshotIsNotSuperseded(t *testing.T) {
	const copyTime = 8 * time.Second
	runWithTwoSeeds(t, func(s *simulation) {
		owner, lagging, advanced := s.startWithReplicaBehindTheLog()
		lagging.diskBytesPerSecond = bulkRecordCount * bulkValueBytes / int(copyTime.Seconds())
		s.cutMachine(advanced, s.controllers, indefinitely)
		s.runFor(3 * time.Second)
		owner.kill(indefinitely)
		s.isolate(&lagging.endpoint, 0)
		s.waitUntil(2*copyTime, "the failover", func() bool { return s.getOwner(s.getTarget()) == lagging })
		lagging.diskBytesPerSecond = 0
		value := s.requireAnswer(s.addClient(), newGetRequest(formatBulkKey(bulkRecordCount-1))).Response.Value
		s.require(len(value) == bulkValueBytes, "the last record has %d bytes, expected %d", len(value), bulkValueBytes)
	})
}

func TestFailoverEndsIfEachWriteOfASnapshotExceedsTheChangeTimeout(t *testing.T) {
	const writeSeconds, chunksPerWrite = 4, 8
	runWithTwoSeeds(t, func(s *simulation) {
		owner, lagging, advanced := s.startWithReplicaBehindTheLog()
		lagging.diskBytesPerSecond = chunksPerWrite * s.config.nodeTuning.ChunkBytes / writeSeconds
		owner.kill(indefinitely)
		s.isolate(&lagging.endpoint, 0)
		copyTime := lagging.getTransferTime(bulkRecordCount * bulkValueBytes)
		s.waitUntil(2*copyTime, "the failover", func() bool { return s.getOwner(s.getTarget()) == advanced })
	})
}

func TestFailoverOnDisksWhoseWritesTakeSecondsNeedsOneEpoch(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		s.config.policy.ChangeTimeout = 0
		owner, first, second := s.startThreeNodes()
		first.slowDisk(900*time.Millisecond, time.Minute)
		second.slowDisk(900*time.Millisecond, time.Minute)
		s.runFor(10 * time.Second)
		beginCount := s.observer.beginCount
		owner.kill(indefinitely)
		s.waitUntil(2*maxOutage, "the failover", func() bool { return s.getOwner(s.getTarget()) != owner })
		s.require(s.observer.beginCount == beginCount+1, "%d epochs began, expected 1", s.observer.beginCount-beginCount)
	})
}

func TestFailoverIsBoundedOnDisksWhoseWritesTakeSeveralSeconds(t *testing.T) {
	issue := xfail.Mark(t)
	runWithTwoSeeds(t, func(s *simulation) {
		owner, first, second := s.startThreeNodes()
		first.slowDisk(2*time.Second, time.Minute)
		second.slowDisk(2*time.Second, time.Minute)
		owner.kill(indefinitely)
		if !s.isTargetServed() {
			issue.Errorf("no service within %v, although %s and %s complete their writes", maxOutage, first.name, second.name)
		}
	})
}

// splitUntil splits a single partition into partitionCount, which is a power of two.
func (s *simulation) splitUntil(partitionCount int) {
	for count := 1; count < partitionCount; count *= 2 {
		for _, info := range s.observer.partitions.List() {
			s.requestChange(wire.NewSplitRequest(info.Partition))
		}
		s.waitUntil(settleTimeout, "the splits", func() bool { return len(s.observer.partitions.List()) == 2*count && s.areCopiesCurrent() })
	}
}

func TestForwardedCallsFollowAFailoverWithoutASharedMap(t *testing.T) {
	const partitionCount = 256
	runWithTwoSeeds(t, func(s *simulation) {
		c := &s.config
		c.partitionCount, c.nodeCount, c.rackCount, c.workerCount, c.policy.MaxSharedPartitions = 1, 4, 4, 0, 1
		s.startCluster()
		s.splitUntil(partitionCount)
		forwarding := s.addClientWith([]string{s.findOutsider().address}, true)
		newReads := func() (requests []*api.Request) {
			for index := range 2 * partitionCount {
				requests = append(requests, newGetRequest(formatBulkKey(index)))
			}
			return requests
		}
		s.require(forwarding.countUnanswered(newReads()...) == 0, "forwarded reads had no answer before the fault")
		s.getOwner(s.getTarget()).kill(indefinitely)
		s.waitUntil(maxOutage, "the failover", func() bool {
			return !slices.ContainsFunc(s.observer.partitions.List(), func(info *wire.PartitionInfo) bool { return s.getOwner(info).process == nil })
		})
		if count := forwarding.countUnanswered(newReads()...); count > 0 {
			t.Errorf("%d forwarded reads had no answer within %v of the failover's end", count, maxOutage)
		}
	})
}

func TestChangeWithoutAControllerSurvivesThePreviousOwner(t *testing.T) {
	issue := xfail.Mark(t)
	runWithTwoSeeds(t, func(s *simulation) {
		owner, successor, _ := s.startThreeNodes()
		s.runUntilStep(epochtrace.StepSeal, func() { s.requestMove(successor) })
		s.killControllers(indefinitely)
		s.runFor(time.Second)
		s.requireAnswer(s.clients[0], s.newPutRequest(probeKey))
		owner.kill(indefinitely)
		if !s.isTargetServed() {
			issue.Errorf("no service within %v, although the new owner %s and a replica run", maxOutage, successor.name)
		}
	})
}
