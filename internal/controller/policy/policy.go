// Package policy holds the controller's timing and limits.
package policy

import (
	"cmp"
	"io"
	"time"
)

// Policy holds the controller's timing and limits. A zero field takes its default.
type Policy struct {
	// KeySource supplies the secrets of the cluster keys. Without it, nodes issue no tickets.
	KeySource io.Reader
	// ListAuthorities returns a hash of each root certificate that the process trusts. It is nil without TLS.
	ListAuthorities func() [][]byte `json:"-"`
	// ReadWallClock orders the revisions after a doubt above the lost ones. No safety rule depends on it. It can be nil.
	ReadWallClock func() time.Time `json:"-"`
	// SilenceTimeout is the age at which a node's report no longer counts. It must exceed the report interval. Default 2 s.
	SilenceTimeout time.Duration
	// SettleDelay is the time for which ambiguous evidence against an owner must last. Default 200 ms.
	SettleDelay time.Duration
	// ChangeTimeout is the time without progress after which a begun epoch is superseded. Default 2 s.
	ChangeTimeout time.Duration
	// PlanTimeout is the time without progress after which a planned change is abandoned. Default 30 s.
	PlanTimeout time.Duration
	// RepairDelay is the time for which a member may be missing before it is replaced. Default 30 s.
	RepairDelay time.Duration
	// BalanceDelay is the time for which a node must work before balancing gives it anything. Default 5 s.
	BalanceDelay time.Duration
	// PlanningInterval is the shortest time between two rounds of repair and balancing. It grows with
	// the number of partitions. Default 200 ms.
	PlanningInterval time.Duration
	// PinDuration is the time for which balancing leaves a partition where an operator moved it. Default 10 minutes.
	PinDuration time.Duration
	// LoadWindow is the time constant with which request rates are smoothed for splits. Default 30 s.
	// Handovers use a third of it.
	LoadWindow time.Duration
	// SlowNodeDelay is the round-trip time to its peers from which a node can count as slow. Default 40 ms.
	SlowNodeDelay time.Duration
	// MaxTransfersPerNode bounds the learners that a node feeds, and those that it is. Default 2.
	MaxTransfersPerNode int
	// MaxTransfers bounds the learners in the cluster. Default 512.
	MaxTransfers int
	// SplitBytes is the size above which a partition is split. Default 256 MiB.
	SplitBytes int64
	// BusyRequestRate is the rate per second below which load causes no split. Default 50,000.
	// Below a fiftieth of it, a node's load causes no handover.
	BusyRequestRate float64
	// MaxSharedPartitions is the size up to which every node is sent the whole map, unless there are
	// many nodes. Default 2,048.
	MaxSharedPartitions int
	// DisablesBalancing turns off balancing, automatic splits and the detection of slow nodes.
	// Failover, repair and drain go on.
	// It keeps partitions where a scripted test puts them, and is off by default because new nodes then stay empty.
	// See journal/balancing.md.
	DisablesBalancing bool
}

// WithDefaults returns the policy in force.
func (p Policy) WithDefaults() Policy {
	p.SilenceTimeout = cmp.Or(p.SilenceTimeout, 2*time.Second)
	p.SettleDelay = cmp.Or(p.SettleDelay, 200*time.Millisecond)
	p.ChangeTimeout = cmp.Or(p.ChangeTimeout, 2*time.Second)
	p.PlanTimeout = cmp.Or(p.PlanTimeout, 30*time.Second)
	p.RepairDelay = cmp.Or(p.RepairDelay, 30*time.Second)
	p.BalanceDelay = cmp.Or(p.BalanceDelay, 5*time.Second)
	p.PlanningInterval = cmp.Or(p.PlanningInterval, 200*time.Millisecond)
	p.PinDuration = cmp.Or(p.PinDuration, 10*time.Minute)
	p.LoadWindow = cmp.Or(p.LoadWindow, 30*time.Second)
	p.SlowNodeDelay = cmp.Or(p.SlowNodeDelay, 40*time.Millisecond)
	p.MaxTransfersPerNode = cmp.Or(p.MaxTransfersPerNode, 2)
	p.MaxTransfers = cmp.Or(p.MaxTransfers, 512)
	p.SplitBytes = cmp.Or(p.SplitBytes, 256<<20)
	p.BusyRequestRate = cmp.Or(p.BusyRequestRate, 50_000)
	p.MaxSharedPartitions = cmp.Or(p.MaxSharedPartitions, MaxSharedPartitions)
	return p
}

// MaxSharedPartitions is the default of Policy.MaxSharedPartitions. It also bounds the answer to a RouteQuery.
const MaxSharedPartitions = 2048

// MassFailureFactor multiplies RepairDelay while more than a third of the nodes are silent.
const MassFailureFactor = 10
