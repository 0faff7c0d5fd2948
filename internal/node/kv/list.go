package kv

import (
	"bytes"
	"math"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// A LIST of leases or fences examines scanLengthFactor records for each that it may return, within these bounds. A client
// divides its page among the partitions, so this also bounds the work of all its concurrent requests.
const (
	scanLengthFactor = 16
	minScanLength    = 256
	maxScanLength    = 4096
)

func getScanLength(limit int) int {
	return min(max(scanLengthFactor*limit, minScanLength), maxScanLength)
}

// answerList reads the committed state.
func (e *Evaluator) answerList(read *query, response *api.Response) (isFinal bool) {
	switch read.listKind {
	case api.ListKind_LIST_KIND_IDEMPOTENCY_KEYS:
		e.listIdempotencyKeys(read, response)
	case api.ListKind_LIST_KIND_NAMESPACES:
		e.listNamespaces(read, response)
	default:
		e.listRecords(read, response)
		if read.includesHolders {
			e.addHolders(read, response)
		} else if read.maxValueBytes != 0 {
			limitPageValues(response, read.maxValueBytes)
		}
	}
	return true
}

// limitPageValues ends the page before the first record with which its values exceed maxValueBytes. The next page starts
// with that record, so a client can merge the other partitions' lower keys without having read it.
func limitPageValues(response *api.Response, maxValueBytes int) {
	for index, record := range response.Records {
		if maxValueBytes -= len(record.Value); maxValueBytes < 0 {
			response.Records, response.HasMore = response.Records[:index], true
			response.NextStartAfter, response.OmittedValueBytes = getPreviousKey(record.Key), uint32(len(record.Value))
			return
		}
	}
}

// getPreviousKey returns the highest possible key below key, which is not empty.
func getPreviousKey(key []byte) []byte {
	lastIndex := len(key) - 1
	if key[lastIndex] == 0 {
		return key[:lastIndex]
	}
	previous := bytes.Repeat([]byte{math.MaxUint8}, api.MaxKeyBytes)
	copy(previous, key)
	previous[lastIndex]--
	return previous
}

func (e *Evaluator) listRecords(read *query, response *api.Response) {
	first := records.Key{Name: read.key}
	if read.listKind == api.ListKind_LIST_KIND_FENCES {
		first = getFenceKey(read.key)
	}
	if bytes.Compare(read.startAfter, read.key) >= 0 {
		// This skips the hidden records of that name, which could otherwise fill every page.
		first.Name, first.Number = read.startAfter, math.MaxUint64
	}
	isFiltered := read.listKind != api.ListKind_LIST_KIND_KEYS
	scanLength := read.limit
	if isFiltered {
		scanLength = getScanLength(read.limit)
	}
	table, results, pageBytes, nowMs := e.store.table, &e.results.records, 0, e.readWallTime()
	var record tailRecord
	var lastName []byte
	slots := table.Ascend(first)
	if read.holder != "" {
		slots = table.AscendHolder(first, []byte(read.holder))
	} else if read.listKind == api.ListKind_LIST_KIND_LEASES || read.listKind == api.ListKind_LIST_KIND_SESSIONS {
		slots = table.AscendLeases(first)
	}
	for record.slot = range slots {
		record.MustDecode(table.Get(record.slot))
		if record.Key.Space != first.Space || !bytes.HasPrefix(record.Key.Name, read.key) {
			break
		}
		if response.HasMore = results.usedCount >= read.limit || pageBytes >= maxPageBytes || scanLength <= 0; response.HasMore {
			// The next page starts after a name, so this one needs the fence behind the remaining links of that name.
			if bytes.Equal(record.Key.Name, lastName) && record.Key.Number <= fenceNumber {
				if _, encoded := table.Find(getFenceKey(lastName)); encoded != nil {
					record.MustDecode(encoded)
					e.addListResult(read, &record, nowMs)
				}
			}
			break
		}
		pageBytes += e.addListResult(read, &record, nowMs)
		lastName = record.Key.Name
		scanLength--
	}
	response.Records = results.getAll()
	if isFiltered && response.HasMore {
		response.NextStartAfter = lastName
	}
}

// addHolders merges the holders of shared keys into the page of leases in response. They are in another space, so they
// need a second scan, and the page ends with whichever scan ends first.
func (e *Evaluator) addHolders(read *query, response *api.Response) {
	first := getWaiterKey(read.key, 0)
	if bytes.Compare(read.startAfter, read.key) >= 0 {
		if first = getWaiterKey(read.startAfter, math.MaxUint64); read.startToken != 0 {
			first = getHolderKey(read.startAfter, read.startToken)
		}
	}
	table, results, pageBytes, nowMs := e.store.table, &e.results.records, 0, e.readWallTime()
	scanLength, maxCount := getScanLength(read.limit), results.usedCount+read.limit
	slots := table.Ascend(first)
	if read.holder != "" {
		slots = table.AscendHolder(first, []byte(read.holder))
	}
	var record tailRecord
	for record.slot = range slots {
		record.MustDecode(table.Get(record.slot))
		name := record.Key.Name
		if record.Key.Space != first.Space || !bytes.HasPrefix(name, read.key) || response.HasMore && bytes.Compare(name, response.NextStartAfter) > 0 {
			break
		}
		if results.usedCount >= maxCount || pageBytes >= maxPageBytes || scanLength <= 0 {
			// The waiters of a key precede its holders.
			response.HasMore, response.NextStartAfter, response.NextStartToken = true, name, max(record.Key.Number, holderNumberBase+1)-holderNumberBase
			break
		}
		if record.isHolder() && !record.isRevoked() {
			pageBytes += e.addListResult(read, &record, nowMs)
		}
		scanLength--
	}
	page := results.getAll()
	slices.SortStableFunc(page, func(a, b *api.Record) int { return bytes.Compare(a.Key, b.Key) })
	for response.HasMore && len(page) > 0 && bytes.Compare(page[len(page)-1].Key, response.NextStartAfter) > 0 {
		page = page[:len(page)-1]
	}
	response.Records = page
}

// addListResult adds record to the results if read selects it, and returns the number of bytes added.
func (e *Evaluator) addListResult(read *query, record *tailRecord, nowMs int64) int {
	var times *api.LeaseTimes
	switch read.listKind {
	case api.ListKind_LIST_KIND_FENCES:
		if record.Key.Number != fenceNumber {
			return 0
		}
		result := e.results.records.take()
		result.Key, result.Fence = record.Key.Name, &api.Fence{}
		result.Fence.Token, result.Fence.LeaseKey = decodeFence(record.Value)
		return getRecordBytes(&record.Record)
	case api.ListKind_LIST_KIND_ATTACHED:
		if string(record.SessionKey) != read.sessionKey || read.sessionToken != 0 && read.sessionToken != record.SessionToken {
			return 0
		}
	case api.ListKind_LIST_KIND_LEASES, api.ListKind_LIST_KIND_SESSIONS:
		if !record.isLease() || len(read.holder) > 0 && read.holder != string(record.Holder) ||
			read.listKind == api.ListKind_LIST_KIND_SESSIONS && record.Marks&records.MarkSession == 0 {
			return 0
		}
		times = e.getLeaseTimes(record, nowMs)
	}
	if read.omitsValues {
		record.Value = nil
	}
	result := e.results.records.take()
	e.store.table.VerifyValue(&record.Record)
	setResult(result, &record.Record)
	result.LeaseTimes = times
	return getRecordBytes(&record.Record)
}
