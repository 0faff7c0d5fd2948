package node

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestEveryWayToFreeSpaceIsAdmittedOnAFullDisk(t *testing.T) {
	newTransaction := func(operation api.Operation) *api.Request {
		operations := []*api.TransactionOperation{{Operation: api.Operation_OPERATION_DELETE}, {Operation: operation}}
		return &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, Transaction: &api.Transaction{Operations: operations}}
	}
	newNamespaceWrite := func(write *wire.NamespaceWrite) *api.Request {
		value, _ := write.MarshalVT() // It cannot fail.
		return &api.Request{Operation: api.Operation_OPERATION_NAMESPACE_WRITE, Value: value}
	}
	newNested := func(operation *wire.NamespaceOperation) *api.Request {
		inner := &wire.NamespaceOperation{Transaction: &wire.NamespaceTransaction{Failure: []*wire.NamespaceOperation{operation}}}
		return newNamespaceWrite(&wire.NamespaceWrite{Transaction: &wire.NamespaceTransaction{Success: []*wire.NamespaceOperation{inner}}})
	}
	for request, expected := range map[*api.Request]bool{
		newTransaction(api.Operation_OPERATION_GET):                              true,
		newTransaction(api.Operation_OPERATION_PUT):                              false,
		newTransaction(api.Operation_OPERATION_LEASE_ACQUIRE):                    false,
		newNamespaceWrite(&wire.NamespaceWrite{IsDeletion: true}):                true,
		newNamespaceWrite(&wire.NamespaceWrite{CompactRevision: new(int64(1))}):  true,
		newNamespaceWrite(&wire.NamespaceWrite{RevokedLease: new(int64(1))}):     true,
		newNamespaceWrite(&wire.NamespaceWrite{Grant: &wire.NamespaceLease{}}):   false,
		newNested(&wire.NamespaceOperation{Deletion: &wire.NamespaceDeletion{}}): true,
		newNested(&wire.NamespaceOperation{Put: &wire.NamespacePut{}}):           false,
	} {
		if actual := isFreeingOrRenewing(request); actual != expected {
			t.Errorf("request {%v} is admitted: %t, expected %t", request, actual, expected)
		}
	}
}
