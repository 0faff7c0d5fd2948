package gateway

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

// seenVersionHeader holds a result of GetSeenVersion, by which a write proves its age. It is no field, because earlier
// releases reject a field that they do not know.
const seenVersionHeader = "epochkv-seen-version"

func (s *service) GetSeenVersion(ctx context.Context, request *api.GetRequest) (*api.SeenVersion, error) {
	call := newKeyCall(request, nil, &api.Request{Operation: api.Operation_OPERATION_GET, KeysOnly: true})
	if err := call.prepareRequest(ctx); err != nil {
		return nil, err
	}
	response, err := s.client.TryDo(ctx, call.request)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		_, err = call.convertResponse(response, err)
		return nil, err
	}
	return &api.SeenVersion{SeenVersion: max(response.CommitVersion, 1)}, nil
}

// setSeenVersion parses headerValues, the seenVersionHeader of a call of the method of Store with methodName.
func (s *senderContext) setSeenVersion(methodName string, headerValues []string) error {
	if len(headerValues) == 0 {
		return nil
	}
	if methodName == "BatchGet" || methodName == "BatchRenew" || methodName == "Pipeline" {
		return newInvalidError("%s does not apply to %s: if_version protects a renewal's value", seenVersionHeader, methodName)
	}
	text := strings.Join(headerValues, ", ")
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil || version == 0 {
		return newInvalidError("%s is %.100q: expected one non-zero decimal number from GetSeenVersion", seenVersionHeader, text)
	}
	s.seenVersion = version
	return nil
}

// pinSeenVersion makes every attempt of request carry the sender's seen version, if it has given one.
// Without one, it rejects a write that may repeat one from before a restore.
func (s *senderContext) pinSeenVersion(request *api.Request) error {
	switch {
	case s.seenVersion == 0 && s.mayRepeatLostOutcome && len(request.IdempotencyKey) > 0 && request.IsWrite():
		return &client.UnknownError{Cause: fmt.Errorf("%w: a restore has replaced the cluster that %s names, and a backup lacks "+
			"later idempotency keys: send new writes with the ID in this response", client.ErrOutcomeExpired, clusterHeader)}
	case s.seenVersion == 0:
	case len(request.IdempotencyKey) == 0:
		return newInvalidError("%s applies only to a write with an idempotency key", seenVersionHeader)
	case request.IsWrite():
		request.SeenVersion = s.seenVersion
	}
	return nil
}
