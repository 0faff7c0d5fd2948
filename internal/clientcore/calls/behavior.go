package calls

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/routes"
)

// Behavior describes how an operation differs from a request that has one response. The zero value is such a request.
type Behavior struct {
	// Answer, if set, answers a call from its cached route, so that it sends nothing.
	Answer func(route *routes.Route) *api.Response
	// IsResumable means that the request reads a history from its after_version. The commit_version of a repeated
	// response or of a REDIRECT advances that, and may be too old for a seen version. No unresolved write delays the call.
	IsResumable bool
	// IsPeriodic means that the first response comes at once, and each further one within wait_ms of the last.
	IsPeriodic bool
	// HoldTime is the time for which a healthy owner may delay the first response.
	HoldTime time.Duration
}

var plainBehavior Behavior

func indexBehaviors(behaviors map[api.Operation]*Behavior) []*Behavior {
	indexed := slices.Repeat([]*Behavior{&plainBehavior}, len(api.Operation_name))
	for operation, behavior := range behaviors {
		indexed[operation] = behavior
	}
	return indexed
}

func (e *Engine) getBehavior(operation api.Operation) *Behavior {
	if uint(operation) < uint(len(e.behaviors)) {
		return e.behaviors[operation]
	}
	return &plainBehavior
}

// getHoldTime returns the time after dueAt for which a healthy owner may hold the next response.
func (c *Call) getHoldTime() time.Duration {
	if c.repetition.count == 0 {
		return c.behavior.HoldTime
	}
	return 0
}
