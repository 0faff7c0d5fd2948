package replication

import "testing"

func TestWritesAreLimitedOnlyForAFollowerThatTheLimitHelps(t *testing.T) {
	const writtenRate = 800
	for storedRate, expectedLimit := range map[int]int{0: 0, 199: 0, 200: 100, 800: 400, 899: 449, 900: 0} {
		var p pace
		if p.adjust(writtenRate, storedRate); p.limit != expectedLimit {
			t.Errorf("stored rate %d: limit %d, expected %d", storedRate, p.limit, expectedLimit)
		}
	}
}

func TestLimitedWritesDoNotCountAsTheDemand(t *testing.T) {
	var p pace
	p.adjust(800, 400)
	if p.adjust(200, 400); p.limit != 200 {
		t.Errorf("limit %d in the second interval, expected 200", p.limit)
	}
	if p.adjust(200, 100); p.limit != 0 {
		t.Errorf("limit %d for a follower with an eighth of the demand, expected none", p.limit)
	}
}
