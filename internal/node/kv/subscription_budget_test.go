package kv

import (
	"fmt"
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestSubscriptionsWithOldCursorsAreLimitedForEachCallerAndForTheNode(t *testing.T) {
	const partitionCount = 64
	f := newTestFeed(t, partitionCount)
	positions := &api.Positions{}
	for id := range uint64(partitionCount) {
		positions.Partitions, positions.Versions = append(positions.Partitions, id), append(positions.Versions, 1000)
	}
	request := &api.Request{Subscription: &api.Subscription{Positions: []*api.Positions{positions}}}
	for index := range api.MaxSubscribedPrefixes {
		request.Subscription.Prefixes = append(request.Subscription.Prefixes, &api.SubscribedPrefix{Prefix: fmt.Append(nil, index)})
	}
	countAdmitted := func(scope uint64) (count int) {
		for connection := range uint64(20) {
			if f.Subscribe(request, CallRef{Scope: scope, Connection: connection}, f.now) == nil {
				count++
			}
		}
		return count
	}
	requireEqual(t, "subscriptions of one identity", countAdmitted(1), 2)
	requireEqual(t, "subscriptions of another identity", countAdmitted(2), 2)
	requireEqual(t, "subscriptions of many connections", countAdmitted(0), 4)
	f.now += subscriptionBudgetPeriod
	requireEqual(t, "subscriptions in the next period", countAdmitted(1), 2)
}
