package access

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/audit/trace"
)

// FixedRoute sends requests of the native protocol to one member under one epoch, and follows no redirect.
type FixedRoute struct {
	ClusterID, Partition, Epoch uint64
	Address                     string
	// SeenVersion is a committed version of the partition.
	SeenVersion uint64
}

var nativeOutcomes = map[api.Status]trace.Outcome{
	api.Status_STATUS_OK:               trace.OK,
	api.Status_STATUS_NOT_FOUND:        trace.NotFound,
	api.Status_STATUS_CONDITION_FAILED: trace.ConditionFailed,
	api.Status_STATUS_REDIRECT:         trace.Rejected,
	api.Status_STATUS_OVERLOADED:       trace.Rejected,
	api.Status_STATUS_IN_DOUBT:         trace.Unknown,
}

// FetchRoutes asks the node at address for the route of key, and returns a FixedRoute for each member.
func FetchRoutes(ctx context.Context, address, key string) ([]FixedRoute, error) {
	response, err := exchangeFrames(ctx, address, &api.Request{Operation: api.Operation_OPERATION_ROUTES, RouteHash: xxh3.HashString(trace.GetTag(key)), Limit: 1})
	if err != nil {
		return nil, err
	}
	if len(response.GetRoutes()) == 0 {
		return nil, fmt.Errorf("no route for key %q: %v", key, response)
	}
	var routes []FixedRoute
	route := response.GetRoutes()[0]
	for _, member := range route.GetMembers() {
		routes = append(routes, FixedRoute{ClusterID: response.GetClusterId(), Partition: route.GetPartition(), Epoch: route.GetEpoch(), Address: member.GetAddress()})
	}
	return routes, nil
}

// Execute implements Executor for Get and Put.
func (f FixedRoute) Execute(ctx context.Context, request *trace.Request) trace.Result {
	message := &api.Request{
		Operation: api.Operation_OPERATION_GET, ClusterId: f.ClusterID, Partition: f.Partition, Epoch: f.Epoch, Key: []byte(request.Key),
		AllowForwarding: rand.N(2) == 0,
	}
	if request.Kind == trace.Put {
		message.Operation, message.Value, message.IfAbsent = api.Operation_OPERATION_PUT, encodeValue(request.Value), request.IfAbsent
		message.ClientId, message.Sequence, message.SeenVersion = rand.Uint64(), 1, f.SeenVersion
	}
	response, err := exchangeFrames(ctx, f.Address, message)
	if err != nil {
		return newFailure(trace.Unknown, err)
	}
	outcome, isExpected := nativeOutcomes[response.GetStatus()]
	if !isExpected {
		return newFailure(trace.Unexpected, fmt.Errorf("response %v", response))
	}
	return trace.Result{Outcome: outcome, Epoch: response.GetEpoch(), Record: trace.Record{Value: decodeValue(response.GetValue()), Version: response.GetVersion()}}
}

// exchangeFrames sends request on a new connection, and returns the response.
func exchangeFrames(ctx context.Context, address string, request *api.Request) (*api.Response, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	request.CallId = 1
	var frames []byte
	for _, message := range []proto.Message{&api.Hello{ProtocolVersion: 3}, request} {
		frames = binary.BigEndian.AppendUint32(frames, uint32(proto.Size(message)))
		if frames, err = (proto.MarshalOptions{}).MarshalAppend(frames, message); err != nil {
			return nil, err
		}
	}
	if _, err := connection.Write(frames); err != nil {
		return nil, err
	}
	response, err := readResponse(connection)
	if response.GetGreeting() != nil {
		return readResponse(connection)
	}
	return response, err
}

func readResponse(connection net.Conn) (*api.Response, error) {
	var length uint32
	if err := binary.Read(connection, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	frame := make([]byte, length)
	if _, err := io.ReadFull(connection, frame); err != nil {
		return nil, err
	}
	response := &api.Response{}
	return response, proto.Unmarshal(frame, response)
}
