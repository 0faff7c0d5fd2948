package client

import (
	"context"
	"fmt"

	"github.com/epochkv/epochkv/api"
)

// Transaction is a list of conditions and a list of operations, on keys that all have the same {tag}.
// If every condition holds, the operations apply atomically and in order. Its methods return the receiver.
type Transaction struct{ message api.Transaction }

// NewTransaction returns an empty Transaction.
func NewTransaction() *Transaction { return &Transaction{} }

// IfVersion requires that key has version.
func (t *Transaction) IfVersion(key string, version uint64) *Transaction {
	return t.addCondition(&api.Condition{Key: []byte(key), Version: version})
}

// IfAbsent requires that key does not exist.
func (t *Transaction) IfAbsent(key string) *Transaction {
	return t.addCondition(&api.Condition{Key: []byte(key), Absent: true})
}

// IfToken requires that key is a lease with the fencing token. It also lets the operations write that key.
func (t *Transaction) IfToken(key string, token uint64) *Transaction {
	return t.addCondition(&api.Condition{Key: []byte(key), Token: token})
}

// Get reads key, as the earlier operations have left it.
func (t *Transaction) Get(key string) *Transaction {
	return t.addOperation(api.Operation_OPERATION_GET, key, nil)
}

// Put sets the value of key.
func (t *Transaction) Put(key string, value []byte) *Transaction {
	return t.addOperation(api.Operation_OPERATION_PUT, key, value)
}

// Delete removes key, if it exists.
func (t *Transaction) Delete(key string) *Transaction {
	return t.addOperation(api.Operation_OPERATION_DELETE, key, nil)
}

func (t *Transaction) addCondition(condition *api.Condition) *Transaction {
	t.message.Conditions = append(t.message.Conditions, condition)
	for _, operation := range t.message.Operations {
		passToken(condition, operation)
	}
	return t
}

func (t *Transaction) addOperation(kind api.Operation, key string, value []byte) *Transaction {
	operation := &api.TransactionOperation{Operation: kind, Key: []byte(key), Value: value}
	t.message.Operations = append(t.message.Operations, operation)
	for _, condition := range t.message.Conditions {
		passToken(condition, operation)
	}
	return t
}

// passToken gives a write the token that condition requires of its key.
func passToken(condition *api.Condition, operation *api.TransactionOperation) {
	if condition.Token != 0 && operation.Operation != api.Operation_OPERATION_GET && string(condition.Key) == string(operation.Key) {
		operation.Token = condition.Token
	}
}

// TransactionResult is the answer to a Transaction.
type TransactionResult struct {
	// Version is the version of every key that the transaction wrote.
	Version uint64
	Epoch   uint64
	// Records has one element for each operation.
	Records []Record
	// FailedCondition is the index of the first false condition, with ErrConditionFailed.
	FailedCondition int
}

// Commit runs transaction. It fails with ErrConditionFailed, and applies nothing, if a condition is false.
// If any IfToken is false, the error also matches ErrLeaseLost.
// Any option but WithIdempotencyKey is ErrInvalid.
func (c *Client) Commit(ctx context.Context, transaction *Transaction, options ...Option) (TransactionResult, error) {
	request := &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, Transaction: &transaction.message}
	option := mergeOptions(Option{}, options)
	if option.hasIfVersion || option.hasToken || option.ifAbsent {
		return TransactionResult{}, fmt.Errorf("%w: Commit accepts only WithIdempotencyKey: add conditions to the Transaction", ErrInvalid)
	}
	if err := option.fill(request); err != nil {
		return TransactionResult{}, err
	}
	send := c.Do
	if c.ordersWrites && request.CanOverwrite() {
		send = c.writeInOrder
	}
	response, err := send(ctx, request)
	result := TransactionResult{
		Version:         response.GetVersion(),
		Epoch:           response.GetEpoch(),
		Records:         newRecords(response.GetRecords()),
		FailedCondition: int(response.GetFailedCondition()),
	}
	for index := range min(len(result.Records), len(transaction.message.Operations)) {
		result.Records[index].Key = string(transaction.message.Operations[index].Key)
	}
	return result, err
}

func newRecords(messages []*api.Record) []Record {
	records := make([]Record, len(messages))
	for index, message := range messages {
		records[index] = newRecord(message)
	}
	return records
}
