//go:build !linux

package eventloop

import (
	"errors"
	"time"
)

// CanPoll reports whether NewPoller works on this system.
const CanPoll = false

// selector cannot be created here, so the functions below are not reached.
type selector struct{}

func newSelector() (*selector, error) { return nil, errors.ErrUnsupported }
func (*selector) add(int) error       { return errors.ErrUnsupported }
func (*selector) remove(int)          {}
func (*selector) poll() int           { return 0 }

func (*selector) visitEvents(int, func(int, bool)) {}
func (*selector) waitUntilReady(time.Duration)     {}
func (*selector) waitInRuntime()                   {}
func (*selector) leaveRuntime()                    {}
func (*selector) wake()                            {}
func (*selector) close()                           {}
func sleep(time.Duration)                          {}

func getCurrentCore() int                 { return 0 }
func AppendThreadCores(cores []int) []int { return cores }
func getThreadID() int                    { return 0 }
func moveThread(int, int, []int)          {}
func readThreadCPUTime(int) time.Duration { return 0 }
func yieldCore()                          {}

// Worker needs Linux.
type Worker struct{}

// StartWorker fails.
func StartWorker() (*Worker, error) { return nil, errors.ErrUnsupported }

// Submit is not reached.
func (*Worker) Submit(func()) {}

// Close is not reached.
func (*Worker) Close() {}
