package api

import "testing"

func TestEncodedRequestHasTheClassOfTheDecodedOne(t *testing.T) {
	const renewal, call, background = RequestClass_REQUEST_CLASS_RENEWAL, RequestClass_REQUEST_CLASS_CALL,
		RequestClass_REQUEST_CLASS_BACKGROUND
	for _, test := range []struct {
		request  *Request
		expected RequestClass
	}{
		{&Request{Operation: Operation_OPERATION_LEASE_RENEW, Value: make([]byte, MaxRenewalValueBytes)}, renewal},
		{&Request{Operation: Operation_OPERATION_LEASE_RENEW, Value: make([]byte, MaxRenewalValueBytes+1)}, call},
		{&Request{Operation: Operation_OPERATION_LEASE_RELEASE}, renewal},
		{&Request{Operation: Operation_OPERATION_PROBE}, renewal},
		{&Request{Operation: Operation_OPERATION_PROBE, RequestedClass: call}, call},
		{&Request{Operation: Operation_OPERATION_GET}, call},
		{&Request{Operation: Operation_OPERATION_GET, RequestedClass: -1}, call},
		{&Request{Operation: Operation_OPERATION_LIST, RequestedClass: background}, background},
		{&Request{Operation: Operation_OPERATION_LIST, RequestedClass: 77}, background},
	} {
		request := test.request
		request.CallId, request.ClusterId, request.Key, request.Scope, request.TimeoutMs = 300, 5, []byte("key"), 7, 900
		payload, err := request.MarshalVT()
		if err != nil {
			t.Fatal(err)
		}
		expected := RequestSummary{Scope: 7, TimeoutMs: 900, Class: test.expected, IsQuery: request.Operation == Operation_OPERATION_PROBE}
		if summary := SummarizeRequest(payload); summary != expected || request.GetClass() != test.expected {
			t.Errorf("%v: summary %+v and class %v, expected %+v", request.Operation, summary, request.GetClass(), expected)
		}
		for length := range payload {
			SummarizeRequest(payload[:length]) // It must not panic.
		}
	}
}
