package clientcore

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/epochkv/epochkv/api"
)

// An absent key has no version to compare with a token. Its absence ends the handles that are older than the call.

// observeAbsences ends the handles whose keys the owner's response to call shows as absent.
func (x leaseIndex) observeAbsences(call *Call, response *api.Response) {
	request := call.Request
	if len(x) == 0 || call.isKeyed() || request.Operation == api.Operation_OPERATION_RESOLVE {
		return // These can replay an outcome from before the call.
	}
	endHandles := func(key []byte) {
		x.endMatching(key, func(lease *Lease) bool { return lease.taskID <= call.lastTaskID })
	}
	trueConditions := request.Transaction.GetConditions()
	switch response.Status {
	case api.Status_STATUS_OK, api.Status_STATUS_LEASE_HELD: // All conditions are true.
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

// listCovered returns the handles whose keys a list with options returns unless their leases end.
func (x leaseIndex) listCovered(options ListOptions) (covered []*Lease) {
	if options.Kind == api.ListKind_LIST_KIND_FENCES {
		return nil
	}
	for _, list := range x {
		for lease := list.first; lease != nil; lease = lease.next {
			isHolderListed := len(options.Holder) == 0 || string(options.Holder) == lease.holder
			if isHolderListed && bytes.HasPrefix(lease.key, options.Prefix) && bytes.Compare(lease.key, options.StartAfter) > 0 {
				covered = append(covered, lease)
			}
		}
	}
	return covered
}

// observePage ends the handles that page has skipped.
func (l *Lister) observePage(page []*api.Record, isLast bool) {
	if len(page) == 0 && !isLast {
		return
	}
	var skipped []*Lease
	l.coveredLeases = slices.DeleteFunc(l.coveredLeases, func(lease *Lease) bool {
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
	for _, lease := range skipped {
		lease.endAsLost()
	}
}
