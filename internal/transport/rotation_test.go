package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"syscall"
	"testing"
)

func TestRedialsReachEachAddressOfName(t *testing.T) {
	hosts, port := []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}, "0"
	for _, host := range hosts {
		listener, err := net.Listen("tcp", net.JoinHostPort(host, port))
		if err != nil {
			t.Skipf("cannot listen on %s: %v", host, err)
		}
		defer listener.Close()
		_, port, _ = net.SplitHostPort(listener.Addr().String())
	}
	answer := slices.Clone(hosts)
	dialer := Dialer{Rotation: &Rotation{}, resolver: &resolver{lookupHost: func(context.Context, string) ([]string, error) {
		slices.Reverse(answer)
		return answer, nil
	}}}
	var reachedHosts []string
	for range hosts {
		connection, err := dialer.Dial(t.Context(), net.JoinHostPort("nodes.test", port))
		if err != nil {
			t.Fatal(err)
		}
		reachedHosts = append(reachedHosts, connection.RemoteAddr().(*net.TCPAddr).IP.String())
		connection.Close()
	}
	if expected := []string{hosts[2], hosts[0], hosts[1]}; !slices.Equal(reachedHosts, expected) {
		t.Fatalf("the dials reached %v, expected %v", reachedHosts, expected)
	}
}

func TestDialSkipsSilentAndRejectingAddresses(t *testing.T) {
	expected, _ := net.Pipe()
	dial := func(ctx context.Context, _, target string) (net.Conn, error) {
		switch target {
		case "silent":
			<-ctx.Done()
			return nil, ctx.Err()
		case "rejecting":
			return nil, syscall.ECONNREFUSED
		}
		return expected, nil
	}
	connection, err := connectToAny(t.Context(), dial, []string{"silent", "rejecting", "listening"})
	if connection != expected {
		t.Errorf("error %v, expected the connection to the third address", err)
	}
	_, err = connectToAny(t.Context(), dial, []string{"rejecting", "rejecting"})
	if !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("error %v, expected %v", err, syscall.ECONNREFUSED)
	}
}
