package kubernetes

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/routing"
)

// The token of one fence is the longest lease duration of any leader, in seconds. Unlike the record, a fence outlives a deletion.
const (
	// durationSuffix follows the election key in the fence's key. The election key's own fence belongs to the program.
	durationSuffix   = "/lease-duration"
	durationLeaseKey = "kubernetes-lease-duration-seconds"
)

// getDurationKey returns the key of the fence. It starts with key, so that the same prefix grants access to both, and
// has key or its tag as its own tag, so that both are in one partition. A key that cannot be a tag gets only the suffix.
func getDurationKey(key string) string {
	tagged := key + durationSuffix + "{" + key + "}"
	if strings.ContainsAny(key, "{}") || len(tagged) > api.MaxKeyBytes {
		return key + durationSuffix
	}
	return tagged
}

// checkLongestDuration precedes a term with leaseDuration. It returns a Conflict if observed stands for an unknown
// record, whose leader may have a longer lease duration and still be working. checkReplacement covers the others.
func (l *Lock) checkLongestDuration(ctx context.Context, observed observation, leaseDuration time.Duration) error {
	seconds := uint64(max(leaseDuration/time.Second, 1))
	_, err := l.store.Commit(ctx, client.NewTransaction().IfFence(getDurationKey(l.key), durationLeaseKey, seconds))
	switch {
	case !errors.Is(err, client.ErrConditionFailed):
		return err
	case !observed.isPlaceholder && !observed.isRestored:
		return nil
	}
	longest, err := l.readLongestDuration(ctx)
	if remaining := longest - l.getEffectiveAge(observed); err == nil && remaining > 0 {
		return apierrors.NewConflict(getResource(), l.key, fmt.Errorf("a leader with a lease duration of %v may work for another %v", longest, remaining))
	}
	return err
}

// readLongestDuration lists only the fence's partition, so that it depends on no other.
func (l *Lock) readLongestDuration(ctx context.Context) (time.Duration, error) {
	key := []byte(getDurationKey(l.key))
	page, err := l.store.Do(ctx, &api.Request{
		Operation: api.Operation_OPERATION_LIST, ListKind: api.ListKind_LIST_KIND_FENCES, Key: key, RouteHash: routing.HashKey(key), Limit: 1,
	})
	for _, record := range page.GetRecords() {
		if bytes.Equal(record.Key, key) && string(record.Fence.GetLeaseKey()) == durationLeaseKey {
			return time.Duration(record.Fence.Token) * time.Second, nil
		}
	}
	return 0, err
}
