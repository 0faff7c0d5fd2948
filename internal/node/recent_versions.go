package node

import (
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
)

// An accept has the commit versions of the last tick, which spare a new client its probes. Any committed version is a safe
// seen version, but an old one leaves a write less time to retry. See journal/cold-start.md.
const (
	// maxRecentVersionCount is more than fit in an accept.
	maxRecentVersionCount = 160
	// resumptionDelay is the time after a pause in which the node can learn that its partitions have other owners.
	resumptionDelay = 2 * reachabilityTimeout
)

type recentVersion struct {
	partition routing.Partition
	epoch     ids.Epoch
	version   ids.Version
}

// recentVersions lists the partitions that the node served with a quorum at publishedAt. The host's readers use it too.
type recentVersions struct {
	mutex                  sync.Mutex
	versions               []recentVersion
	publishedAt, resumedAt time.Duration
}

func (r *recentVersions) publish(partitions []*partition, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now-r.publishedAt > maxTickAge {
		r.resumedAt = now
	}
	r.versions, r.publishedAt = r.versions[:0], now
	if now-r.resumedAt < resumptionDelay {
		return
	}
	for _, p := range partitions {
		if p.serving != nil && len(r.versions) < maxRecentVersionCount && p.copy.HasQuorum() {
			r.versions = append(r.versions, recentVersion{p.id, p.serving.epoch, p.store.CommitVersion()})
		}
	}
}

// AddRecentVersions implements host.VersionAnnouncer.
func (n *Node) AddRecentVersions(greeting *api.Greeting, maxBytes int, now time.Duration) {
	const tagBytes = 1
	r := &n.recentVersions
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now-r.publishedAt > maxTickAge {
		return
	}
	encodedBytes := greeting.SizeVT()
	for _, recent := range r.versions {
		added := &api.RecentVersion{Partition: uint64(recent.partition), Epoch: uint64(recent.epoch), CommitVersion: uint64(recent.version)}
		if encodedBytes += tagBytes + protowire.SizeBytes(added.SizeVT()); encodedBytes > maxBytes {
			return
		}
		greeting.RecentVersions = append(greeting.RecentVersions, added)
	}
}
