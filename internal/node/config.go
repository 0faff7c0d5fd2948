package node

import (
	"cmp"
	"io"
	"log/slog"
	"runtime"
	"time"

	"github.com/epochkv/epochkv/internal/node/admission"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/storage/restartmarker"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// Config describes one start of a node.
type Config struct {
	Name, Zone, Rack, Machine string
	// ReadCPUTime, if not nil, returns the CPU time of the process, divided by the number of its cores.
	ReadCPUTime func() time.Duration
	// CountDroppedDatagrams, if not nil, returns the number of datagrams that the kernel has dropped at full receive buffers.
	CountDroppedDatagrams func() (uint64, error)
	// Address and HTTPAddress are the addresses at which others reach the node.
	Address, HTTPAddress string
	// Controllers holds the address of at least one controller member.
	Controllers []string
	FS          vfs.FS
	Marker      restartmarker.Marker
	// Nonce is random for each start.
	Nonce  uint64
	Logger *slog.Logger
	// ReadWallClock dates leases for operators, and is the base of the version floor of a restore or an accepted loss.
	// If it is nil, the host's clock stands for it.
	ReadWallClock func() time.Time
	// GetScopeName returns the certificate name that has a scope, or "". It is nil without TLS.
	GetScopeName func(scope uint64) string
	// ClusterKeys, if set, gets the keys that the controller distributes.
	ClusterKeys *ticket.Keyring
	// KeySource supplies the secrets of the keys that the node creates without the controller. ClusterKeys needs it.
	KeySource io.Reader
	// ListAuthorities returns a hash of each root certificate that the process trusts. It is nil without TLS.
	ListAuthorities func() [][]byte
	// RelayAdmin, if set, serves the administrators who can reach only this node.
	RelayAdmin AdminRelay
	// MemoryQuotaBytes and DiskQuotaBytes are the usage above which growth is rejected. 0 means no quota.
	MemoryQuotaBytes, DiskQuotaBytes int64
	ClientLimits                     admission.ClientLimits
	// HandoverTimeout bounds the wait for new owners in a graceful exit.
	HandoverTimeout time.Duration
	// UsesReadLeases lets an owner answer reads for a short time after a replica's confirmation, which saves each read
	// a round trip. It is off by default: if the owner's monotonic clock stops while it is paused, as in a frozen VM,
	// it answers with stale data afterwards. It also delays the failover of a killed owner by up to readLeaseDuration.
	// Enable it only if read latency matters more, and clocks cannot stop. See journal/read-protocol.md.
	UsesReadLeases bool
	Tuning         Tuning
}

// Tuning holds sizes that affect cost but not results. A zero field takes its default.
type Tuning struct {
	// SegmentBytes is the largest size of a log segment.
	SegmentBytes int64
	// MinLogBytes is the size that the log on disk may reach, however small the data, before snapshots shorten it.
	MinLogBytes int64
	// MaxExtendedLogBytes bounds a log that grows beyond the data's size to make snapshots rarer. It is MinLogBytes
	// if only that is set.
	MaxExtendedLogBytes int64
	// LogMemoryBytes bounds the entries kept in memory for lagging followers.
	LogMemoryBytes int
	// MinArchiveBytes is the size of the older entries that a follower gets from the disk, however small the partition.
	MinArchiveBytes int
	// HistoryBytes is the watch history that the node's copies share, whatever its age.
	HistoryBytes int
	// RecentHistoryBytes is the size to which they may grow with the events of the last kv.HistoryRetention.
	RecentHistoryBytes int
	// AppendBytes is the size at which a message takes no further entry of one partition.
	AppendBytes int
	// ChunkBytes is the size of a snapshot chunk.
	ChunkBytes int
	// LearnerBytesPerSecond limits the snapshots that the node sends to learners. Any catch-up at that rate counts as a
	// quarter of a core of background work.
	LearnerBytesPerSecond int
	// MaxPendingCount bounds the requests that wait for a commit, a confirmation or an epoch change.
	MaxPendingCount int
	// MaxPendingBytes bounds, each by itself, those requests, the unwritten log, and a partition's uncommitted entries.
	MaxPendingBytes int
	// HashInterval is the period at which copies compare their state hashes.
	HashInterval time.Duration
	// ActivationTimeout is that of replication.Config.
	ActivationTimeout time.Duration
	// ShardCount is the number of groups of partitions that can run in parallel, up to MaxShardCount. The default is 1.
	ShardCount int
	// RecoveryWorkerCount is the number of copies that New loads at once.
	RecoveryWorkerCount int
}

func (t Tuning) withDefaults() Tuning {
	return Tuning{
		SegmentBytes:          cmp.Or(t.SegmentBytes, 32<<20),
		MinLogBytes:           cmp.Or(t.MinLogBytes, 256<<20),
		MaxExtendedLogBytes:   cmp.Or(t.MaxExtendedLogBytes, t.MinLogBytes, 1<<30),
		LogMemoryBytes:        cmp.Or(t.LogMemoryBytes, 128<<20),
		MinArchiveBytes:       cmp.Or(t.MinArchiveBytes, 1<<20),
		RecentHistoryBytes:    cmp.Or(t.RecentHistoryBytes, kv.DefaultRecentHistoryBytes),
		HistoryBytes:          cmp.Or(t.HistoryBytes, 32<<20),
		AppendBytes:           cmp.Or(t.AppendBytes, 512<<10),
		ChunkBytes:            cmp.Or(t.ChunkBytes, 128<<10),
		LearnerBytesPerSecond: cmp.Or(t.LearnerBytesPerSecond, 64<<20),
		MaxPendingCount:       cmp.Or(t.MaxPendingCount, 256<<10),
		MaxPendingBytes:       cmp.Or(t.MaxPendingBytes, 128<<20),
		HashInterval:          cmp.Or(t.HashInterval, 5*time.Second),
		ActivationTimeout:     cmp.Or(t.ActivationTimeout, 250*time.Millisecond),
		ShardCount:            min(max(t.ShardCount, 1), MaxShardCount),
		RecoveryWorkerCount:   cmp.Or(t.RecoveryWorkerCount, runtime.GOMAXPROCS(0)),
	}
}
