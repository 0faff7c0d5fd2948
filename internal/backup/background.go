package backup

import (
	"context"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/fanout"
)

// backgroundRequester gives every request the class that yields to other calls.
type backgroundRequester struct{ fanout.Requester }

func (r backgroundRequester) Do(ctx context.Context, request *api.Request) (*api.Response, error) {
	request.RequestedClass = api.RequestClass_REQUEST_CLASS_BACKGROUND
	return r.Requester.Do(ctx, request)
}
