package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clock"
)

func TestUnknownReleaseHoldsBackReadsOfItsKey(t *testing.T) {
	t.Parallel()
	resume := make(chan struct{})
	defer close(resume)
	lease := acquireFromEchoNode(t, clock.System, time.Hour, func(request *api.Request) {
		if request.Operation == api.Operation_OPERATION_LEASE_RELEASE {
			<-resume
		}
	})
	if err := lease.Release(lease.Context()); !errors.Is(err, ErrUnknown) {
		t.Fatalf("Release: error %v, expected ErrUnknown", err)
	}
	read := lease.client.newOperationCall(new(OpGet(lease.key)))
	lease.client.submit(read)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	read.wait(ctx)
	if read.result.Partition != 0 {
		t.Errorf("the read was routed to partition %d, expected it to wait for the release", read.result.Partition)
	}
}
