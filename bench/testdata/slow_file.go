package vfs

import (
	"time"

	"golang.org/x/sys/unix"
)

// slowSyncDuration is the shortest time that a slowFile takes to make data durable.
const slowSyncDuration = 2 * time.Millisecond

// slowFile is a file on a slow disk. bench/tails adds it to this package with a build overlay.
type slowFile struct {
	diskFile
	syncsOnWrite bool
}

func (f slowFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.syncsOnWrite {
		defer blockUntil(time.Now().Add(slowSyncDuration))
	}
	return f.diskFile.WriteAt(data, offset)
}

func (f slowFile) Sync() error {
	defer blockUntil(time.Now().Add(slowSyncDuration))
	return f.diskFile.Sync()
}

// blockUntil waits in a system call, as a write does. time.Sleep would add up to a millisecond.
func blockUntil(deadline time.Time) {
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		duration := unix.NsecToTimespec(remaining.Nanoseconds())
		_ = unix.Nanosleep(&duration, nil) // The loop repeats an interrupted call.
	}
}
