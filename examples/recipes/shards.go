package recipes

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/client"
)

// ShardOwner holds one member's share of a fixed set of shards.
type ShardOwner struct {
	Store *client.Client
	// Options has the member's name and its session.
	Options client.LeaseOptions
	// Keys has the lease key of each shard.
	Keys []string
	// Start begins to serve a shard until the lease's context ends. Stop returns once the shard is no longer served.
	Start, Stop func(*client.Lease)

	leases map[string]*client.Lease
}

// chooseMember uses rendezvous hashing, so that a change of members moves only the shards that must move.
func chooseMember(key string, members []string) string {
	return slices.MaxFunc(members, func(a, b string) int {
		return cmp.Compare(xxh3.HashString(a+"\x00"+key), xxh3.HashString(b+"\x00"+key))
	})
}

// Balance takes the shards that belong to this member, and transfers the others. Call it about once a second with the
// present members. Members that disagree about that list only delay a shard: its lease has one holder.
func (o *ShardOwner) Balance(ctx context.Context, members []string) error {
	if o.leases == nil {
		o.leases = map[string]*client.Lease{}
	}
	var failures []error
	for _, key := range o.Keys {
		member, lease := o.Options.Holder, o.leases[key]
		if len(members) > 0 {
			member = chooseMember(key, members)
		}
		switch {
		case lease != nil && (lease.Err() != nil || member != o.Options.Holder):
			o.Stop(lease)
			delete(o.leases, key)
			if lease.Err() == nil {
				failures = append(failures, lease.Transfer(ctx, member))
			}
			if lease.Err() == nil { // The transfer has rejected the member's name.
				failures = append(failures, lease.Release(ctx))
			}
		case lease == nil && member == o.Options.Holder:
			failures = append(failures, o.takeShard(ctx, key))
		}
	}
	return errors.Join(failures...)
}

func (o *ShardOwner) takeShard(ctx context.Context, key string) error {
	lease, err := o.Store.TryClaim(ctx, key, o.Options)
	if errors.Is(err, client.ErrNotFound) {
		lease, err = o.Store.TryLock(ctx, key, o.Options)
	}
	if errors.Is(err, client.ErrLeaseHeld) {
		return nil // Its holder has yet to transfer it.
	} else if err != nil {
		return err
	}
	o.leases[key] = lease
	o.Start(lease)
	return nil
}
