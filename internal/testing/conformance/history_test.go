package conformance

import (
	"strings"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/history"
)

// recordedPrefix starts the keys whose calls are checked for linearizability. They are never leases, and only the
// adapter writes them.
const recordedPrefix = "data/"

var (
	operationsByName = map[string]api.Operation{
		"get": api.Operation_OPERATION_GET, "put": api.Operation_OPERATION_PUT, "delete": api.Operation_OPERATION_DELETE,
		"transaction": api.Operation_OPERATION_TRANSACTION, "list": api.Operation_OPERATION_LIST,
	}
	statusesByError = map[string]api.Status{
		"": api.Status_STATUS_OK, errorUnknown: api.Status_STATUS_IN_DOUBT, errorNotFound: api.Status_STATUS_NOT_FOUND,
		errorConditionFailed: api.Status_STATUS_CONDITION_FAILED, errorLeaseHeld: api.Status_STATUS_LEASE_HELD,
		errorLeaseLost: api.Status_STATUS_LEASE_LOST, errorFailed: api.Status_STATUS_NEVER_APPLIED,
	}
)

func (c command) convertToRequest() *api.Request {
	request := &api.Request{
		Operation: operationsByName[c.Op], Key: []byte(c.Key), Value: []byte(c.Value),
		IfVersion: c.IfVersion, IfAbsent: c.IfAbsent, Token: c.Token, Transaction: &api.Transaction{},
	}
	for _, condition := range c.Conditions {
		request.Transaction.Conditions = append(request.Transaction.Conditions,
			&api.Condition{Key: []byte(condition.Key), Version: condition.IfVersion, Absent: condition.IfAbsent, Token: condition.Token})
	}
	for _, operation := range c.Operations {
		request.Transaction.Operations = append(request.Transaction.Operations,
			&api.TransactionOperation{Operation: operationsByName[operation.Op], Key: []byte(operation.Key), Value: []byte(operation.Value)})
	}
	return request
}

func (r record) convertToAPI() *api.Record {
	return &api.Record{Key: []byte(r.Key), Value: []byte(r.Value), Version: r.Version, Token: r.Token}
}

func (r reply) convertToResponse() *api.Response {
	response := &api.Response{Status: statusesByError[r.Error], FailedCondition: r.FailedCondition}
	if r.Error == "" {
		response.Version, response.Token, response.Value = max(r.Version, r.Record.Version), r.Record.Token, []byte(r.Record.Value)
		for _, item := range r.Records {
			response.Records = append(response.Records, item.convertToAPI())
		}
	}
	return response
}

// recordCall adds a call that has just returned to the history, if its keys have recordedPrefix.
func (r *run) recordCall(clientID uint32, request command, answer reply, calledAt time.Duration) {
	returnedAt := r.readClock()
	_, isDefined := statusesByError[answer.Error]
	r.require(isDefined && int(answer.FailedCondition) < max(1, len(request.Conditions)),
		"%s: reply %s has an undefined error or failed_condition", formatMessage(request), formatMessage(answer))
	operation, isRecorded := history.NewOperation(request.convertToRequest(), answer.convertToResponse())
	if isRecorded && strings.HasPrefix(operation.Key, recordedPrefix) {
		operation.Client, operation.Call, operation.Return = clientID, calledAt, returnedAt
		r.addOperation(operation)
	}
}

// recordWatch adds the events of a watch of recordedPrefix, which had started by establishedAt.
func (r *run) recordWatch(clientID uint32, handle string, establishedAt time.Duration) {
	detail := &history.Detail{IsPrefix: true, IsEstablished: true}
	for _, event := range r.adapter.listEvents(handle, "change") {
		eventType := api.EventType(api.EventType_value["EVENT_TYPE_"+strings.ToUpper(event.Type)])
		detail.Items = append(detail.Items, history.NewEventItem(&api.Event{Type: eventType, Record: event.Record.convertToAPI()}))
	}
	r.addOperation(history.Operation{
		Kind: history.KindWatch, Key: recordedPrefix, Client: clientID, Call: establishedAt, Return: r.readClock(), Detail: detail,
	})
}

func (r *run) addOperation(operation history.Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
}

// checkHistory follows the end of all calls.
func (r *run) checkHistory() {
	report := history.Check(r.operations, history.Options{})
	for _, violation := range report.Violations[:min(1, len(report.Violations))] {
		r.t.Log(violation.FormatHistory())
	}
	r.requireNoError(report.Err())
	var holds []history.Hold
	for _, l := range r.leases {
		holds = append(holds, l.Hold)
	}
	r.requireNoError(history.CheckHolders(holds))
	r.t.Logf("checked %d operations and %d holds; the longest call took %v", report.OperationCount, len(holds), report.LongestWait)
}
