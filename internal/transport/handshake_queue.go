package transport

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// linkProtocol is the application protocol that a member's link offers in its TLS handshake. No server selects it.
	linkProtocol = "epochkv-link"
	// newestFirstDuration is the time for which an abandoned handshake reverses the order of the others.
	newestFirstDuration = 250 * time.Millisecond
)

// handshakeQueue bounds the TLS handshakes that compute at the same time. Go's scheduler has no priorities, so
// thousands of runnable handshakes would delay ticks and members' messages by seconds. See journal/failure-detection.md.
//
// Links go first. Clients go in order of arrival, until one has left the queue by its timeout. The next oldest would
// then time out during its handshake, so the newest go first.
type handshakeQueue struct {
	mutex          sync.Mutex
	freeSlotCount  int
	links, clients []chan struct{}
	abandonedAt    time.Time
}

// LimitHandshakes returns config for the connections of NewServerConn, of which at most slotCount then answer a
// ClientHello at a time. When one gets its turn, its deadline restarts with timeout.
func LimitHandshakes(config *tls.Config, slotCount int, timeout time.Duration) *tls.Config {
	queue, limited := &handshakeQueue{freeSlotCount: slotCount}, config.Clone()
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		accepted := hello.Conn.(*socket)
		queue.acquireSlot(slices.Contains(hello.SupportedProtos, linkProtocol))
		// The handshake writes its answer or an alert before it waits for the client again.
		accepted.mutex.Lock()
		accepted.beforeWrite = queue.releaseSlot
		accepted.mutex.Unlock()
		if hasRemoteClosed(accepted.Conn) {
			queue.recordAbandonment()
			return nil, io.EOF
		}
		if err := accepted.SetDeadline(time.Now().Add(timeout)); err != nil || config.GetConfigForClient == nil {
			return nil, err
		}
		return config.GetConfigForClient(hello)
	}
	return limited
}

func (q *handshakeQueue) acquireSlot(isLink bool) {
	granted := make(chan struct{})
	q.mutex.Lock()
	switch {
	case q.freeSlotCount > 0:
		q.freeSlotCount--
		close(granted)
	case isLink:
		q.links = append(q.links, granted)
	default:
		q.clients = append(q.clients, granted)
	}
	q.mutex.Unlock()
	<-granted
}

func (q *handshakeQueue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiters, index := &q.clients, 0
	switch {
	case len(q.links) > 0:
		waiters = &q.links
	case len(q.clients) == 0:
		q.freeSlotCount++
		return
	case time.Since(q.abandonedAt) < newestFirstDuration:
		index = len(q.clients) - 1
	}
	close((*waiters)[index])
	*waiters = slices.Delete(*waiters, index, index+1)
}

func (q *handshakeQueue) recordAbandonment() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.abandonedAt = time.Now()
}

// hasRemoteClosed reports whether the next read of connection would end its input.
func hasRemoteClosed(connection net.Conn) (isClosed bool) {
	if plain, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := plain.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				count, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
				isClosed = count == 0 || err == syscall.ECONNRESET //nolint:errorlint // A system call returns a bare Errno.
			})
		}
	}
	return isClosed
}
