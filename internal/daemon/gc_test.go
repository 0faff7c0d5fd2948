package daemon

import "testing"

func TestChooseGCPercent(t *testing.T) {
	for _, test := range []struct {
		name                  string
		liveMiB, scannableMiB uint64
		expectedPercent       int
	}{
		{"small heap", 24, 10, 200},
		{"large heap without pointers", 1000, 10, 15},
		{"many connections", 600, 80, 40},
		{"only pointers", 600, 600, 100},
	} {
		if percent := chooseGCPercent(test.liveMiB<<20, test.scannableMiB<<20); percent != test.expectedPercent {
			t.Errorf("%s: %d percent, expected %d", test.name, percent, test.expectedPercent)
		}
	}
}
