package gateway

import (
	"cmp"
	"context"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

// The Python package of release 0.3.0 calls GetSeenVersion, and sends its result in seenVersionHeader. It cannot repeat
// a write with a new permit, so a delayed write could overwrite a later one.

const seenVersionHeader = "Epochkv-Seen-Version"

var errEarlierProgram = newInvalidError("GetSeenVersion and %s are no longer supported: upgrade the Python package to epochkv %s "+
	"or later, or use a permit from GetPermit", seenVersionHeader, ids.OldestSupportedRelease)

func (s *service) GetSeenVersion(ctx context.Context, _ *api.GetRequest) (*api.SeenVersion, error) {
	return nil, cmp.Or(authorize(ctx, &api.Request{Operation: api.Operation_OPERATION_ROUTES}), errEarlierProgram)
}
