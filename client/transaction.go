package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

// Transaction is a list of conditions and a list of operations, on keys that all have the same {tag}.
// If every condition holds, the operations apply atomically and in order. Its methods return the receiver.
type Transaction struct {
	message api.Transaction
	// clusterID is that of a session in the transaction, or 0.
	clusterID   uint64
	attachments []attachment
	isInvalid   bool
}

// attachment is an operation whose record ends with session.
type attachment struct {
	session   *Session
	operation *api.TransactionOperation
}

func (a attachment) hasEnded() bool { return a.session.hasEnded() }

func (a attachment) isEndedAcquisition() bool { return a.operation.IsAcquisition() && a.hasEnded() }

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

// PutInSession is Put for a record that ends with session.
func (t *Transaction) PutInSession(key string, value []byte, session *Session) *Transaction {
	return t.Put(key, value).attachLast(session)
}

// Acquire creates a lease on key. If that is not free, the transaction fails with ErrLeaseHeld, or with
// ErrConditionFailed for a plain value. The operation's Record has the token, from which Client.ResumeLease makes a handle.
// options.Shared and options.Permits are ErrInvalid.
func (t *Transaction) Acquire(key string, options LeaseOptions) *Transaction {
	t.isInvalid = t.isInvalid || options.Shared || options.Permits != 0
	operation := t.addOperation(api.Operation_OPERATION_LEASE_ACQUIRE, key, options.Value).getLast()
	operation.Holder = []byte(cmp.Or(options.Holder, getDefaultHolder()))
	operation.TtlMs = clientcore.GetTTLMilliseconds(cmp.Or(options.TTL, api.DefaultTTL))
	return t.attachLast(options.Session)
}

// Release ends the lease with token, or else the transaction fails with ErrLeaseLost. Its handle ends either way.
func (t *Transaction) Release(key string, token uint64) *Transaction {
	t.isInvalid = t.isInvalid || token == 0
	t.Delete(key).getLast().Token = token
	return t
}

// Transfer is Release for a lease that passes to the holder named successor, as with Lease.Transfer.
func (t *Transaction) Transfer(key string, token uint64, successor string) *Transaction {
	operation := t.addOperation(api.Operation_OPERATION_LEASE_TRANSFER, key, nil).getLast()
	operation.Token, operation.Holder = token, []byte(successor)
	return t
}

func (t *Transaction) getLast() *api.TransactionOperation {
	return t.message.Operations[len(t.message.Operations)-1]
}

func (t *Transaction) attachLast(session *Session) *Transaction {
	if session != nil {
		t.getLast().SessionKey, t.getLast().SessionToken = []byte(session.Key()), session.Token()
		t.getLast().SessionProof, t.clusterID = session.lease.core.GetSessionProof(), session.lease.ClusterID()
		t.attachments = append(t.attachments, attachment{session, t.getLast()})
	}
	return t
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
	if condition.Token != 0 && operation.Token == 0 && operation.Operation != api.Operation_OPERATION_GET && string(condition.Key) == string(operation.Key) {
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
	request := &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, Transaction: &transaction.message, ClusterId: transaction.clusterID}
	if transaction.isInvalid {
		return TransactionResult{}, fmt.Errorf("%w: a transaction acquires only exclusive leases, and releases none with token 0", ErrInvalid)
	}
	option := mergeOptions(Option{}, options)
	if option.hasIfVersion || option.hasToken || option.ifAbsent || option.session != (sessionName{}) || option.hasPermitCount || option.isSession {
		return TransactionResult{}, fmt.Errorf("%w: Commit accepts only WithIdempotencyKey: add conditions to the Transaction", ErrInvalid)
	}
	if err := option.fill(request); err != nil {
		return TransactionResult{}, err
	}
	c.setOrder(request)
	current := c.newCall()
	current.coreCall.Request = request
	if index := slices.IndexFunc(transaction.attachments, attachment.hasEnded); index >= 0 {
		ended := transaction.attachments[index].operation
		current.checkEndedSession(ended.SessionKey, ended.SessionToken, slices.ContainsFunc(transaction.attachments, attachment.isEndedAcquisition))
	}
	current.run(ctx)
	end := current.recycle()
	response := end.Response
	result := TransactionResult{
		Version:         response.GetVersion(),
		Epoch:           response.GetEpoch(),
		Records:         newRecords(response.GetRecords()),
		FailedCondition: int(response.GetFailedCondition()),
	}
	for index := range min(len(result.Records), len(transaction.message.Operations)) {
		record, operation := &result.Records[index], transaction.message.Operations[index]
		if record.Key = string(operation.Key); operation.IsAcquisition() {
			record.Session = string(operation.SessionKey)
			record.omitAttachedTTL()
		}
	}
	return result, end.Err
}

func newRecords(messages []*api.Record) []Record {
	records := make([]Record, len(messages))
	for index, message := range messages {
		records[index] = NewRecord(message)
	}
	return records
}
