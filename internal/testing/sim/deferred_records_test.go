//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
)

// startDeferredLoad returns a node that has replaced its records by a snapshot, which it loads only after a call of resume.
func (s *simulation) startDeferredLoad() (receiver *machine, resume func()) {
	receiver, _ = s.startTransfersAtTheQuota(1, true)
	s.waitUntil(maxOutage, "the transfer", func() bool { return receiver.measureIncompleteSnapshots() > 0 })
	p := receiver.process
	p.diskQueues[host.QueueSplits] = []diskJob{{func() error { return nil }, func(error) {}}}
	s.waitUntil(settleTimeout, "the snapshot", func() bool { return receiver.findCopy(s.getTarget().Partition).IsSplitting })
	return receiver, func() { p.scheduleDiskJob(host.QueueSplits) }
}

func TestCopyThatAwaitsItsRecordsLosesNoWrite(t *testing.T) {
	for name, injectFault := range map[string]func(s *simulation, receiver *machine){
		"kill":       func(_ *simulation, receiver *machine) { receiver.kill(time.Second) },
		"power loss": func(_ *simulation, receiver *machine) { receiver.cutPower(time.Second) },
		"split":      func(s *simulation, _ *machine) { s.requestSplit() },
		"handover":   func(s *simulation, receiver *machine) { s.requestMove(receiver) },
		"failover":   func(s *simulation, _ *machine) { s.getOwner(s.getTarget()).kill(5 * time.Second) },
		"loss of the only other copy with a write": func(s *simulation, receiver *machine) {
			owner := s.getOwner(s.getTarget())
			for _, m := range s.nodes {
				if m != owner && m != receiver {
					m.kill(2 * time.Second)
				}
			}
			s.requireAnswer(s.addClient(), s.newPutRequest(formatBulkKey(0)))
			owner.kill(20 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTwoSeeds(t, func(s *simulation) {
				receiver, resume := s.startDeferredLoad()
				s.runFor(3 * time.Second)
				s.require(receiver.findCopy(s.getTarget().Partition).IsSplitting, "%s has loaded its records before the fault", receiver.name)
				injectFault(s, receiver)
				s.runFor(3 * time.Second)
				var reads []*pendingCall
				reader := s.addClient()
				for index := 0; index < 3*bulkRecordCount; index += bulkRecordCount / 10 {
					reads = append(reads, reader.startCall(newGetRequest(formatBulkKey(index)), time.Minute))
				}
				s.runFor(3 * time.Second)
				resume()
				for _, read := range reads {
					s.waitUntil(time.Minute, "a read", func() bool { return read.Response != nil })
					s.require(read.Response.Status == api.Status_STATUS_OK, "read: response {%v}, expected OK", read.Response)
				}
				s.waitUntilHealthy()
				s.removeMemoryQuotas()
			})
		})
	}
}
