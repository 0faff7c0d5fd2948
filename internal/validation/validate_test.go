package validation

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

const (
	opAcquire      = api.Operation_OPERATION_LEASE_ACQUIRE
	opDelete       = api.Operation_OPERATION_DELETE
	opGet          = api.Operation_OPERATION_GET
	opPut          = api.Operation_OPERATION_PUT
	opRaise        = api.Operation_OPERATION_RAISE_VERSION
	opRenew        = api.Operation_OPERATION_LEASE_RENEW
	opTransaction  = api.Operation_OPERATION_TRANSACTION
	opWait         = api.Operation_OPERATION_LOCK_WAIT
	opWatch        = api.Operation_OPERATION_WATCH
	statusInvalid  = api.Status_STATUS_INVALID
	statusOK       = api.Status_STATUS_OK
	statusTooLarge = api.Status_STATUS_TOO_LARGE
)

func newTransaction(operations ...*api.TransactionOperation) *api.Request {
	return &api.Request{Operation: opTransaction, Transaction: &api.Transaction{Operations: operations}}
}

func repeatInTransaction(operation *api.TransactionOperation, count int) *api.Request {
	return newTransaction(slices.Repeat([]*api.TransactionOperation{operation}, count)...)
}

func TestValidateNamesWhatIsWrong(t *testing.T) {
	key := []byte("key")
	read := &api.TransactionOperation{Operation: opGet, Key: key}
	largeWrite := &api.TransactionOperation{Operation: opPut, Key: key, Value: make([]byte, api.MaxValueBytes)}
	for _, test := range []struct {
		request *api.Request
		status  api.Status
		message string
	}{
		{&api.Request{Operation: opPut, Key: make([]byte, api.MaxKeyBytes), Value: largeWrite.Value}, statusOK, ""},
		{&api.Request{Operation: opWatch, IsPrefix: true}, statusOK, ""},
		{&api.Request{Operation: 99, Key: key}, statusInvalid, "operation 99"},
		{&api.Request{Operation: opWatch}, statusInvalid, "key is empty"},
		{&api.Request{Operation: opGet, Key: make([]byte, 4097)}, statusTooLarge, "4097 bytes, the limit is 4096"},
		{&api.Request{Operation: opPut, Key: key, Value: make([]byte, api.MaxValueBytes+1)}, statusTooLarge, "value has 1048577"},
		{&api.Request{Operation: opPut, Key: key, IfAbsent: true, IfVersion: 3}, statusInvalid, "if_absent excludes"},
		{&api.Request{Operation: opAcquire, Key: key, TtlMs: 5}, statusInvalid, "TTL is 5ms"},
		{&api.Request{Operation: opAcquire, Key: key, IfVersion: 5}, statusInvalid, "does not accept if_version"},
		{&api.Request{Operation: api.Operation_OPERATION_TRANSACTION, Token: 5}, statusInvalid, "only among its conditions"},
		{&api.Request{Operation: opRenew, Key: key}, statusInvalid, "needs a token"},
		{&api.Request{Operation: opWait, Key: key}, statusInvalid, "needs a ticket"},
		{&api.Request{Operation: opRaise, AfterVersion: MaxVersion + 1}, statusInvalid, "after_version"},
		{&api.Request{Operation: opRaise, AfterVersion: 1}, statusInvalid, "upgrade the epochkv command"},
		{&api.Request{Operation: opRaise, LeaseDelayMs: new(uint64(1 << 40))}, statusInvalid, "maximum TTL"},
		{&api.Request{Operation: opTransaction}, statusInvalid, "no conditions"},
		{&api.Request{Operation: opTransaction, Transaction: &api.Transaction{Conditions: []*api.Condition{{Key: key}}}}, statusInvalid, "exactly one"},
		{newTransaction(nil, read), statusInvalid, "key is empty"},
		{newTransaction(&api.TransactionOperation{Operation: opRenew, Key: key}), statusInvalid, "expected GET, PUT, DELETE"},
		{newTransaction(read, &api.TransactionOperation{Operation: opGet, Key: []byte("other")}), statusInvalid, "{tag}"},
		{newTransaction(&api.TransactionOperation{Operation: opDelete, Key: key, Token: 1}, largeWrite), statusInvalid, "released its lease"},
		{repeatInTransaction(read, 129), statusTooLarge, "129 operations"},
		{repeatInTransaction(largeWrite, 4), statusTooLarge, "the limit is 4194304"},
	} {
		if status, message := Validate(test.request); status != test.status || !strings.Contains(message, test.message) {
			t.Errorf("Validate(%v): %v %q, expected %v with %q", test.request.Operation, status, message, test.status, test.message)
		}
	}
}

func TestTransactionIsRoutedByItsTagAndPrefixWatchByPartition(t *testing.T) {
	hash, hasHash := GetRoutingHash(newTransaction(&api.TransactionOperation{Operation: opGet, Key: []byte("a{tag}b")}))
	if expected := routing.HashKey([]byte("tag")); !hasHash || hash != expected {
		t.Errorf("the transaction has hash %x (%t), expected %x", hash, hasHash, expected)
	}
	if _, hasHash = GetRoutingHash(&api.Request{Operation: opWatch, Key: []byte("prefix"), IsPrefix: true}); hasHash {
		t.Error("a prefix watch has a routing hash")
	}
}
