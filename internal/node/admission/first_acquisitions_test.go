package admission

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestOnlyTheGrantsOfNewClientsReserveNoSlot(t *testing.T) {
	const acquire, enqueue, clientCount, rateLimit = api.Operation_OPERATION_LEASE_ACQUIRE, api.Operation_OPERATION_LOCK_ENQUEUE, 100, 100
	granted := &api.Response{Token: 7}
	for name, test := range map[string]struct {
		request       *api.Request
		response      *api.Response
		expectedPause time.Duration
	}{
		"acquisition": {&api.Request{Operation: acquire, Sequence: 15}, granted, 0},
		"free lock":   {&api.Request{Operation: enqueue, Sequence: 1}, granted, 0},
		"waiter":      {&api.Request{Operation: enqueue, Sequence: 1}, &api.Response{Ticket: 7}, time.Second},
		"held lease":  {&api.Request{Operation: acquire, Sequence: 1}, &api.Response{Status: api.Status_STATUS_LEASE_HELD, Token: 7}, time.Second},
		"old client":  {&api.Request{Operation: acquire, Sequence: maxNewClientSequence + 1}, granted, time.Second},
		"read":        {&api.Request{Operation: api.Operation_OPERATION_GET}, granted, time.Second},
	} {
		schedule := packetSchedule[int]{rateLimit: rateLimit, readAt: time.Second}
		var pause time.Duration
		for client := range clientCount {
			pause = schedule.SchedulePause(client+1, test.request, test.response, time.Second)
		}
		if pause != test.expectedPause || schedule.batchCount != clientCount {
			t.Errorf("%s: the pause is %v after %d batches, expected %v after %d", name, pause, schedule.batchCount, test.expectedPause, clientCount)
		}
	}
}

func TestAcquisitionsOfNewClientsWaitForCommitsUpToALimit(t *testing.T) {
	const valueBytes, requestCount, windowCount = 1 << 10, 1000, 64
	for _, test := range []struct {
		delay                      time.Duration
		sequence                   uint64
		sourceCount, expectedCount int
	}{
		{time.Second, 1, requestCount, requestCount},
		{maxAcquisitionCommitDelay, 1, requestCount, windowCount},
		{time.Second, maxNewClientSequence + 1, requestCount, windowCount},
		{time.Second, 1, 1, windowCount},
	} {
		c := NewLedger[int](Limits{MaxPendingCount: 1 << 20, MaxPendingBytes: 1 << 30}).NewController()
		partition, admittedCount := Partition{Budget: &WriteBudget{}, UncommittedBytes: minWindowBytes}, 0
		partition.Budget.adjust(0, test.delay, minWindowBytes)
		for index := range requestCount {
			request := &api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Sequence: test.sequence, Value: make([]byte, valueBytes)}
			if ticket, reason := c.Admit(index%test.sourceCount, request, &partition); reason == ReasonNone {
				c.Charge(ticket, partition.Budget, 0, valueBytes, 1)
				admittedCount++
			}
		}
		if admittedCount != test.expectedCount {
			t.Errorf("%+v: %d acquisitions were admitted", test, admittedCount)
		}
	}
}
