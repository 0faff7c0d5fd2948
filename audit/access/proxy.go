package access

import (
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"
)

// Proxy forwards TCP connections to random nodes, and can delay or lose their traffic.
// It isolates one client while other clients of the same process, and so with the same clock, go on.
type Proxy struct {
	listener net.Listener
	targets  []string
	// The end of the current delay of each direction.
	requestDeadline, responseDeadline atomic.Pointer[time.Time]
}

// StartProxy listens on a free loopback port. The caller must call Close.
func StartProxy(targets []string) (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	proxy := &Proxy{listener: listener, targets: targets}
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go proxy.forwardConnection(connection)
		}
	}()
	return proxy, nil
}

// Address returns the address to dial.
func (p *Proxy) Address() string { return p.listener.Addr().String() }

// Close stops accepting connections.
func (p *Proxy) Close() error { return p.listener.Close() }

// Interrupt holds either the requests or the responses for duration. Each connection then delivers them, or is closed.
func (p *Proxy) Interrupt(duration time.Duration) {
	deadline := &p.requestDeadline
	if rand.N(2) == 0 {
		deadline = &p.responseDeadline
	}
	deadline.Store(new(time.Now().Add(duration)))
}

func (p *Proxy) forwardConnection(connection net.Conn) {
	defer connection.Close()
	target, err := net.DialTimeout("tcp", p.targets[rand.N(len(p.targets))], time.Second)
	if err != nil {
		return
	}
	defer target.Close()
	go func() {
		copyWithDelay(connection, target, &p.responseDeadline)
		connection.Close()
	}()
	copyWithDelay(target, connection, &p.requestDeadline)
}

func copyWithDelay(destination, source net.Conn, deadline *atomic.Pointer[time.Time]) {
	buffer := make([]byte, 64<<10)
	for {
		length, err := source.Read(buffer)
		if err != nil {
			return
		}
		if end := deadline.Load(); end != nil && time.Until(*end) > 0 {
			time.Sleep(time.Until(*end))
			if rand.N(2) == 0 {
				return
			}
		}
		if _, err := destination.Write(buffer[:length]); err != nil {
			return
		}
	}
}
