package client

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// The outcome of one delete says nothing about the others.
func TestUnknownDeletePrefixNamesNoWrite(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	store := startEchoNode(t, Config{}, func(socket net.Conn, request *api.Request) bool {
		if request.Operation != api.Operation_OPERATION_LIST {
			cancel()
			return false
		}
		page := &api.Response{CallId: request.CallId, Epoch: 1, Records: []*api.Record{{Key: []byte("a1")}, {Key: []byte("a2")}}}
		_, err := socket.Write(frame.AppendMessage(nil, page))
		return err == nil
	})
	_, err := store.DeletePrefix(ctx, "a", BulkOptions{})
	if unknown, isUnknown := errors.AsType[*UnknownError](err); !isUnknown || unknown.Write != (WriteID{}) {
		t.Errorf("error %#v, expected an UnknownError with a zero WriteID", unknown)
	}
}
