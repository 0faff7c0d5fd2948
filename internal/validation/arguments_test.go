package validation

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
)

func addUnknownField[Message proto.Message](message Message) Message {
	message.ProtoReflect().SetUnknown(append(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	return message
}

func TestValidateRejectsFieldsThatTheOperationIgnores(t *testing.T) {
	key := []byte("key")
	conditions := []*api.Condition{addUnknownField(&api.Condition{Key: key, Absent: true})}
	for _, test := range []struct {
		request *api.Request
		message string
	}{
		{&api.Request{Operation: opGet, Key: key, IfVersion: 1}, "if_version"},
		{&api.Request{Operation: opGet, Key: key, Ticket: 1}, "ticket"},
		{&api.Request{Operation: opPut, Key: key, TtlMs: 1000}, "ttl_ms"},
		{&api.Request{Operation: opPut, Key: key, Transaction: &api.Transaction{}}, "transaction"},
		{&api.Request{Operation: opDelete, Key: key, IsPrefix: true}, "is_prefix"},
		{&api.Request{Operation: opDelete, Key: key, Value: key}, "value"},
		{&api.Request{Operation: opAcquire, Key: key, Token: 1}, "token"},
		{&api.Request{Operation: api.Operation_OPERATION_LOCK_ENQUEUE, Key: key, IfAbsent: true}, "if_absent"},
		{&api.Request{Operation: api.Operation_OPERATION_LEASE_REVOKE, Key: key, IfAbsent: true}, "if_absent"},
		{&api.Request{Operation: opRenew, Key: key, Token: 1, Holder: key}, "holder"},
		{&api.Request{Operation: opRenew, Key: key, Token: 1, Value: key}, "has_value"},
		{&api.Request{Operation: opWatch, Key: key, StartAfter: key}, "start_after"},
		{newTransaction(&api.TransactionOperation{Operation: opGet, Key: key, Token: 1}), "token"},
		{newTransaction(&api.TransactionOperation{Operation: opDelete, Key: key, Value: key}), "value"},
		{addUnknownField(&api.Request{Operation: opPut, Key: key}), "field number 99"},
		{newTransaction(addUnknownField(&api.TransactionOperation{Operation: opPut, Key: key})), "field number 99"},
		{&api.Request{Operation: opTransaction, Transaction: &api.Transaction{Conditions: conditions}}, "field number 99"},
	} {
		status, message := Validate(test.request)
		if status != statusInvalid || !strings.Contains(message, test.message) {
			t.Errorf("Validate(%v): %v %q, expected %v with %q", test.request, status, message, statusInvalid, test.message)
		}
	}
}
