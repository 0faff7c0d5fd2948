package gateway

import (
	"context"
	"strconv"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
)

// This file keeps the programs and the owners of release 0.3.0 working through an upgrade.

// seenVersionHeader holds a result of GetSeenVersion. With an idempotency key, it counts as a permit.
const seenVersionHeader = "epochkv-seen-version"

func (s *service) GetSeenVersion(ctx context.Context, request *api.GetRequest) (*api.SeenVersion, error) {
	_, response, err := s.probeKey(ctx, request)
	if err != nil {
		return nil, err
	}
	return &api.SeenVersion{SeenVersion: response.CommitVersion}, nil
}

// setSeenVersion parses headerValues, the seenVersionHeader of a call of the method of Store with methodName.
func (s *senderContext) setSeenVersion(methodName string, headerValues []string) error {
	if len(headerValues) == 0 {
		return nil
	}
	if methodName == "BatchRenew" || methodName == "Pipeline" || isBulkMethod(methodName) {
		return newInvalidError("%s does not apply to %s: use the field permit", seenVersionHeader, methodName)
	}
	text := strings.Join(headerValues, ", ")
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil || version == 0 {
		return newInvalidError("%s is %.100q: expected one non-zero decimal number from GetSeenVersion", seenVersionHeader, text)
	}
	s.seenVersion = version
	return nil
}

func isBulkMethod(methodName string) bool {
	return methodName == "DeletePrefix" || methodName == "RevokeLeases"
}

// isEarlierPythonCall reports whether the gRPC write of ctx has the metadata of the Python package of 0.3.0. That package
// cannot repeat a write with a new permit, so its writes apply at most once, but have no order.
func isEarlierPythonCall(ctx context.Context, methodName string) bool {
	hasHeader := func(name string) bool { return metadata.ValueFromIncomingContext(ctx, name) != nil }
	if !hasHeader(clusterHeader) || !isBulkMethod(methodName) && !hasHeader(seenVersionHeader) {
		return false
	}
	userAgents := metadata.ValueFromIncomingContext(ctx, "user-agent")
	return len(userAgents) > 0 && strings.HasPrefix(userAgents[0], "grpc-python/")
}
