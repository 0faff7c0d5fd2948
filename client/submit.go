package client

import "github.com/epochkv/epochkv/internal/memory/prefetch"

// submit makes submitted start soon. Of the goroutines that submit at about the same time, only the first takes the
// mutex, and it starts the calls of all. The core then moves between cores, and writes to each socket, once for the group.
func (d *driver) submit(submitted *call) {
	var previous *call
	for isAdded := false; !isAdded; isAdded = d.submitted.CompareAndSwap(previous, submitted) {
		previous = d.submitted.Load()
		submitted.next = previous
	}
	if previous != nil {
		return
	}
	d.lock()
	defer d.unlock()
	d.startSubmitted()
}

// startSubmitted starts the calls that submit has collected. The caller holds the mutex.
func (d *driver) startSubmitted() { startCalls(d.submitted.Swap(nil)) }

// startCalls starts the list of calls from first. The caller holds the mutex.
func startCalls(first *call) {
	for first != nil {
		current := first
		first, current.next = current.next, nil
		if first != nil {
			prefetch.Object(first)
		}
		current.start()
	}
}
