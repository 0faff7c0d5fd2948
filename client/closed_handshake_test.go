package client

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
)

// closeHandshakes acts as a tunnel whose node is down. It reads all input, since a close would otherwise be a reset.
func closeHandshakes(listener *net.TCPListener) {
	for {
		socket, err := listener.AcceptTCP()
		if err != nil {
			return
		}
		_ = socket.CloseWrite()
		_, _ = io.Copy(io.Discard, socket)
		socket.Close()
	}
}

func TestListFailsIfTheEndpointClosesTheTLSHandshake(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go closeHandshakes(listener)
	store, err := New(Config{Endpoints: []string{listener.Addr().String()}, TLS: &tls.Config{ServerName: "node"}, FailFast: true})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	if _, err := store.List(t.Context(), "jobs/", ListOptions{}); !errors.Is(err, ErrUnavailable) || errors.Is(err, io.EOF) {
		t.Errorf("List: error %v, expected ErrUnavailable that does not match io.EOF", err)
	}
}
