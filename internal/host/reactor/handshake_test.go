package reactor

import (
	"net"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

func TestProtocolVersionIsNegotiated(t *testing.T) {
	server := startServer(t, anyPort, Config{})
	newGreeting := func(version uint32) *api.Response {
		return &api.Response{Greeting: &api.Greeting{
			ProtocolVersion: version, MemberName: "n1", Address: server.address, ClusterId: testClusterID,
		}}
	}
	newRejection := func(version string) *api.Response {
		return &api.Response{
			Status:  api.Status_STATUS_INVALID,
			Message: "protocol version " + version + " is not supported: upgrade the program that has connected to epochkv 0.4.0 or later",
		}
	}
	for _, test := range []struct {
		hello              *api.Hello
		expectedFirstFrame *api.Response
	}{
		{&api.Hello{ProtocolVersion: 1}, newRejection("1")},                        // Release 0.1.0
		{&api.Hello{ProtocolVersion: 1, MaxProtocolVersion: 2}, newRejection("2")}, // Releases 0.2.0 and 0.3.0
		{&api.Hello{ProtocolVersion: 2, MaxProtocolVersion: 3}, newGreeting(3)},    // Release 0.4.0
		{&api.Hello{ProtocolVersion: 2, MaxProtocolVersion: 9}, newGreeting(3)},
		{&api.Hello{ProtocolVersion: 3, ExpectedMemberName: "n1", ExpectedClusterId: testClusterID}, newGreeting(3)},
		{&api.Hello{ProtocolVersion: 1, MaxProtocolVersion: 2, MemberName: "n2"}, newGreeting(2)},
	} {
		connection, err := net.Dial("tcp", server.address)
		client := newTestClient(t, connection, err)
		if _, err := client.Write(frame.AppendMessage(nil, test.hello)); err != nil {
			t.Fatal(err)
		}
		client.send(t, &api.Request{CallId: 1})
		payload, err := client.reader.ReadFrame()
		response := &api.Response{}
		if err != nil || response.UnmarshalVT(payload) != nil || !response.EqualVT(test.expectedFirstFrame) {
			t.Errorf("Hello {%v}: first frame {%v}, error %v, expected {%v}", test.hello, response, err, test.expectedFirstFrame)
		}
	}
}

func TestConnectionForAnotherServerIsRejected(t *testing.T) {
	server := startServer(t, anyPort, Config{})
	for expectedText, dialer := range map[string]transport.Dialer{
		`reached "n1", expected "n2"`:       {ExpectedMemberName: "n2", ExpectedClusterID: testClusterID},
		`the member that advertises "n2:1"`: {ExpectedAddress: "n2:1"},
		"expected cluster 0000000000000009": {ExpectedMemberName: "n1", ExpectedClusterID: 9},
	} {
		client := dialClient(t, dialer, server.address)
		client.send(t, &api.Request{CallId: 1})
		client.expectRejection(t, api.Status_STATUS_WRONG_SERVER, expectedText)
	}
}
