package gateway

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"

	"github.com/epochkv/epochkv/api"
)

const (
	pathPrefix    = "/v1/"
	keyPathPrefix = "/v1/kv/"
	// maxJSONBytes leaves space for the largest transaction in base64.
	maxJSONBytes = 8 << 20
)

// route is a method of the Store service. Exactly one of its handlers is set.
type route struct {
	methodName string
	unary      grpc.MethodHandler
	stream     grpc.StreamHandler
	// isRead permits GET, with the fields as query parameters.
	isRead bool
}

var storeMethods = api.File_api_service_proto.Services().ByName("Store").Methods()

// isReadMethod reports whether the method of Store with name has no side effects.
func isReadMethod(name string) bool {
	options := storeMethods.ByName(protoreflect.Name(name)).Options().(*descriptorpb.MethodOptions)
	return options.GetIdempotencyLevel() == descriptorpb.MethodOptions_NO_SIDE_EFFECTS
}

// newRoutes maps each path to the generated handler of its method.
func newRoutes() map[string]route {
	paths := map[string]string{
		"Get": "get", "Put": "put", "Delete": "delete", "Commit": "txn", "List": "list", "Watch": "watch",
		"BatchGet": "batch/get", "BatchRenew": "batch/renew", "GetPermit": "permit", "ResolveWrite": "resolve",
		"GetSeenVersion": "seen-version",
		"AcquireLease":   "lease/acquire", "RenewLease": "lease/renew", "ReleaseLease": "lease/release", "RevokeLease": "lease/revoke",
		"GetLease": "lease/get", "ListLeases": "lease/list", "GetLeaseHistory": "lease/history",
		"RevokeLeases": "lease/revoke-holder", "DeletePrefix": "delete-prefix", "ResetFence": "fence/reset",
		"TransferLease": "lease/transfer", "ClaimLease": "lease/claim", "ListAttached": "session/keys",
		"Lock": "lock", "GetLeader": "election/leader", "ObserveLeader": "election/observe",
	}
	handlers := map[string]route{}
	for _, method := range api.Store_ServiceDesc.Methods {
		handlers[method.MethodName] = route{unary: method.Handler}
	}
	for _, stream := range api.Store_ServiceDesc.Streams {
		handlers[stream.StreamName] = route{stream: stream.Handler}
	}
	routes := map[string]route{}
	for index := range storeMethods.Len() {
		name := string(storeMethods.Get(index).Name())
		if storeMethods.Get(index).IsStreamingClient() {
			continue
		}
		if paths[name] == "" {
			panic(fmt.Sprintf("method %s has no HTTP path", name))
		}
		target := handlers[name]
		target.methodName, target.isRead = name, isReadMethod(name)
		routes[pathPrefix+paths[name]] = target
	}
	return routes
}

// httpCall is one request under /v1/.
type httpCall struct {
	gateway *Gateway
	pool    *callPool
	writer  http.ResponseWriter
	request *http.Request
	// query holds the parameters that are fields of the call's message.
	query url.Values
	// releaseBody ends the reservation for the body.
	releaseBody func()
	// heartbeats is set while a decoded call can wait indefinitely.
	heartbeats *heartbeatWriter
}

// serveAPI returns an error only if it has written nothing.
func (g *Gateway) serveAPI(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	writer.Header().Set("Cache-Control", "no-store")
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return newInvalidError("query: %w", err)
	}
	if len(query["timeout"]) > 1 {
		return newInvalidError("timeout is given more than once")
	}
	methodName := g.routes[request.URL.Path].methodName
	pool := g.pools.getPool(methodName)
	timeout := g.getDefaultTimeout(pool)
	if query.Has("timeout") {
		timeout, err = time.ParseDuration(query.Get("timeout"))
		if err != nil || timeout <= 0 {
			return newInvalidError("timeout %q is not a positive duration such as 2s", query.Get("timeout"))
		}
		query.Del("timeout")
	}
	ctx, cancel := withCallTimeout(ctx, timeout)
	defer cancel()
	release, err := reserve(ctx, &pool.calls, 1)
	if err != nil {
		return err
	}
	defer release()
	err = g.cluster.checkExpected(ctx, request.Header.Values(clusterHeader))
	if mayNameCluster(ctx, err) {
		writer.Header().Set(clusterHeader, g.cluster.name.Load().text)
	}
	if err = cmp.Or(err, getSender(ctx).applyOrderHeaders(request.Header.Values)); err != nil {
		return err
	}
	getSender(ctx).httpMethod, getSender(ctx).mayBeProxyRetry = request.Method, mayBeProxyRetry(request)
	call := &httpCall{
		gateway: g, pool: pool, writer: writer, request: request.WithContext(ctx), query: query, releaseBody: func() {},
	}
	defer func() { call.releaseBody() }()
	if key, isKeyPath := strings.CutPrefix(request.URL.Path, keyPathPrefix); isKeyPath {
		return g.serveKey(ctx, call, key)
	}
	return g.serveMethod(ctx, call)
}

