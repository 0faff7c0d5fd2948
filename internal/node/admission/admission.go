// Package admission decides which requests a node evaluates. It is deterministic: its callers pass the time.
// docs/reference/limits.md and docs/internals/load-control.md state the rules.
package admission

import (
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
)

// Limits bounds the queues of a node.
type Limits struct {
	Client ClientLimits
	// MaxPendingCount and MaxPendingBytes are as in node.Tuning.
	MaxPendingCount, MaxPendingBytes int
}

// Ledger holds the usage that the Controllers of one node share, so that its limits apply to their sum.
// A Source identifies a client's connection.
type Ledger[Source comparable] struct {
	limits Limits
	table  *accountTable[Source]
	// pendingCount and pendingBytes are the sums of what the Controllers have published.
	pendingCount, pendingBytes atomic.Int64
	Windows
}

// NewLedger returns a Ledger without load.
func NewLedger[Source comparable](limits Limits) *Ledger[Source] {
	limits.Client = limits.Client.WithDefaults()
	return &Ledger[Source]{limits: limits, table: newAccountTable[Source]()}
}

// Controller admits the requests of one shard, and tracks what they occupy. A Ledger's Controllers can run in parallel.
type Controller[Source comparable] struct {
	packetSchedule[Source]
	accountSet[Source]
	ledger *Ledger[Source]
	limits Limits
	delays queueDelays
	// PendingCount and PendingBytes measure the shard's responses that wait. The latter includes held requests.
	PendingCount, PendingBytes     int
	publishedCount, publishedBytes int
	RejectionCounts                [ReasonCount]uint64
}

// NewController returns a Controller without load.
func (l *Ledger[Source]) NewController() Controller[Source] {
	return Controller[Source]{ledger: l, limits: l.limits, accountSet: accountSet[Source]{accountTable: l.table}}
}

// PublishPending makes the other Controllers count this one's PendingCount and PendingBytes.
func (c *Controller[Source]) PublishPending() {
	if c.PendingCount != c.publishedCount || c.PendingBytes != c.publishedBytes {
		c.ledger.pendingCount.Add(int64(c.PendingCount - c.publishedCount))
		c.ledger.pendingBytes.Add(int64(c.PendingBytes - c.publishedBytes))
		c.publishedCount, c.publishedBytes = c.PendingCount, c.PendingBytes
	}
}

// Publish is PublishPending, and also passes the observed delays to the Windows. No other Controller may run meanwhile.
func (c *Controller[Source]) Publish() {
	c.PublishPending()
	for class, delay := range c.delays {
		c.ledger.delays[class].sum += delay.sum
		c.ledger.delays[class].count += delay.count
	}
	c.delays = queueDelays{}
	if c.startedAt > c.ledger.link.observedAt {
		c.ledger.link.observeDelay(c.linkDelay, c.startedAt)
	}
}

// AddHeldBytes charges a held request, or reverts that if byteCount is negative.
func (c *Controller[Source]) AddHeldBytes(byteCount int) {
	c.PendingBytes += byteCount
	c.PublishPending()
}

// GetNodePendingBytes returns PendingBytes, plus what the other Controllers have published.
func (c *Controller[Source]) GetNodePendingBytes() int {
	return int(c.ledger.pendingBytes.Load()) + c.PendingBytes - c.publishedBytes
}

func (c *Controller[Source]) getNodePendingCount() int {
	return int(c.ledger.pendingCount.Load()) + c.PendingCount - c.publishedCount
}

// Partition is the state of the partition that a request addresses.
type Partition struct {
	Budget *WriteBudget
	// UnwrittenBytes is that of the write-ahead log, which all partitions share.
	PendingCount, UncommittedBytes, UnwrittenBytes int
	// LacksLogSpace is set if the log on disk has no room for the request.
	LacksLogSpace bool
	// IsRenewalDeferrable is set if a follower limits the writes, and the request's lease can wait.
	IsRenewalDeferrable bool
}

// Ticket tells Charge whom an admitted request belongs to.
type Ticket struct {
	account *account
	rank    writeRank
}

