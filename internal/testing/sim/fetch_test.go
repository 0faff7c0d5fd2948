//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/wire"
)

const fetchAppendBytes = 4 << 10

// failOverByFetches makes a lagging replica the only successor of a killed owner, and passes on the fetch replies.
func (s *simulation) failOverByFetches(partitionCount int, linkDelay time.Duration, visit func([]*wire.FetchReply)) {
	c := &s.config
	c.partitionCount, c.workerCount = partitionCount, 0
	c.nodeTuning = node.Tuning{RecoveryWorkerCount: 1, SegmentBytes: 1 << 20, AppendBytes: fetchAppendBytes}
	s.startCluster()
	owner, lagging, advanced := s.getTargetMembers()
	s.isolate(&lagging.endpoint, indefinitely)
	s.runFor(2 * time.Second)
	s.writeBulkRecords(s.addClient(), 6*partitionCount)
	s.cutLinks([]*endpoint{&advanced.endpoint}, getEndpoints(s.controllers), indefinitely)
	s.runFor(3 * time.Second)
	s.delayLink(&advanced.endpoint, &lagging.endpoint, linkDelay, maxOutage)
	s.observer.onMessage = func(_ *machine, envelope *wire.Envelope) { visit(envelope.Peer.GetFetchReplies()) }
	s.isolate(&lagging.endpoint, 0)
	owner.kill(indefinitely)
	s.requireService(s.addClient())
	s.observer.onMessage = nil
}

func TestFetchIsNotRepeatedWhileItsReplyIsOnTheLink(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		replyCounts := map[[3]uint64]int{}
		s.failOverByFetches(6, 200*time.Millisecond, func(replies []*wire.FetchReply) {
			for _, reply := range replies {
				key := [3]uint64{reply.Partition, reply.Epoch, reply.Previous.GetIndex()}
				replyCounts[key]++
				s.require(replyCounts[key] == 1, "partition, epoch and index %v were sent twice", key)
			}
		})
		s.require(len(replyCounts) > 0, "nothing was fetched")
	})
}

func TestFetchRepliesOfManyPartitionsShareAWindow(t *testing.T) {
	const maxMessageBytes = 18 * fetchAppendBytes
	runWithTwoSeeds(t, func(s *simulation) {
		totalBytes := 0
		s.failOverByFetches(192, 0, func(replies []*wire.FetchReply) {
			byteCount := 0
			for _, reply := range replies {
				byteCount += len(reply.Entries)
			}
			totalBytes += byteCount
			s.require(byteCount <= maxMessageBytes, "a message has %d bytes of entries, expected at most %d", byteCount, maxMessageBytes)
		})
		s.require(totalBytes > maxMessageBytes, "only %d bytes were fetched", totalBytes)
	})
}
