package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clock"
)

func TestLeaseEndsBeforeAnyCallOfItsClientCanFreeIt(t *testing.T) {
	const token = 7
	for name, free := range map[string]func(context.Context, *Client) error{
		"ReleaseLease": func(ctx context.Context, store *Client) error {
			_, err := store.ReleaseLease(ctx, "k", token)
			return err
		},
		"Delete": func(ctx context.Context, store *Client) error {
			_, err := store.Delete(ctx, "k", WithToken(token))
			return err
		},
		"Commit": func(ctx context.Context, store *Client) error {
			_, err := store.Commit(ctx, NewTransaction().IfToken("k", token).Delete("k"))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			leases, causes := make(chan *Lease, 1), make(chan error, 1)
			lease := acquireFromEchoNode(t, clock.System, time.Hour, func(*api.Request) {
				select {
				case held := <-leases:
					causes <- held.Err()
				default:
				}
			})
			leases <- lease
			// The call must outlast the context that it ends itself.
			if err := free(lease.Context(), lease.client); err != nil {
				t.Fatal(err)
			}
			if cause := <-causes; !errors.Is(cause, ErrLeaseReleased) {
				t.Errorf("the lease has error %v when the node gets the request, expected ErrLeaseReleased", cause)
			}
		})
	}
}