// Admit decides whether the node evaluates request, whichever interface it came through.
func (c *Controller[Source]) Admit(source Source, request *api.Request, partition *Partition) (Ticket, Reason) {
	ticket, reason := c.checkQueues(source, request, partition)
	if reason != ReasonNone {
		c.RejectionCounts[reason]++
	}
	return ticket, reason
}

// ObserveDelay records that a request of class has waited for delay.
func (c *Controller[Source]) ObserveDelay(class api.RequestClass, delay time.Duration) {
	c.delays[class].sum += delay
	c.delays[class].count++
}

// IsAdmittedAsRenewal is also true for a RESOLVE, because a lease's next renewal with a value waits for that.
func IsAdmittedAsRenewal(request *api.Request) bool {
	return request.IsRenewal() || request.Operation == api.Operation_OPERATION_RESOLVE
}

func (c *Controller[Source]) checkQueues(source Source, request *api.Request, partition *Partition) (Ticket, Reason) {
	isRenewal, isContended := IsAdmittedAsRenewal(request), partition.Budget.isContended(partition.UncommittedBytes)
	// Only renewals may use the last quarter of a queue.
	eighths := 6
	if isRenewal {
		eighths = 8
	}
	// Far below any limit, small requests share one account, which saves two cache misses for each unbatched request.
	ticket := c.GetSharedTicket()
	isSmall := request.Operation == api.Operation_OPERATION_GET || isRenewal && !isContended && !partition.IsRenewalDeferrable
	if !isSmall || !c.isNearlyEmpty() {
		ticket.account = c.getAccount(source, request.Scope)
		if reason := ticket.account.checkLimits(request, &c.limits.Client, eighths); reason != ReasonNone {
			return ticket, reason
		}
	}
	maxCount, maxBytes := c.limits.MaxPendingCount*eighths/8, c.limits.MaxPendingBytes*eighths/8
	switch {
	case partition.LacksLogSpace:
		return ticket, ReasonLogSpace
	case c.getNodePendingCount() >= maxCount || max(c.GetNodePendingBytes(), partition.UnwrittenBytes) >= maxBytes:
		return ticket, ReasonNodeQueue
	case 2*partition.PendingCount >= maxCount || 2*partition.UncommittedBytes >= maxBytes:
		// One partition without a quorum must not fill the queues that all share.
		return ticket, ReasonPartitionQueue
	case (isContended || partition.Budget.throttle.roundBytes != 0) && request.IsWrite():
		return partition.Budget.admitWrite(ticket, request, isRenewal, partition.IsRenewalDeferrable, isContended)
	}
	return ticket, ReasonNone
}

func (c *Controller[Source]) isNearlyEmpty() bool {
	const limitDivisor = 32
	return c.getNodePendingCount()*limitDivisor < c.limits.Client.RequestCount &&
		int64(c.GetNodePendingBytes()+c.shared.getByteCount())*limitDivisor < c.limits.Client.Bytes
}

// Charge adds a waiting response and its log entry to the queues if sign is 1, and removes them if sign is -1.
func (c *Controller[Source]) Charge(ticket Ticket, budget *WriteBudget, responseBytes, entryBytes, sign int) {
	c.PendingCount, c.PendingBytes = c.PendingCount+sign, c.PendingBytes+sign*responseBytes
	ticket.account.add(usageChange{requestCount: sign, byteCount: sign * (responseBytes + entryBytes)})
	budget.admitted.add(ticket.rank, sign*entryBytes)
}

// IsCrowded reports whether the node's waiting responses take a noticeable part of its limits, or of a connection's.
func (c *Controller[Source]) IsCrowded() bool {
	const limitDivisor = 8
	return c.getNodePendingCount()*limitDivisor >= min(c.limits.Client.RequestCount, c.limits.MaxPendingCount) ||
		int64(c.GetNodePendingBytes())*limitDivisor >= min(c.limits.Client.Bytes, int64(c.limits.MaxPendingBytes))
}
