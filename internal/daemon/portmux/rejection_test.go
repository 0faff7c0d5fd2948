package portmux

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"
)

func TestRejectionDoesNotPrecedeTheRequest(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	Split(listener, &tls.Config{Certificates: certificateSource.TLS.Certificates}, func(io.Closer) func() { return func() {} },
		func(net.Conn, *tls.ConnectionState) (func(), error) { return nil, errors.New("limit reached") }, nil)
	connection, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	readLine := func(timeout time.Duration) (string, error) {
		if err := connection.SetReadDeadline(time.Now().Add(timeout)); err != nil {
			return "", err
		}
		return bufio.NewReader(connection).ReadString('\n')
	}
	if line, err := readLine(rejectionTimeout / 20); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("before the request: line %q and error %v, expected a timeout", line, err)
	}
	if _, err := io.WriteString(connection, "GET / HTTP/1.1\r\n\r\n"); err != nil {
		t.Fatal(err)
	}
	if line, err := readLine(time.Minute); !strings.Contains(line, "503") {
		t.Errorf("after the request: line %q and error %v, expected status 503", line, err)
	}
}
