package eventloop

import (
	"errors"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// workerTimeSlice is the shortest time slice that Linux grants. A thread that wakes preempts one with a longer slice.
const workerTimeSlice = 100 * time.Microsecond

// workerYieldInterval keeps a busy worker below the 10 ms after which the Go runtime's monitor thread takes the processor
// from a goroutine that has not passed the scheduler. That thread would then wake more than 50 times.
const workerYieldInterval = 8 * time.Millisecond

// Worker is a thread for short jobs that mostly wait for a disk. Beside busy event loops, a new goroutine would wait for
// the Go scheduler and then for a core, and again for a core when its disk has finished. See journal/pacing.md.
type Worker struct {
	jobs chan func()
	// semaphore is an eventfd that counts jobs. A wait for the channel would need a third thread to end it.
	semaphore int
}

// StartWorker returns a Worker, which the caller must close.
func StartWorker() (*Worker, error) {
	semaphore, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_SEMAPHORE)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	w := &Worker{jobs: make(chan func(), 1), semaphore: semaphore}
	go w.runJobs()
	return w, nil
}

func (w *Worker) runJobs() {
	runtime.LockOSThread() // The thread ends with the goroutine.
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
		attributes.Runtime = uint64(workerTimeSlice)
		_ = unix.SchedSetAttr(0, attributes, 0) // The worker also works without it, as it does before Linux 6.12.
	}
	defer unix.Close(w.semaphore)
	var count [8]byte
	var yieldedAt time.Duration
	for {
		if _, err := unix.Read(w.semaphore, count[:]); errors.Is(err, unix.EINTR) {
			continue
		}
		job := <-w.jobs
		if job == nil {
			return
		}
		job()
		if now := readClock(); now-yieldedAt >= workerYieldInterval {
			yieldedAt = now
			runtime.Gosched()
		}
	}
}

// Submit starts job after the running one. It blocks if another job is waiting.
func (w *Worker) Submit(job func()) {
	w.jobs <- job
	incrementEventCounter(w.semaphore)
}

// Close ends the thread after its jobs.
func (w *Worker) Close() { w.Submit(nil) }
