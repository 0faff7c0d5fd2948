package etcdcompat

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestWatchThatRequiresALeaderSurvivesAMove(t *testing.T) {
	// A listener's long polls end at the multiples of pollPeriod.
	const pollPeriod, moveOffset = 5 * time.Second, 3300 * time.Millisecond
	t.Parallel()
	c := startCluster(t)
	etcd, partition := c.connect(), c.locateNamespace()
	successor := partition.Members[0].Name
	if successor == partition.Owner {
		successor = partition.Members[1].Name
	}
	watch := etcd.Watch(clientv3.WithRequireLeader(c.ctx), "k", clientv3.WithCreatedNotify())
	<-watch
	pollStart := time.Now().Add(time.Second).Truncate(pollPeriod).Add(pollPeriod)
	time.Sleep(time.Until(pollStart.Add(moveOffset)))
	c.runCommand(0, "partition", "move", fmt.Sprint(partition.Partition), "--to", successor)
	select {
	case response := <-watch:
		t.Errorf("the watch has ended with %q after a move, expected that it goes on", response.Err())
	case <-time.After(time.Until(pollStart.Add(2 * pollPeriod))):
	}
}
