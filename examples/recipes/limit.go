package recipes

import (
	"context"
	"fmt"

	"github.com/epochkv/epochkv/client"
)

// RunWithinLimit waits until fewer than limit callers run under key, and then calls run. The context of run ends if
// the permit is lost. A caller that dies frees its permit with its session, or after its TTL.
func RunWithinLimit(ctx context.Context, store *client.Client, key string, limit int, options client.LeaseOptions,
	run func(context.Context) error,
) error {
	if limit < 1 {
		return fmt.Errorf("%w: limit is %d, expected at least 1", client.ErrInvalid, limit)
	}
	options.Permits = limit
	permit, err := store.Lock(ctx, key, options)
	if err != nil {
		return err
	}
	defer permit.Release(context.WithoutCancel(ctx)) //nolint:errcheck // It is released later, or expires.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(permit.Context(), func() { cancel(permit.Err()) })()
	return run(ctx)
}
