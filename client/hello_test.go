package client

import (
	"net"
	"testing"

	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

func TestHelloDeclaresOnlyRenewalsInProgress(t *testing.T) {
	for hasRenewals, operation := range map[bool]Operation{false: OpGet("k"), true: OpRenew("k", 1, nil)} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		store, err := New(Config{Endpoints: []string{listener.Addr().String()}})
		if err != nil {
			t.Fatal(err)
		}
		store.Start(operation, func(Result, error) {})
		socket, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		payload, err := frame.NewReader(socket, transport.MaxHelloBytes).ReadFrame()
		store.Close()
		socket.Close()
		if err != nil {
			t.Fatal(err)
		}
		if hello, err := transport.ParseHello(payload); err != nil || hello.HasRenewals != hasRenewals {
			t.Errorf("Hello %v, error %v, expected has_renewals %t", hello, err, hasRenewals)
		}
		store.lock()
		if store.core.HasRenewals() {
			t.Error("HasRenewals is true after the end of all calls")
		}
		store.unlock()
	}
}
