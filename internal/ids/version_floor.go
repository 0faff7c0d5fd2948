package ids

import "time"

// MinVersionFloor exceeds every version after up to 15 successive restores by release 0.3.0, each of which added 2^48.
const MinVersionFloor = 1 << 52

// MaxCommandClockError is the difference up to which the clock of an operator's command confirms another clock.
// It includes the time for which a call waits.
const MaxCommandClockError = time.Minute

// GetVersionFloor returns the version to which a restore or an accepted loss jumps at wallTime. It rises by a million
// a second, so no partition that writes less has reached it, whatever its history. It passes 2^53 in the year 2112.
func GetVersionFloor(wallTime time.Time) uint64 {
	return MinVersionFloor + uint64(max(wallTime.UnixMicro(), 0))
}

// LossEpochJump separates an epoch that accepts loss from any that the lost copies can have promised.
const LossEpochJump = 1 << 20
