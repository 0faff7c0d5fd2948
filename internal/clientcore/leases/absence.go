package leases

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
)

// An absent key has no version to compare with a token. Its absence ends the handles that are older than the call.

// observeAbsences ends the handles whose keys the owner's response to call shows as absent.
func (x leaseIndex) observeAbsences(call *calls.Call, response *api.Response) {
	request := call.Request
	if call.IsKeyed() || request.Operation == api.Operation_OPERATION_RESOLVE {
		return // These can replay an outcome from before the call.
	}
	endHandles := func(key []byte) {
		endAllAsLost(x.findMatching(key, func(lease *Lease) bool { return lease.taskID <= call.GetLastTaskID() }))
	}
	trueConditions := request.Transaction.GetConditions()
	switch response.Status {
	case api.Status_STATUS_OK: // All conditions are true, as in the next case.
	case api.Status_STATUS_LEASE_HELD:
		if response.Version == 0 { // The key is reserved after a revocation.
			endHandles(findHeldKey(request, response))
		}
	case api.Status_STATUS_NOT_FOUND:
		if request.Operation == api.Operation_OPERATION_DELETE || request.Operation == api.Operation_OPERATION_LEASE_REVOKE {
			endHandles(request.Key)
		}
		return
	case api.Status_STATUS_CONDITION_FAILED:
		key := request.Key
		if failed := findFailedCondition(request, response); failed != nil {
			key, trueConditions = failed.Key, trueConditions[:response.FailedCondition]
		}
		if response.Version == 0 {
			endHandles(key)
		}
	default:
		return
	}
	for _, condition := range trueConditions {
		if condition.Absent {
			endHandles(condition.Key)
		}
	}
}

// ObserveList precedes a list of the keys after startAfter with prefix, or of holder's leases among them if holder is
// not empty. The result must get each page, in order, and ends the handles whose keys the list has skipped.
func (m *Manager) ObserveList(prefix, startAfter, holder []byte) (observePage func(page []*api.Record, isLast bool)) {
	var covered listedLeases
	for _, list := range m.leases {
		for lease := list.first; lease != nil; lease = lease.next {
			isHolderListed := len(holder) == 0 || string(holder) == lease.holder
			if isHolderListed && bytes.HasPrefix(lease.key, prefix) && bytes.Compare(lease.key, startAfter) > 0 {
				covered = append(covered, lease)
			}
		}
	}
	return covered.observePage
}

// listedLeases holds the handles from before a list whose keys no page has reached yet.
type listedLeases []*Lease

// observePage ends the handles that page has skipped.
func (l *listedLeases) observePage(page []*api.Record, isLast bool) {
	if len(page) == 0 && !isLast {
		return
	}
	var skipped []*Lease
	*l = slices.DeleteFunc(*l, func(lease *Lease) bool {
		if !isLast && bytes.Compare(lease.key, page[len(page)-1].Key) > 0 {
			return false
		}
		compareKey := func(record *api.Record, key []byte) int { return bytes.Compare(record.Key, key) }
		if _, isListed := slices.BinarySearchFunc(page, lease.key, compareKey); !isListed {
			skipped = append(skipped, lease)
		}
		return true
	})
	slices.SortFunc(skipped, func(a, b *Lease) int { return cmp.Compare(a.taskID, b.taskID) }) // The index has no order.
	endAllAsLost(skipped)
}
