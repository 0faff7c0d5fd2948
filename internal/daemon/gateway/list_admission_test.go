package gateway

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestListsWaitForTheirIdentitysPartitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newListQueue()
		acquire := func(name string, partitionCount int) (func(), error) {
			return queue.acquirePartitions(&senderContext{Context: context.Background(), name: name}, func() int { return partitionCount })
		}
		var releases []func()
		for index := range 18 {
			name := "a"
			switch index {
			case 16:
				if _, err := acquire(name, 512); !errors.Is(err, errOverloaded) {
					t.Fatalf("a list beyond the identity's share: error %v, expected %v", err, errOverloaded)
				}
				name = "b"
			case 17:
				time.AfterFunc(time.Second, releases[0])
				releases = releases[1:]
			}
			release, err := acquire(name, 512)
			if err != nil {
				t.Fatalf("list %d of identity %q: %v", index, name, err)
			}
			releases = append(releases, release)
		}
		for _, release := range releases {
			release()
		}
		if len(queue.byIdentity) > 0 || !queue.partitions.TryAcquire(maxListedPartitionCount) {
			t.Fatal("the queue is not empty after all lists have ended")
		}
	})
}
