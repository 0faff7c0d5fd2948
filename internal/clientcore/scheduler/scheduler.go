// Package scheduler holds the clock, the random source, the timers and the long-running tasks of a client.
package scheduler

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// NoDeadline is later than every deadline.
const NoDeadline = time.Duration(math.MaxInt64)

// maxTimersPerTick lets responses pass between the renewals of many handles that are due at once, as after a pause.
const maxTimersPerTick = 1024

// Clock returns a monotonic time.
type Clock interface{ Now() time.Duration }

// Handler runs when its Timer is due.
type Handler interface{ HandleTimer() }

// Func is a function as a Handler.
type Func func()

// HandleTimer implements Handler.
func (f Func) HandleTimer() { f() }

// Timer is stopped until SetTimer. Its Value must be set before that.
type Timer = Item[Handler]

// Scheduler is the only source of time and randomness for the parts of one client.
type Scheduler struct {
	Clock
	Random *rand.Rand
	timers Heap[Handler]
	// tasks holds the leases, waiters, lists and watches, which end with the cluster or the client.
	tasks      map[uint64]func(cause error)
	lastTaskID uint64
}

// New returns a Scheduler without timers and tasks.
func New(clock Clock, random *rand.Rand) *Scheduler {
	return &Scheduler{Clock: clock, Random: random, tasks: map[uint64]func(error){}}
}

// SetTimer makes timer run at deadline, in place of its earlier deadline.
func (s *Scheduler) SetTimer(timer *Timer, deadline time.Duration) { s.timers.Set(timer, deadline) }

// StopTimer stops timer, if it is set.
func (s *Scheduler) StopTimer(timer *Timer) {
	if timer.position > 0 {
		s.timers.removeSetItem(timer)
	}
}

// GetNextDeadline returns the time at which RunTimers is next needed.
func (s *Scheduler) GetNextDeadline() (deadline time.Duration, exists bool) {
	if len(s.timers) == 0 {
		return 0, false
	}
	return s.timers[0].Rank, true
}

// RunTimers runs the timers that are due. If they are many, the next deadline can still be in the past.
func (s *Scheduler) RunTimers() {
	now := s.Now()
	for count := 0; count < maxTimersPerTick && len(s.timers) > 0 && s.timers[0].Rank <= now; count++ {
		due := s.timers[0].Item
		s.timers.Remove(due)
		due.Value.HandleTimer()
	}
}

// AddTask registers end for EndTasks, and returns an ID that is above all earlier ones.
func (s *Scheduler) AddTask(end func(cause error)) uint64 {
	s.lastTaskID++
	s.tasks[s.lastTaskID] = end
	return s.lastTaskID
}

// GetLastTaskID returns the last result of AddTask, or 0.
func (s *Scheduler) GetLastTaskID() uint64 { return s.lastTaskID }

// RemoveTask follows the end of a task.
func (s *Scheduler) RemoveTask(id uint64) { delete(s.tasks, id) }

// CountTasks returns the number of tasks that have been added and not removed.
func (s *Scheduler) CountTasks() int { return len(s.tasks) }

// CountTimers returns the number of timers that are set.
func (s *Scheduler) CountTimers() int { return len(s.timers) }

// EndTasks ends the current tasks with cause, oldest first.
func (s *Scheduler) EndTasks(cause error) {
	for _, id := range slices.Sorted(maps.Keys(s.tasks)) {
		if end := s.tasks[id]; end != nil {
			end(cause)
		}
	}
}

// AddJitter returns a random duration between 80% and 100% of delay.
func (s *Scheduler) AddJitter(delay time.Duration) time.Duration {
	return delay - time.Duration(s.Random.Int64N(int64(delay)/5+1))
}
