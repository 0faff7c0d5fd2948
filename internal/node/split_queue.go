package node

import (
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/routing"
)

// splitJob divides the records of parent between children. Or it loads those of a received snapshot, and its one child is parent.
type splitJob struct {
	parent   routing.Partition
	children []*partition
	// stores are those of children that await the records.
	stores      []*kv.Store
	moveRecords func()
}

// splitQueue runs one splitJob at a time.
type splitQueue struct {
	// jobs holds those that have not started, in the order of their forks.
	jobs      []splitJob
	isRunning bool
}

// splitStore leaves the records of a large store to a job, because moving them would delay heartbeats.
// Until the job ends, the children replicate entries, but apply none, serve no request and start no snapshot.
func (p *partition) splitStore(left, right *partition) {
	const maxChunkCount = 4
	s := p.set
	if p.store.LiveBytes() <= int64(maxChunkCount*s.tuning.ChunkBytes) && !p.store.IsSplitting() {
		left.store, right.store = p.store.Split(left.hashes, right.hashes)
		return
	}
	job := splitJob{parent: p.id, children: []*partition{left, right}}
	left.store, right.store, job.moveRecords = p.store.BeginSplit(left.hashes, right.hashes)
	s.addSplitJob(job)
}

func (s *partitionSet) addSplitJob(job splitJob) {
	for _, child := range job.children {
		job.stores = append(job.stores, child.store)
	}
	s.splits.jobs = append(s.splits.jobs, job)
	s.startNextSplitJob()
}

func (s *partitionSet) startNextSplitJob() {
	q := &s.splits
	if q.isRunning || len(q.jobs) == 0 {
		return
	}
	index := s.chooseSplitJob()
	job := q.jobs[index]
	q.jobs, q.isRunning = slices.Delete(q.jobs, index, index+1), true
	s.host.SubmitJob(host.QueueSplits, func() error { job.moveRecords(); return nil }, func(error) {
		for index, child := range job.children {
			if !child.isRetired && child.store == job.stores[index] {
				if err := child.store.TakeRecords(); err != nil {
					s.stop(fmt.Errorf("load the snapshot of partition %d: %w", job.parent, err))
					return
				}
				child.startServingIfDue()
				child.markDirty()
			}
		}
		s.releaseHeld(s.host.Now(), true)
		q.isRunning = false
		s.startNextSplitJob()
	})
}

// chooseSplitJob returns the index of the first job for which a partition that the node owns waits, or else 0.
func (s *partitionSet) chooseSplitJob() int {
	var waiting []routing.Partition
	for _, p := range s.partitionList {
		if p.store.IsSplitting() && p.isDesignatedOwner() {
			waiting = append(waiting, p.id)
		}
	}
	return max(slices.IndexFunc(s.splits.jobs, func(job splitJob) bool { return slices.ContainsFunc(waiting, job.parent.Covers) }), 0)
}
