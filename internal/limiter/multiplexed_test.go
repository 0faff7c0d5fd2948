package limiter

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestMultiplexedAccountIsStalledIfMostOfItsBytesAre(t *testing.T) {
	for _, test := range []struct {
		stalledBytes, movingBytes int
		isAborted                 bool
	}{{40 << 20, 4 << 10, true}, {80 << 10, 40 << 20, false}} {
		synctest.Test(t, func(t *testing.T) {
			buffers := NewBuffers(MinBufferBytes)
			account := buffers.NewMultiplexedAccount("", func() {})
			var stalled, moving StreamUsage
			_ = account.AddBytes(&stalled, test.stalledBytes, false)
			_ = account.AddBytes(&moving, test.movingBytes, false)
			for range 4 {
				time.Sleep(StallTimeout / 4)
				_ = account.AddBytes(&moving, -1, false)
			}
			if err := buffers.NewAccount("", func() {}).Resize(40 << 20); (err == nil) != test.isAborted {
				t.Errorf("%+v: another account's Resize returned %v", test, err)
			}
		})
	}
}
