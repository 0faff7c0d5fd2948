package kv

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

func newRangeDeletion() *wire.NamespaceOperation {
	return &wire.NamespaceOperation{Deletion: &wire.NamespaceDeletion{Keys: allNamespaceKeys}}
}

func listPuts(count int) (puts []*wire.NamespaceOperation) {
	for index := range count {
		puts = append(puts, &wire.NamespaceOperation{Put: &wire.NamespacePut{Key: fmt.Append(nil, index)}})
	}
	return puts
}

func TestRangesThatPassDeletedKeysLeaveRemainders(t *testing.T) {
	const keyCount, rangeCount = 3000, 100
	o := newNamespaceOwner(t)
	o.write(&wire.NamespaceWrite{Transaction: newNamespaceTransaction(listPuts(keyCount)...)}, failureNone)
	scans := slices.Repeat([]*wire.NamespaceOperation{{Scan: &wire.NamespaceScan{Keys: allNamespaceKeys}}}, rangeCount)
	results := o.write(&wire.NamespaceWrite{Transaction: newNamespaceTransaction(slices.Insert(scans, 0, newRangeDeletion())...)}, failureNone).Transaction.Results
	finishedCount := len(slices.DeleteFunc(slices.Clone(results[1:]), func(result *wire.OperationResult) bool { return result.Remainder != nil }))
	requireEqual(t, "ranges that have passed the deleted keys", finishedCount, 2)
	rest := o.submitCall(api.Operation_OPERATION_NAMESPACE_READ,
		&wire.NamespaceRead{Transaction: newNamespaceTransaction(&wire.NamespaceOperation{Scan: results[rangeCount].Remainder})}).Transaction.Results[0]
	requireEqual(t, "the last range is complete and empty", rest.Remainder == nil && rest.Count == 0, true)
}

func TestDeletionsThatPassDeletedKeysTooOftenAreRejected(t *testing.T) {
	o, puts := newNamespaceOwner(t), listPuts(3000)
	deletions := slices.Repeat([]*wire.NamespaceOperation{newRangeDeletion()}, 100)
	newRequest := func(operations ...*wire.NamespaceOperation) *api.Request {
		return newNamespaceRequest(t, api.Operation_OPERATION_NAMESPACE_WRITE, &wire.NamespaceWrite{Transaction: newNamespaceTransaction(operations...)})
	}
	o.call(newRequest(slices.Concat(puts, deletions)...), statusTooLarge)
	requireEqual(t, "revision after the rejection", o.readHead().Revision, 1)

	o.call(newRequest(puts...), statusOK)
	o.submit(newRequest(newRangeDeletion()))
	o.call(newRequest(deletions...), api.Status_STATUS_OVERLOADED)
	o.call(newRequest(deletions...), statusOK)
	requireEqual(t, "revision", o.readHead().Revision, 3)
}

func TestLargeValuesCountTowardTheWorkOfACall(t *testing.T) {
	const keyCount = 40
	o := newNamespaceOwner(t)
	for index := range keyCount {
		o.write(newPutWrite(fmt.Sprint(index), strings.Repeat("v", 1<<20), 0), failureNone)
	}
	read := func(transaction *wire.NamespaceTransaction) *wire.NamespaceResult {
		return o.submitCall(api.Operation_OPERATION_NAMESPACE_READ, &wire.NamespaceRead{Transaction: transaction})
	}
	comparison := &wire.NamespaceComparison{Keys: allNamespaceKeys, Target: wire.NamespaceComparison_VALUE, Relation: wire.NamespaceComparison_NOT_EQUAL}
	for count, expected := range map[int]wire.NamespaceFailure{1: failureNone, 2: failureInvalid} {
		comparisons := slices.Repeat([]*wire.NamespaceComparison{comparison}, count)
		requireEqual(t, "failure", read(&wire.NamespaceTransaction{Comparisons: comparisons}).Failure, expected)
	}

	var pageLengths []int
	for scan := (&wire.NamespaceScan{Keys: allNamespaceKeys, Limit: math.MaxInt64, OmitsValues: true}); scan != nil; {
		page := read(newNamespaceTransaction(&wire.NamespaceOperation{Scan: scan})).Transaction.Results[0]
		pageLengths, scan = append(pageLengths, len(page.Keys)), page.Remainder
	}
	requireEqual(t, "pages of keys without values", fmt.Sprint(pageLengths), "[16 16 8]")

	var nextRevisions []int64
	for watch := (&wire.NamespaceWatch{Keys: &wire.KeyRange{Key: []byte("other")}, FirstRevision: 2}); watch.FirstRevision <= keyCount+1; {
		watch.FirstRevision = o.submitCall(api.Operation_OPERATION_NAMESPACE_WATCH, watch).NextRevision
		nextRevisions = append(nextRevisions, watch.FirstRevision)
	}
	requireEqual(t, "pages of a watch of another key", fmt.Sprint(nextRevisions), "[17 32 42]")
}

func TestDeletionsOfDisjointRangesPassNoDeletedKeys(t *testing.T) {
	const rangeCount, keysPerRange = 128, 10
	var puts, deletions []*wire.NamespaceOperation
	for index := rangeCount; index > 0; index-- {
		keys := &wire.KeyRange{Key: fmt.Appendf(nil, "%03d/", index), End: fmt.Appendf(nil, "%03d0", index)}
		deletions = append(deletions, &wire.NamespaceOperation{Deletion: &wire.NamespaceDeletion{Keys: keys}})
		for number := range keysPerRange {
			puts = append(puts, &wire.NamespaceOperation{Put: &wire.NamespacePut{Key: fmt.Appendf(nil, "%s%d", keys.Key, number)}})
		}
	}
	for _, branches := range [][][]*wire.NamespaceOperation{{puts, deletions}, {slices.Concat(puts, deletions)}} {
		o := newNamespaceOwner(t)
		for _, operations := range branches {
			o.write(&wire.NamespaceWrite{Transaction: newNamespaceTransaction(operations...)}, failureNone)
		}
		requireEqual(t, "remaining keys", o.scan(0).Transaction.Results[0].Count, 0)
	}
}
