package requestqueue

import (
	"bytes"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
)

const (
	renewal    = api.RequestClass_REQUEST_CLASS_RENEWAL
	call       = api.RequestClass_REQUEST_CLASS_CALL
	background = api.RequestClass_REQUEST_CLASS_BACKGROUND
)

// push adds count requests with the value label, and returns how many the queue has taken.
func push(q *Queue[byte], label byte, count int, connection host.Connection, summary api.RequestSummary) (queuedCount int) {
	for range count {
		if q.Push(&Request[byte]{Value: label, Payload: []byte{label}, Connection: connection, RequestSummary: summary}) {
			queuedCount++
		}
	}
	return queuedCount
}

func pop(t *testing.T, q *Queue[byte], count int) (labels []byte) {
	for range count {
		request, _ := q.Pop(0)
		if labels = append(labels, request.Value); !bytes.Equal(request.Payload, []byte{request.Value}) {
			t.Fatalf("request %q has the payload %q", request.Value, request.Payload)
		}
	}
	return labels
}

func expectShares(t *testing.T, labels []byte, expected map[byte]float64) {
	t.Helper()
	for label, expectedShare := range expected {
		share := float64(bytes.Count(labels, []byte{label})) / float64(len(labels))
		if share < 0.8*expectedShare || share > 1.1*expectedShare {
			t.Errorf("%q has a share of %.4f, expected %v", label, share, expectedShare)
		}
	}
}

func TestClassesShareByWeight(t *testing.T) {
	var q Queue[byte]
	for class, label := range []byte("rcb") {
		push(&q, label, 50_000, 1, api.RequestSummary{Class: api.RequestClass(class)})
	}
	expectShares(t, pop(t, &q, 40_000), map[byte]float64{'r': 0.885, 'c': 0.11, 'b': 0.0035})
}

func TestIdleClassSavesNoTime(t *testing.T) {
	var q Queue[byte]
	push(&q, 'r', 20_000, 1, api.RequestSummary{Class: renewal})
	pop(t, &q, 10_000)
	push(&q, 'c', 10_000, 1, api.RequestSummary{Class: call})
	expectShares(t, pop(t, &q, 2000), map[byte]float64{'c': 0.11})
}

func TestTenantsAndThenConnectionsShareEqually(t *testing.T) {
	var q Queue[byte]
	for connection, label := range []byte("abcd") {
		push(&q, label, 10_000, host.Connection(connection), api.RequestSummary{Class: call, Scope: 1})
	}
	push(&q, 'o', 10_000, 0, api.RequestSummary{Class: call, Scope: 2})
	expectShares(t, pop(t, &q, 8000), map[byte]float64{'o': 0.5, 'a': 0.125, 'd': 0.125})
}

func TestRequestsOfAConnectionLeaveTogether(t *testing.T) {
	var q Queue[byte]
	for range 3 {
		push(&q, 'a', 1, 1, api.RequestSummary{Class: call})
		push(&q, 'b', 1, 2, api.RequestSummary{Class: call})
	}
	if labels := string(pop(t, &q, 6)); labels != "aaabbb" || q.Len() != 0 {
		t.Errorf("the order is %s, and %d requests remain, expected aaabbb and 0", labels, q.Len())
	}
}

func TestRenewalThatHasWaitedInItsClientGoesFirst(t *testing.T) {
	var q Queue[byte]
	push(&q, 'a', 1, 1, api.RequestSummary{Class: renewal})
	push(&q, 'b', 1, 2, api.RequestSummary{Class: renewal, QueuedMs: 5000})
	if labels := string(pop(t, &q, 2)); labels != "ba" {
		t.Errorf("the order is %s, expected ba", labels)
	}
}

