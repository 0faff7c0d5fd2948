package clientcore

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/budget"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// The tests hold the parts to these values.
const (
	minTimeout           = pool.MinTimeout
	minWriteTimeout      = 2 * time.Second
	minResetPollInterval = pool.MinRetryInterval
	maxQueryInterval     = 2 * time.Second
	memberRedialDelay    = 7 * time.Second
	dialTimeout          = 3 * time.Second
	maxHoldTime          = 500 * time.Millisecond

	tokenInterval = budget.TokenInterval

	overloadLatency = 300 * time.Millisecond
	minWindow       = 32
	backlogInterval = 250 * time.Millisecond

	noDeadline          = scheduler.NoDeadline
	maxSeenVersionAge   = api.MaxSeenVersionAge
	minBackoff          = 4 * time.Millisecond
	maxBackoff          = 512 * time.Millisecond
	minAttemptSlotCount = 4

	withdrawalTimeout = 500 * time.Millisecond
	renewalsPerTTL    = 4
)
