package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

func TestOrderedWritesOfALeaseDoNotOutliveTheirProcess(t *testing.T) {
	t.Parallel()
	cluster, value := epochkvtest.Start(t), []byte("delayed")
	writes := map[string]func(context.Context, *client.Lease) error{
		"Put": func(ctx context.Context, l *client.Lease) error { return getError(l.Put(ctx, l.Key()+"/out", value)) },
		"PutFenced": func(ctx context.Context, l *client.Lease) error {
			return getError(l.PutFenced(ctx, l.Key()+"/out", value))
		},
		"SetValue": func(ctx context.Context, l *client.Lease) error { return getError(l.SetValue(ctx, value)) },
		"Transfer": func(ctx context.Context, l *client.Lease) error { return l.Transfer(ctx, "delayed") },
	}
	for name, write := range writes {
		key := "{" + name + "}"
		token := expectSuccess(cluster.Client.AcquireLease(t.Context(), key, "h", time.Hour, nil))(t).Token
		_, deliver := delayWrite(t, cluster, client.Config{OrdersWrites: true}, func(ctx context.Context, writer *client.Client) error {
			return write(ctx, expectSuccess(writer.ResumeLease(ctx, key, token, nil))(t))
		})
		next := expectSuccess(cluster.Client.ResumeLease(t.Context(), key, token, nil))(t)
		if name != "Transfer" {
			expectError(t, write(t.Context(), next), nil)
		}
		expectEqual(t, "status of the delayed "+name, deliver().GetStatus(), api.Status_STATUS_NEVER_APPLIED)
	}
}

func TestUnknownWriteIsSettledAlikeWithAndWithoutOrdersWrites(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	for _, ordersWrites := range []bool{false, true} {
		key := fmt.Sprint(ordersWrites)
		var unknown *client.UnknownError
		writer, deliver := delayWriteOfProcess(t, cluster, client.Config{OrdersWrites: ordersWrites}, false, func(ctx context.Context, writer *client.Client) error {
			_, err := writer.Put(ctx, key, []byte("delayed"))
			unknown, _ = errors.AsType[*client.UnknownError](err)
			return err
		})
		expectError(t, getError(writer.Get(ctx, key)), client.ErrNotFound)
		expectEqual(t, "status of the delayed attempt", deliver().GetStatus(), api.Status_STATUS_NEVER_APPLIED)
		expectError(t, getError(writer.Resolve(ctx, unknown.Write)), client.ErrNeverApplied)
	}
}

func TestWriteInAnEndedSessionOnlyRepeatsItsOutcome(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	session := expectSuccess(store.OpenSession(ctx, "host", client.LeaseOptions{TTL: time.Hour}))(t)
	inSession, once := client.InSession(session), client.WithIdempotencyKey("once")
	transaction := client.NewTransaction().PutInSession("k", nil, session)
	version := expectSuccess(store.Put(ctx, "k", nil, inSession, once))(t).Version
	token := expectSuccess(store.AcquireLease(ctx, "job", "h", 0, nil, inSession, once))(t).Token
	expectError(t, session.Close(ctx), nil)
	live := expectSuccess(store.Put(ctx, "k", []byte("live")))(t)
	found, err := store.FindSession(ctx, "host", session.Token())
	expectError(t, err, client.ErrLeaseLost)

	for _, ended := range []client.Option{inSession, found} {
		expectError(t, getError(store.Put(ctx, "k", nil, ended)), client.ErrLeaseLost)
		expectError(t, getError(store.Put(ctx, "k", nil, ended, client.WithIdempotencyKey("new"))), client.ErrLeaseLost)
		expectEqual(t, "version of the repetition", expectSuccess(store.Put(ctx, "k", nil, ended, once))(t).Version, version)
		repetition, err := store.AcquireLease(ctx, "job", "h", 0, nil, ended, once)
		expectError(t, err, client.ErrLeaseLost)
		expectEqual(t, "version of the acquisition", repetition.Version, token)
	}
	expectError(t, getError(store.Commit(ctx, transaction)), client.ErrLeaseLost)
	expectError(t, getError(store.Commit(ctx, transaction, client.WithIdempotencyKey("transaction"))), client.ErrLeaseLost)
	expectEqual(t, "version of the key", expectSuccess(store.Get(ctx, "k"))(t).Version, live.Version)
}

func TestOrderedBulkRemovalOfAnExitedProcessFollowsNoLaterWrite(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	expectSuccess(cluster.Client.Put(ctx, "{t}delayed", nil))(t)
	_, deliver := delayWrite(t, cluster, client.Config{OrdersWrites: true}, func(ctx context.Context, writer *client.Client) error {
		return getError(writer.DeletePrefix(ctx, "{t}", client.BulkOptions{}))
	})
	expectError(t, getError(cluster.Client.Put(ctx, "{t}delayed", nil, client.IfAbsent())), client.ErrConditionFailed)
	expectEqual(t, "status of the delayed removal", deliver().GetStatus(), api.Status_STATUS_NEVER_APPLIED)
}

func TestEndedSessionLeavesItsIdempotencyKeyAndConfirmsNoOtherWrite(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	put := func(value string, session *client.Session) error {
		return getError(store.Put(ctx, "k", []byte(value), client.InSession(session), client.WithIdempotencyKey("once")))
	}
	first := expectSuccess(store.OpenSession(ctx, "host", client.LeaseOptions{}))(t)
	expectError(t, first.Close(ctx), nil)
	expectError(t, put("value", first), client.ErrLeaseLost)
	second := expectSuccess(store.OpenSession(ctx, "host", client.LeaseOptions{TTL: time.Hour}))(t)
	expectError(t, put("value", second), nil)
	expectError(t, second.Close(ctx), nil)
	expectError(t, put("value", second), nil)
	expectError(t, put("other", second), client.ErrInvalid)
}

func TestTransactionInAnEndedSessionEndsItsReleasedHandle(t *testing.T) {
	t.Parallel()
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	session := expectSuccess(store.OpenSession(ctx, "host", client.LeaseOptions{}))(t)
	expectError(t, session.Close(ctx), nil)
	for key, options := range map[string][]client.Option{"{a}": nil, "{b}": {client.WithIdempotencyKey("once")}} {
		lease := expectSuccess(store.Lock(ctx, key, client.LeaseOptions{TTL: time.Hour}))(t)
		transaction := client.NewTransaction().Release(key, lease.Token()).PutInSession(key+"idle", nil, session)
		expectError(t, getError(store.Commit(lease.Context(), transaction, options...)), client.ErrLeaseLost)
		expectError(t, lease.Err(), client.ErrLeaseReleased)
	}
}