func TestRenewalThatHasWaitedInItsClientAdvancesTheTurnOfItsConnection(t *testing.T) {
	var q Queue[byte]
	for index, label := range []byte("abcde") {
		push(&q, label, 1, host.Connection(index), api.RequestSummary{Class: renewal, QueuedMs: uint32(4000 - 1000*index)})
	}
	push(&q, 'E', 1, 4, api.RequestSummary{Class: renewal, QueuedMs: 3500})
	push(&q, 'B', 1, 1, api.RequestSummary{Class: renewal, QueuedMs: 1})
	push(&q, 'D', 1, 3, api.RequestSummary{Class: renewal, QueuedMs: 9000})
	labels := pop(t, &q, 1)
	push(&q, 'X', 1, 3, api.RequestSummary{Class: renewal, QueuedMs: 10_000}) // Its connection has the turn.
	if labels = append(labels, pop(t, &q, 8)...); string(labels) != "dDXaeEbBc" {
		t.Errorf("the order is %s, expected dDXaeEbBc", labels)
	}
}

func TestOnlyExpiredRequestCostsNothing(t *testing.T) {
	for timeoutMs, isExpired := range map[uint32]bool{0: false, 999: true, 1000: false} {
		var q Queue[byte]
		push(&q, 'a', 1, 1, api.RequestSummary{Class: background, TimeoutMs: timeoutMs})
		if _, cost := q.Pop(time.Second); (cost == 0) != isExpired {
			t.Errorf("after 1 s, a request with a timeout of %d ms costs %d", timeoutMs, cost)
		}
	}
}

func TestFullClassKeepsOutNeitherAnotherTenantNorAnotherClass(t *testing.T) {
	var q Queue[byte]
	const limit = maxClassBytes / entryBytes
	floodCount := push(&q, 'f', limit+1, 1, api.RequestSummary{Class: call, Scope: 1})
	otherCount := push(&q, 'o', 100, 2, api.RequestSummary{Class: call, Scope: 2})
	renewalCount := push(&q, 'r', 100, 1, api.RequestSummary{Class: renewal, Scope: 1})
	if floodCount > limit || otherCount != 100 || renewalCount != 100 {
		t.Errorf("the queue took %d, %d and %d requests, expected at most %d, 100 and 100", floodCount, otherCount, renewalCount, limit)
	}
}

func TestSteadyFlowAllocatesNothing(t *testing.T) {
	var q Queue[byte]
	request := Request[byte]{Payload: make([]byte, 100)}
	allocationCount := testing.AllocsPerRun(100, func() {
		for index := range 200 {
			request.Connection++
			request.Class, request.Scope = api.RequestClass(index%3), uint64(index%5)
			q.Push(&request)
		}
		for q.Len() > 0 {
			q.Pop(0)
		}
	})
	if allocationCount != 0 {
		t.Errorf("200 requests caused %v allocations, expected none", allocationCount)
	}
}

func TestQueriesAndRenewalsDoNotWaitForEachOthersBacklog(t *testing.T) {
	var q Queue[byte]
	for connection := range host.Connection(10_000) {
		push(&q, 'q', 1, connection, api.RequestSummary{Class: renewal, IsQuery: true})
		push(&q, 'r', 1, connection, api.RequestSummary{Class: renewal, QueuedMs: 5000})
	}
	expectShares(t, pop(t, &q, 5000), map[byte]float64{'r': 0.89, 'q': 0.11})
}

func TestQueriesHaveTheWeightOfRenewalsAgainstCalls(t *testing.T) {
	var q Queue[byte]
	push(&q, 'q', 10_000, 1, api.RequestSummary{Class: renewal, IsQuery: true})
	push(&q, 'c', 10_000, 1, api.RequestSummary{Class: call})
	expectShares(t, pop(t, &q, 5000), map[byte]float64{'q': 0.89, 'c': 0.11})
}

func TestEachRoundTakesBackgroundRequestsAfterTheOthers(t *testing.T) {
	var q Queue[byte]
	push(&q, 'b', 1000, 1, api.RequestSummary{Class: background})
	for _, callCount := range []int{0, 1, 100, 1} {
		push(&q, 'c', callCount, 2, api.RequestSummary{Class: call})
		var labels []byte
		for q.StartRound(16); q.CanContinueRound(); {
			labels = append(labels, pop(t, &q, 1)...)
		}
		if count := bytes.Count(labels, []byte{'b'}); count < 16-turnCost || count > 16 || len(labels) != callCount+count {
			t.Errorf("the round is %s, expected %d calls and about 16 background requests", labels, callCount)
		}
	}
}
