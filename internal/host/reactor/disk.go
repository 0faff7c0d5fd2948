package reactor

import (
	"slices"
	"sync"

	"github.com/epochkv/epochkv/internal/host"
)

type diskJob struct {
	submitter *strand
	work      func() error
	done      func(error)
}

// diskQueue holds the unfinished jobs of one host.Queue. The first one is running.
type diskQueue struct {
	mutex sync.Mutex
	jobs  []diskJob
	// running is the first job, and err its result. run and finish are bound once, so that a job allocates nothing.
	running     diskJob
	err         error
	run, finish func()
}

func (s *Server) enqueueDiskJob(pending *effects, queue *diskQueue, job diskJob) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.jobs = append(queue.jobs, job)
	if len(queue.jobs) == 1 {
		s.startDiskJobLocked(pending, queue)
	}
}

func (s *Server) removeFinishedDiskJob(pending *effects, queue *diskQueue) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.jobs = slices.Delete(queue.jobs, 0, 1)
	if len(queue.jobs) > 0 {
		s.startDiskJobLocked(pending, queue)
	}
}

func (s *Server) startDiskJobLocked(pending *effects, queue *diskQueue) {
	if s.isStopped.Load() {
		return
	}
	if queue.run == nil {
		queue.run, queue.finish = func() { s.runDiskJob(queue) }, func() { s.finishDiskJob(queue) }
	}
	queue.running = queue.jobs[0]
	s.diskTasks.Add(1)
	if s.isOnLogWorker(queue) {
		pending.logTask = queue.run
	} else {
		pending.tasks = append(pending.tasks, queue.run)
	}
}

func (s *Server) isOnLogWorker(queue *diskQueue) bool {
	return queue == &s.disks[host.QueueLog] && s.logWorker != nil
}

func (s *Server) runDiskJob(queue *diskQueue) {
	defer s.diskTasks.Done()
	queue.err = queue.running.work()
	queue.running.submitter.addCall(queue.finish)
	if s.isOnLogWorker(queue) && s.isPaced() {
		s.runIterations(urgentStrands) // A strand without frames starts the next write at once.
	} else {
		s.requestIterations()
	}
}

func (s *Server) finishDiskJob(queue *diskQueue) {
	job := queue.running
	queue.running = diskJob{}
	job.done(queue.err)
	s.removeFinishedDiskJob(job.submitter.effects, queue)
}
