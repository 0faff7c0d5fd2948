package client

import (
	"net"
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestRenewalOvertakesLargeWritesOnASlowConnection(t *testing.T) {
	t.Parallel()
	const putCount = 100
	resume, earlierCounts, receivedCount := make(chan struct{}), make(chan int, 1), 0
	store := startEchoNode(t, Config{}, func(_ net.Conn, request *api.Request) bool {
		switch request.Value = nil; request.Operation {
		case api.Operation_OPERATION_PUT:
			<-resume
			receivedCount++
		case api.Operation_OPERATION_LEASE_RENEW:
			select {
			case earlierCounts <- receivedCount:
			default:
			}
		default:
		}
		return true
	})
	if _, err := store.Get(t.Context(), "k"); err != nil {
		t.Fatal(err)
	}
	var submissions []Submission
	errs := make(chan error, putCount+1)
	for value := make([]byte, 1<<20); len(submissions) < putCount; {
		submissions = append(submissions, Submission{OpPut("large", value), func(_ Result, err error) { errs <- err }})
	}
	store.StartAll(append(submissions, Submission{OpRenew("k", 1, nil), submissions[0].Callback}))
	close(resume)
	for range putCount + 1 {
		if err := <-errs; err != nil {
			t.Fatal(err)
		}
	}
	if count := <-earlierCounts; count > 1 {
		t.Errorf("%d puts have preceded the renewal, expected at most 1", count)
	}
}
