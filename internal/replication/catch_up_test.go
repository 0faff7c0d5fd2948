package replication

import "testing"

func TestTwoWindowsOfATooSlowFollowerLimitNoWrites(t *testing.T) {
	const writtenRate = 520
	var p pace
	// The follower stores a sixth of writtenRate, and acknowledges a window in two of three intervals.
	for index, storedRate := range []int{139, 128, 0, 127, 128, 0} {
		if p.adjust(writtenRate, storedRate); p.limit != 0 {
			t.Fatalf("the limit after interval %d is %d, expected none", index, p.limit)
		}
	}
}
