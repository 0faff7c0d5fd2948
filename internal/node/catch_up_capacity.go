package node

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
)

const (
	// minWindowDivisor gives the bytes that any disk is taken to store in windowDuration, as a part of Tuning.AppendBytes.
	minWindowDivisor = 8
	// A window is what the log stores in windowDuration, or in windowWriteCount times its latency if that is longer.
	windowDuration   = 50 * time.Millisecond
	windowWriteCount = 8
	// costDivisor is the multiple of Tuning.LearnerBytesPerSecond that one core sends or stores.
	costDivisor = 4
	// entryCostBytes is the size below which applying an entry takes no less CPU time.
	entryCostBytes = 1024
)

// catchUpCapacity implements replication.Background.
type catchUpCapacity struct {
	*environment
	log *nodeLog
}

func (c catchUpCapacity) MayRun() bool { return c.background.MayRun() && c.catchUpRate.maySend() }

func (c catchUpCapacity) HasLinkQueue() bool { return c.catchUpRate.hasRecentQueue() }

func (c catchUpCapacity) GetBurstBytes() int { return c.catchUpRate.getBurstBytes() }

func (c catchUpCapacity) Charge(byteCount, entryCount int) {
	c.catchUpRate.charge(byteCount)
	byteCount = max(byteCount, entryCount*entryCostBytes)
	c.background.Charge(time.Duration(byteCount) * time.Second / time.Duration(costDivisor*c.tuning.LearnerBytesPerSecond))
}

// GrantCredits grants the backlog that takes half of a tick's share, or only one entry while the disk or the CPU is behind.
func (c catchUpCapacity) GrantCredits() (windowBytes, backlogBytes int) {
	duration := max(windowDuration, windowWriteCount*c.log.speed.getLatency())
	// The throughput of writes that were small says little, if they took long.
	minBytes := c.tuning.AppendBytes / minWindowDivisor * int(duration/windowDuration)
	windowBytes = max(c.log.speed.countBytesIn(duration), minBytes, 1)
	if !c.MayRun() || c.log.nodeWriter.PendingBytes() >= windowBytes {
		return windowBytes, 1
	}
	shareBytes := int(float64(c.tuning.LearnerBytesPerSecond) * c.background.GetShare() * host.TickInterval.Seconds() / 2)
	return windowBytes, max(min(shareBytes, 2*c.tuning.AppendBytes, windowBytes, c.GetBurstBytes()), 1)
}

// isRenewalDeferrable reports whether request is a renewal that counts toward the write limit of a serving owner.
// That is one far ahead of a holder's usual period, so only a flood of renewals is limited.
func (p *partition) isRenewalDeferrable(request *api.Request) bool {
	return request.Operation == api.Operation_OPERATION_LEASE_RENEW && p.copy.GetWriteLimit() != 0 &&
		p.serving.evaluator.IsRecentlyRenewed(request.Key, request.Token, p.clock.read(p.shard.host.Now()))
}
