package clientcore

import (
	"errors"
	"fmt"
	"strings"

	"github.com/epochkv/epochkv/api"
)

// IsOrderUnsupported reports whether err is the rejection of is_ordered or MARK_PREFIX by a node of release 0.3.0,
// and no attempt of the call can apply.
func IsOrderUnsupported(err error) bool {
	contains := func(format string) bool {
		return strings.Contains(err.Error(), fmt.Sprintf(format, api.Operation_OPERATION_MARK_PREFIX))
	}
	switch {
	case errors.Is(err, ErrUnknown):
		return false
	case errors.Is(err, ErrInvalid):
		return strings.Contains(err.Error(), "which this server does not know") || contains("operation %d is unknown")
	default:
		return errors.Is(err, ErrPermissionDenied) && contains("does not permit %d:")
	}
}
