package reactor

import (
	"strconv"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport"
)

func (s testServer) listConnections() (connections []*connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, accepted := range s.connections {
		connections = append(connections, accepted)
	}
	return connections
}

// startSharingPair returns two servers whose only connection is a shared one.
func startSharingPair(t *testing.T) (dialer, acceptor testServer) {
	if eventLoopCount == 0 {
		t.Skip("only servers with event loops share a connection")
	}
	dialer, acceptor = startServer(t, anyPort, Config{}), startServer(t, anyPort, Config{})
	if dialer.address > acceptor.address {
		dialer, acceptor = acceptor, dialer
	}
	exchangeMessages(t, dialer, acceptor)
	dialer.sendUntil(t, acceptor.address, host.ChannelMain, func() bool {
		connections := acceptor.listConnections()
		return len(dialer.listConnections()) == 0 && len(connections) == 1 && connections[0].sharedLink != nil
	})
	dialer.send(acceptor.address, host.ChannelMain, "last")
	for value := ""; value != "last"; {
		value = <-acceptor.messages
	}
	return dialer, acceptor
}

func exchangeMessages(t *testing.T, first, second testServer) {
	t.Helper()
	first.send(second.address, host.ChannelMain, "request")
	expectValue(t, second.messages, "request")
	second.send(first.address, host.ChannelMain, "reply")
	expectValue(t, first.messages, "reply")
}

func TestTwoServersMoveToOneConnectionWithoutAFailure(t *testing.T) {
	dialer, acceptor := startSharingPair(t)
	exchangeMessages(t, dialer, acceptor)
	large := string(make([]byte, api.MaxClientFrameBytes+1))
	acceptor.send(dialer.address, host.ChannelMain, large)
	expectValue(t, dialer.messages, large)
	failureCount, connectionCount := len(dialer.linkFailures)+len(acceptor.linkFailures), len(dialer.listConnections())
	if failureCount != 0 || connectionCount != 0 {
		t.Errorf("%d link failures and %d connections to the dialer, expected none", failureCount, connectionCount)
	}
	if dialerCount, acceptorCount := dialer.replacementCount.Load(), acceptor.replacementCount.Load(); dialerCount != 1 || acceptorCount != 1 {
		t.Errorf("the dialer has learned of %d replacements and the acceptor of %d, expected 1 each", dialerCount, acceptorCount)
	}

	dialer.kill()
	expectValue(t, acceptor.linkFailures, dialer.address)
}

func TestBothServersReportTheEndOfASharedConnectionAndRedial(t *testing.T) {
	dialer, acceptor := startSharingPair(t)
	acceptor.listConnections()[0].conn.Close()
	expectValue(t, dialer.linkFailures, acceptor.address)
	expectValue(t, acceptor.linkFailures, dialer.address)
	exchangeMessages(t, acceptor, dialer)
	// The next shared connection must also end the one that the acceptor has dialed meanwhile.
	dialer.sendUntil(t, acceptor.address, host.ChannelMain, func() bool { return len(dialer.listConnections()) == 0 })
}

func TestReturnAddressNeedsAMemberOfTheCluster(t *testing.T) {
	sender, receiver := startServer(t, anyPort, Config{}), startServer(t, anyPort, Config{})
	for _, dialer := range []transport.Dialer{{ExpectedClusterID: testClusterID}, {MemberName: "n2"}} {
		dialer.ReturnAddress = receiver.address
		response, err := transport.ReadResponseOrGreeting(dialClient(t, dialer, sender.address).reader)
		if err != nil || response.Greeting.GetSharesConnections() {
			t.Fatalf("%+v: response %v and error %v, expected a greeting without sharing", dialer, response, err)
		}
		exchangeMessages(t, sender, receiver)
	}
}

func TestReplacementOfASharedConnectionIsNoFailure(t *testing.T) {
	if eventLoopCount == 0 {
		t.Skip("only servers with event loops share a connection")
	}
	acceptor, returnAddress := startServer(t, anyPort, Config{}), listenOnAnyPort(t).Addr().String()
	dialer := transport.Dialer{MemberName: "n2", ExpectedClusterID: testClusterID, ReturnAddress: returnAddress}
	var previous testClient
	for index := range 100 {
		current := dialClient(t, dialer, acceptor.address)
		if _, err := transport.ReadResponseOrGreeting(current.reader); err != nil {
			t.Fatal(err)
		}
		if index > 0 {
			previous.Close()
		}
		previous = current
		acceptor.send(returnAddress, host.ChannelMain, "message")
		if _, err := current.reader.ReadFrame(); err != nil || len(acceptor.linkFailures) > 0 {
			t.Fatalf("connection %d: error %v and %d link failures, expected none", index, err, len(acceptor.linkFailures))
		}
	}
}

func TestBulkMessagesTakeTheSharedConnectionOfAMemberThatCannotBeDialed(t *testing.T) {
	dialer, acceptor := startSharingPair(t)
	dialer.config.Listener.Close()
	for index := range 3 {
		large := strings.Repeat(strconv.Itoa(index), 500_000)
		acceptor.send(dialer.address, host.ChannelBulk, large)
		acceptor.send(dialer.address, host.ChannelBulk, "next")
		expectValue(t, dialer.messages, large)
		expectValue(t, dialer.messages, "next")
	}
	if failureCount := len(dialer.linkFailures) + len(acceptor.linkFailures); failureCount != 0 {
		t.Errorf("%d link failures, expected none", failureCount)
	}
}