func (g *Gateway) serveMethod(ctx context.Context, call *httpCall) error {
	target, exists := g.routes[call.request.URL.Path]
	if !exists {
		// The status is not 404, which would read as an absent key.
		return newInvalidError("path %.100q is not %sKEY or one of %s",
			call.request.URL.Path, keyPathPrefix, strings.Join(slices.Sorted(maps.Keys(g.routes)), ", "))
	}
	allowedMethods := []string{http.MethodPost}
	if target.isRead {
		allowedMethods = append(allowedMethods, http.MethodGet)
	}
	if !slices.Contains(allowedMethods, call.request.Method) {
		return call.rejectMethod(allowedMethods...)
	}
	if err := call.checkHeaders(); err != nil {
		return err
	}
	if target.stream != nil {
		account, closeAccount := call.openAccount(http.NewResponseController(call.writer).SetWriteDeadline)
		defer closeAccount()
		events := &growingBuffer{account: account}
		stream := &lineStream{ctx: context.WithValue(ctx, eventCounterKey{}, events.addReadBytes), call: call}
		return stream.finish(target.stream(g.service, stream))
	}
	return g.serveUnary(ctx, call, target)
}

func (g *Gateway) serveUnary(ctx context.Context, call *httpCall, target route) error {
	if call.pool == g.pools.waiting {
		getSender(ctx).waitingCall = call
	}
	response, err := target.unary(g.service, ctx, func(message any) error {
		err := call.decodeJSON(message.(proto.Message), target.isRead)
		if err == nil && call.needsHeartbeats() {
			call.startUnaryHeartbeats()
		}
		return err
	}, nil)
	// A write fails only if the caller has gone.
	switch hasStarted := call.heartbeats.stop(); {
	case hasStarted && err == nil:
		defer call.setResetOnClose(false)
		_ = call.heartbeats.writeLine(encodeJSON(response.(proto.Message)))
		return nil
	case hasStarted:
		_ = call.heartbeats.writeLine(encodeFailure(toFailure(err)))
		call.resetConnection()
		return nil
	case err != nil:
		return err
	}
	movePermitToHeader(call.writer, response)
	line, release, err := call.encodeResponse(response, target.isRead)
	if err != nil {
		return err
	}
	defer release()
	writeJSON(call.writer, http.StatusOK, line)
	return nil
}

func (c *httpCall) rejectMethod(allowedMethods ...string) error {
	allowed := strings.Join(allowedMethods, ", ")
	c.writer.Header().Set("Allow", allowed)
	result := toFailure(newInvalidError("method %s is not one of %s", c.request.Method, allowed))
	result.httpStatus = http.StatusMethodNotAllowed
	return result
}

func writeFailure(writer http.ResponseWriter, err error) {
	result := toFailure(err)
	if pushback := result.getPushback(); pushback > 0 {
		writer.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(pushback.Seconds()))))
	}
	if result.isLeaseLost {
		writer.Header().Set(leaseLostHeader, "true")
	}
	if result.isOutcomeExpired {
		writer.Header().Set(outcomeExpiredHeader, "true")
	}
	movePermitToHeader(writer, result.message)
	writeJSON(writer, result.httpStatus, encodeFailure(result))
}

// lineStream presents an HTTP response of JSON lines to a streaming method.
type lineStream struct {
	// The embedded stream is nil: the methods use none of its header and trailer calls.
	grpc.ServerStream
	ctx  context.Context
	call *httpCall
}

func (s *lineStream) Context() context.Context { return s.ctx }

func (s *lineStream) RecvMsg(message any) error {
	if err := s.call.decodeJSON(message.(proto.Message), true); err != nil {
		return err
	}
	s.call.heartbeats = s.call.startHeartbeats("application/x-ndjson", nil)
	return nil
}

func (s *lineStream) SendMsg(message any) error {
	line, release, err := s.call.encodeResponse(message, true)
	if err != nil {
		return err
	}
	defer release()
	return s.call.heartbeats.writeLine(line)
}

// finish sends err as the last line if the status has been sent, and otherwise returns it.
func (s *lineStream) finish(err error) error {
	hasStarted := s.call.heartbeats.stop()
	if err == nil || !hasStarted {
		return err
	}
	_ = s.call.heartbeats.writeLine(encodeFailure(toFailure(err))) // It fails only if the caller has gone.
	return nil
}
