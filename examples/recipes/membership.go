// Package recipes shows how a scheduler uses sessions, transfers and semaphores. docs/guide/recipes.md explains each.
// It is meant to be copied.
package recipes

import (
	"context"
	"slices"

	"github.com/epochkv/epochkv/client"
)

// Join makes the caller a member of the group under prefix, until the session ends.
// If an earlier process with the same name has died, it fails with client.ErrLeaseHeld until that session has expired.
func Join(ctx context.Context, store *client.Client, prefix string, options client.LeaseOptions) (*client.Session, error) {
	return store.OpenSession(ctx, prefix+options.Holder, options)
}

// Group follows the members under one prefix.
type Group struct{ *client.Cache }

// FollowGroup returns the group under prefix. The caller must close it.
func FollowGroup(ctx context.Context, store *client.Client, prefix string) (Group, error) {
	cache, err := store.CachePrefix(ctx, prefix, client.CacheOptions{SkipRenewals: true})
	return Group{cache}, err
}

// ListMembers returns the names of the members in order. It sends no request, and so can be slightly out of date.
func (g Group) ListMembers() (names []string, _ error) {
	records, err := g.GetRecords()
	for _, record := range records {
		if record.IsSession {
			names = append(names, record.Holder)
		}
	}
	slices.Sort(names)
	return names, err
}
