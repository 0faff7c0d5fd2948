package calls

import (
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/routes"
)

// Behavior describes how an operation differs from a request that has one response. The zero value is such a request.
type Behavior struct {
	// Answer, if set, answers a call from its cached route, so that it sends nothing.
	Answer func(route *routes.Route) *api.Response
	// IsResumable means that the request reads a history from its after_version. The commit_version of a
	// REDIRECT advances that, and may be too old for a seen version. No unresolved write delays the call.
	IsResumable bool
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
