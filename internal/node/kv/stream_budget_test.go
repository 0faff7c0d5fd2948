package kv

import (
	"fmt"
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestAdditionsWithOldCursorsAreLimitedForEachCallerAndForTheNode(t *testing.T) {
	const partitionCount = 64
	f := newTestFeed(t, partitionCount)
	positions := &api.Positions{}
	for id := range uint64(partitionCount) {
		positions.Partitions, positions.Versions = append(positions.Partitions, id), append(positions.Versions, 1000)
	}
	change := &api.StreamChange{AdditionNumber: 1, Positions: []*api.Positions{positions}}
	for id := range uint64(api.MaxAddedWatches) {
		change.Watches = append(change.Watches, &api.StreamWatch{Id: id, Key: fmt.Append(nil, id), IsPrefix: true})
	}
	var callID uint64
	countAdmitted := func(scope uint64) (count int) {
		for connection := range uint64(20) {
			callID++
			if f.ChangeStream(change, CallRef{Scope: scope, Connection: connection, CallID: callID}, f.now, f.SendUpdate) == nil {
				count++
				f.takeUpdates(0)
			}
		}
		return count
	}
	requireEqual(t, "additions of one identity", countAdmitted(1), 2)
	requireEqual(t, "additions of another identity", countAdmitted(2), 2)
	requireEqual(t, "additions of many connections", countAdmitted(0), 4)
	f.now += streamBudgetPeriod
	requireEqual(t, "additions in the next period", countAdmitted(1), 2)
}
