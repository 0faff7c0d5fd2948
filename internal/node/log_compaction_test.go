package node

import "testing"

func TestLogIsExtendedOnlyWhileSmallAndWithinTheQuota(t *testing.T) {
	for _, test := range []struct{ liveMiB, largestMiB, quotaMiB, minLogMiB, expectedMiB int64 }{
		{liveMiB: 10, expectedMiB: 256},
		{liveMiB: 200, expectedMiB: 800},
		{liveMiB: 500, expectedMiB: 1024},
		{liveMiB: 2000, expectedMiB: 2000},
		{liveMiB: 200, quotaMiB: 700, expectedMiB: 388},
		{liveMiB: 200, largestMiB: 200, quotaMiB: 1000, expectedMiB: 288},
		{liveMiB: 200, quotaMiB: 450, expectedMiB: 256},
		{liveMiB: 295, largestMiB: 295, quotaMiB: 600, expectedMiB: 166},
		{liveMiB: 2000, quotaMiB: 300, expectedMiB: 500},
		{liveMiB: 200, minLogMiB: 1, expectedMiB: 200},
	} {
		n := assembleNode(Config{
			Controllers: testControllers, DiskQuotaBytes: test.quotaMiB << 20, Tuning: Tuning{MinLogBytes: test.minLogMiB << 20},
		}, &stopRecorder{})
		liveBytes, largestBytes := test.liveMiB<<20, test.largestMiB<<20
		usage := storageUsage{liveBytes: liveBytes, contentBytes: liveBytes, largestLiveBytes: largestBytes, largestSnapshotBytes: largestBytes}
		if limitMiB := n.getLogLimit(usage) >> 20; limitMiB != test.expectedMiB {
			t.Errorf("%+v: the limit is %d MiB", test, limitMiB)
		}
	}
}
