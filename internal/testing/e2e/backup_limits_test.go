package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

func TestBackupSucceedsBesideLargeWrites(t *testing.T) {
	skipUnlessHeavy(t)
	const writerCount = 12
	c := startCluster(t)
	c.mustRun("bench", "--records=30000", "--records-only")
	ctx, stop := context.WithCancel(c.ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for index := range writerCount {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = c.client.Put(ctx, fmt.Sprint("{job}/part", index), []byte(largestValue)) // A slow disk may reject some.
			}
		})
	}
	<-time.After(time.Second)
	output, status := runCommand(t, "", "backup", filepath.Join(t.TempDir(), "backup"), c.getEndpointsFlag())
	if status != 0 {
		t.Errorf("backup: status %d and output %q, expected status 0", status, output)
	}
}

func TestClientFollowsAChainOfTwoRestores(t *testing.T) {
	first := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1})
	first.put(stateKey, "saved")
	last := first
	for range 2 {
		path := last.createBackup()
		last = last.replaceByAwaitingCluster()
		last.mustRun("restore", path, "--lease-delay=0")
		last.expectValue(stateKey, "saved")
	}
	ctx, cancel := context.WithTimeout(first.ctx, 5*time.Second)
	defer cancel()
	_, err := first.client.Get(ctx, stateKey)
	if errors.Is(err, client.ErrWrongCluster) { // The move to a successor ends the calls in progress.
		_, err = first.client.Get(ctx, stateKey)
	}
	check(t, err)
}
