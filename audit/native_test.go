package main

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
)

// nativeConnection speaks the protocol of docs/internals/protocol.md, and retries nothing.
type nativeConnection struct {
	net.Conn
	t *testing.T
	// route has the fields that address the cluster's first partition.
	route *api.Request
}

// dialNative connects to address, with TLS unless config is nil, and sends hello.
func dialNative(t *testing.T, address string, config *tls.Config, hello *api.Hello) *nativeConnection {
	socket, err := net.Dial("tcp", address)
	requireSuccess(t, err)
	t.Cleanup(func() { socket.Close() })
	requireSuccess(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	connection := &nativeConnection{Conn: socket, t: t, route: &api.Request{}}
	if config != nil {
		config = config.Clone()
		config.ServerName = "127.0.0.1"
		connection.Conn = tls.Client(socket, config)
	}
	connection.writeFrame(hello)
	return connection
}

// dialPartition connects to the cluster's first partition through node, which relays unless it is the owner.
func (c *cluster) dialPartition(t *testing.T, node string, config *tls.Config) *nativeConnection {
	connection := dialNative(t, c.nodes[node].Address, config, &api.Hello{ProtocolVersion: api.ProtocolVersion})
	routes := connection.requireStatus(api.Status_STATUS_OK, &api.Request{CallId: 1, Operation: api.Operation_OPERATION_ROUTES})
	connection.route = &api.Request{ClusterId: routes.ClusterId, Partition: routes.Routes[0].Partition, Epoch: routes.Routes[0].Epoch, AllowForwarding: true}
	return connection
}

func (n *nativeConnection) writeFrame(message proto.Message) {
	payload, err := proto.Marshal(message)
	requireSuccess(n.t, err)
	_, err = n.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(payload))), payload...))
	requireSuccess(n.t, err)
}

// sendRequest sends request with the route and a new call ID.
func (n *nativeConnection) sendRequest(request *api.Request) {
	n.route.CallId++
	message := proto.Clone(n.route)
	proto.Merge(message, request)
	n.writeFrame(message)
}

func (n *nativeConnection) readResponse() (*api.Response, error) {
	var length uint32
	if err := binary.Read(n, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	payload, response := make([]byte, length), &api.Response{}
	if _, err := io.ReadFull(n, payload); err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(payload, response); err != nil || response.Greeting == nil {
		return response, err
	}
	return n.readResponse()
}

// requireStatus sends request, and returns the next response, which must have the expected status.
func (n *nativeConnection) requireStatus(expected api.Status, request *api.Request) *api.Response {
	n.t.Helper()
	n.sendRequest(request)
	response, err := n.readResponse()
	if err != nil || response.Status != expected {
		n.t.Fatalf("request {%v}: response {%v}, error %v, expected %v", request, response, err, expected)
	}
	return response
}
