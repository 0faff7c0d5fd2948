package portmux

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/epochkv/epochkv/internal/limiter"
)

// startServers answers each connection with the name of its listener and the first four bytes that it reads.
func startServers(t *testing.T, tlsConfig *tls.Config) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	answer := func(name string, connection net.Conn) {
		input, _ := io.ReadAll(io.LimitReader(connection, 4))
		_, _ = connection.Write(append([]byte(name), input...))
		connection.Close()
	}
	http1, http2 := Split(listener, tlsConfig, new(limiter.Pool).AddPending,
		func(net.Conn, *tls.ConnectionState) (func(), error) { return func() {}, nil },
		func(connection net.Conn, removePending func()) {
			removePending()
			answer("native ", connection)
		})
	for name, accepting := range map[string]net.Listener{"http1 ": http1, "http2 ": http2} {
		go func() {
			for connection, err := accepting.Accept(); err == nil; connection, err = accepting.Accept() {
				answer(name, connection)
			}
		}()
	}
	t.Cleanup(func() {
		listener.Close()
		if _, err := http1.Accept(); !errors.Is(err, net.ErrClosed) {
			t.Errorf("Accept after Close: error %v, expected %v", err, net.ErrClosed)
		}
	})
	return listener.Addr().String()
}

func expectAnswer(t *testing.T, connection net.Conn, input, expectedName string) {
	t.Helper()
	defer connection.Close()
	for index := range len(input) {
		if _, err := io.WriteString(connection, input[index:index+1]); err != nil {
			t.Fatal(err)
		}
	}
	if answer, err := io.ReadAll(connection); string(answer) != expectedName+" "+input {
		t.Errorf("sent %q: answer %q, error %v, expected it back from %s", input, answer, err, expectedName)
	}
}

func TestPlaintextIsSplitByPreface(t *testing.T) {
	address := startServers(t, nil)
	for input, name := range map[string]string{"GET ": "http1", "PUT ": "http1", "PROP": "http1", "PRI ": "http2", "\x00\x00\x00\x02": "native"} {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		expectAnswer(t, connection, input, name)
	}
}

func TestTLSIsSplitByOfferedProtocols(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	address := startServers(t, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		return &tls.Config{Certificates: certificateSource.TLS.Certificates}, nil
	}})
	for _, test := range []struct {
		protocols []string
		name      string
	}{{nil, "http1"}, {[]string{"h2", "http/1.1"}, "http1"}, {[]string{"h2"}, "http2"}, {[]string{"epochkv"}, "native"}} {
		connection, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, NextProtos: test.protocols})
		if err != nil {
			t.Fatal(err)
		}
		expectAnswer(t, connection, "data", test.name)
	}
}
