package faultnet

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
	"github.com/epochkv/epochkv/internal/wire"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestCutHidesFramesAndCloseUntilItEnds(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	network := New(func(Link, *wire.Envelope) {})
	defer network.Close()
	address, err := network.AddProcess("b", listener.Addr().String())
	requireNoError(t, err)
	sender, err := transport.Dialer{MemberName: "a"}.Dial(t.Context(), address)
	requireNoError(t, err)
	receiver, err := listener.Accept()
	requireNoError(t, err)
	defer receiver.Close()
	reader := frame.NewReader(receiver, transport.MaxHelloBytes)
	readFrame := func(timeout time.Duration) ([]byte, error) {
		requireNoError(t, receiver.SetReadDeadline(time.Now().Add(timeout)))
		return reader.ReadFrame()
	}
	send := func() {
		_, err := sender.Write(frame.AppendMessage(nil, &wire.Envelope{ClusterId: 1}))
		requireNoError(t, err)
	}

	network.SetFault(Fault{IsCut: true}, Link{"b", "a"}, Link{"c", "b"})
	send()
	for range 2 { // Hello comes first.
		_, err = readFrame(time.Minute)
		requireNoError(t, err)
	}
	network.SetFault(Fault{IsCut: true}, Link{"a", "b"})
	send()
	requireNoError(t, sender.Close())
	if payload, err := readFrame(200 * time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("during the cut: payload %q and error %v, expected silence", payload, err)
	}
	network.Heal("a")
	for err = nil; err == nil; {
		_, err = readFrame(time.Minute)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the close did not arrive after the cut")
	}
}
