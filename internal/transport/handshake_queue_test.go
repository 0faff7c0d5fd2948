package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestHandshakesRunLinksFirstAndNewestFirstAfterATimeout(t *testing.T) {
	for isAbandoned, expected := range map[bool][]string{false: {"link", "old", "new"}, true: {"link", "new", "old"}} {
		synctest.Test(t, func(t *testing.T) {
			queue, order := &handshakeQueue{freeSlotCount: 1}, []string(nil)
			queue.acquireSlot(false)
			for _, name := range []string{"old", "link", "new"} {
				go func() {
					queue.acquireSlot(name == "link")
					order = append(order, name)
					queue.releaseSlot()
				}()
				synctest.Wait()
			}
			if isAbandoned {
				queue.recordAbandonment()
			}
			queue.releaseSlot()
			synctest.Wait()
			if !slices.Equal(order, expected) || queue.freeSlotCount != 1 {
				t.Errorf("the order is %v with %d free slots, expected %v with 1", order, queue.freeSlotCount, expected)
			}
		})
	}
}

// closingConn closes its socket after the ClientHello.
type closingConn struct{ net.Conn }

func (c closingConn) Read([]byte) (int, error) { return 0, errors.Join(io.EOF, c.Close()) }

func TestAbandonedHandshakeIsNotComputedAndFreesItsSlot(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	config := LimitHandshakes(&tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, errors.New("the handshake went on")
	}}, 1, time.Minute)
	for range 2 {
		dialed, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_ = tls.Client(closingConn{dialed}, &tls.Config{ServerName: "localhost"}).Handshake()
		accepted, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer accepted.Close()
		if err := NewServerConn(accepted, config).GetTLS().Handshake(); !errors.Is(err, io.EOF) {
			t.Errorf("the handshake ended with %v, expected %v", err, io.EOF)
		}
	}
}
