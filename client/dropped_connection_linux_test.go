package client

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochkv/epochkv/api"
)

// dropIncomingPackets makes the kernel discard the packets for socket without an acknowledgement, as a firewall does.
func dropIncomingPackets(t *testing.T, socket net.Conn) {
	raw, _ := socket.(*net.TCPConn).SyscallConn() // It fails only for a nil connection.
	_ = raw.Control(func(descriptor uintptr) {
		// The peer's packets have the default TTL, which is lower. A socket filter would need CAP_NET_ADMIN.
		if err := unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MINTTL, 255); err != nil {
			t.Error(err)
		}
	})
}

func TestDroppedConnectionIsReplacedWhileOtherResponsesArrive(t *testing.T) {
	t.Parallel()
	expectDroppedConnectionToBeReplaced(t, Config{})
}

func TestDroppedConnectionOfAPollerIsReplaced(t *testing.T) {
	t.Parallel()
	poller, err := NewPoller(1, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(poller.Close)
	expectDroppedConnectionToBeReplaced(t, Config{Poller: poller})
}

func expectDroppedConnectionToBeReplaced(t *testing.T, config Config) {
	sockets, once := make(chan net.Conn, 1), sync.Once{}
	store := startEchoNode(t, config, func(socket net.Conn, _ *api.Request) bool {
		once.Do(func() { sockets <- socket })
		return true
	})
	if _, err := store.Get(t.Context(), "k"); err != nil {
		t.Fatal(err)
	}
	dropped := <-sockets
	defer dropped.Close()
	dropIncomingPackets(t, dropped)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	// These stand for responses over UDP, which keep the core from suspecting the node.
	go func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			store.lock()
			if store.links[dropped.LocalAddr().String()].connection != nil {
				store.core.HandleResponse(dropped.LocalAddr().String(), &api.Response{CallId: 1})
			}
			store.unlock()
		}
	}()
	if _, err := store.Put(ctx, "k", nil); err != nil {
		t.Error(err)
	}
}
