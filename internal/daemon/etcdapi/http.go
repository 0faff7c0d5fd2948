package etcdapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/internal/daemon/gateway"
	"github.com/epochkv/epochkv/internal/limiter"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxJSONBytes bounds one request message, whose values are in base64.
	maxJSONBytes = 2 * maxMessageBytes
	// bodyTimeout bounds the reading of a unary request.
	bodyTimeout = 30 * time.Second
	// writeBufferBytes is the unit in which a response of several pages is written.
	writeBufferBytes = 64 << 10
)

// httpRoute serves a request whose context has its caller.
type httpRoute func(http.ResponseWriter, *http.Request)

func (s *Server) newRoutes() map[string]httpRoute {
	routes := map[string]httpRoute{
		"GET /version": s.serveVersion,
		"GET /livez":   func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") },
		"GET /readyz":  s.serveReadiness,
		"GET /health":  s.serveHealth,

		"POST /v3/kv/range":            newUnaryRoute(s, s.Range),
		"POST /v3/kv/put":              newUnaryRoute(s, s.Put),
		"POST /v3/kv/deleterange":      newUnaryRoute(s, s.DeleteRange),
		"POST /v3/kv/txn":              newUnaryRoute(s, s.Txn),
		"POST /v3/kv/compaction":       newUnaryRoute(s, s.Compact),
		"POST /v3/watch":               newStreamRoute(s, s.serveWatches),
		"POST /v3/lease/grant":         newUnaryRoute(s, s.LeaseGrant),
		"POST /v3/lease/revoke":        newUnaryRoute(s, s.LeaseRevoke),
		"POST /v3/lease/keepalive":     newStreamRoute(s, s.serveKeepAlives),
		"POST /v3/lease/timetolive":    newUnaryRoute(s, s.LeaseTimeToLive),
		"POST /v3/lease/leases":        newUnaryRoute(s, s.LeaseLeases),
		"POST /v3/cluster/member/list": newUnaryRoute(s, s.MemberList),
		"POST /v3/maintenance/status":  newUnaryRoute(s, s.Status),
		"POST /v3/maintenance/alarm":   newUnaryRoute(s, s.Alarm),
	}
	for _, name := range []string{"revoke", "timetolive", "leases"} {
		routes["POST /v3/kv/lease/"+name] = routes["POST /v3/lease/"+name]
	}
	return routes
}

// ServeHTTP serves etcd's JSON gateway and probes.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	ctx, err := s.withCaller(request.Context(), request.TLS, gateway.GetHTTPFlow(request.Context()))
	name := request.Method + " " + strings.Replace(request.URL.Path, "/v3beta/", "/v3/", 1)
	route := s.routes[name]
	if err == nil && route == nil {
		err = newUnimplementedError(name)
	}
	if err != nil {
		writeError(writer, err)
		return
	}
	getCaller(ctx).requiresLeader = request.Header.Get("Grpc-Metadata-"+rpctypes.MetadataRequireLeaderKey) == rpctypes.MetadataHasLeader
	route(writer, request.WithContext(ctx))
}

func writeJSON(writer http.ResponseWriter, httpStatus int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(httpStatus)
	_ = json.NewEncoder(writer).Encode(body) // It fails if the caller has gone.
}

func (s *Server) serveVersion(writer http.ResponseWriter, _ *http.Request) {
	writeJSON(writer, http.StatusOK, map[string]string{"etcdserver": Version, "etcdcluster": Version, "storage": Version})
}

// checkHealth runs a linearizable read.
func (s *Server) checkHealth(ctx context.Context) error {
	return s.runUnary(ctx, 0, func(ctx context.Context) error {
		_, _, err := s.read(ctx, &wire.NamespaceRead{})
		return err
	})
}

func (s *Server) serveHealth(writer http.ResponseWriter, request *http.Request) {
	if err := s.checkHealth(request.Context()); err != nil {
		writeJSON(writer, http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": status.Convert(err).Message()})
		return
	}
	writeJSON(writer, http.StatusOK, map[string]string{"health": "true", "reason": ""})
}

func (s *Server) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	if err := s.checkHealth(request.Context()); err != nil {
		http.Error(writer, status.Convert(err).Message(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

var httpStatuses = map[codes.Code]int{
	codes.InvalidArgument: http.StatusBadRequest, codes.OutOfRange: http.StatusBadRequest, codes.FailedPrecondition: http.StatusBadRequest,
	codes.NotFound: http.StatusNotFound, codes.PermissionDenied: http.StatusForbidden, codes.ResourceExhausted: http.StatusTooManyRequests,
	codes.Unimplemented: http.StatusNotImplemented,
}

// describeError returns the fields that any release of etcd's gateway has for err, because clients expect different ones.
func describeError(err error) (httpStatus int, fields map[string]any) {
	described := status.Convert(err)
	httpStatus, isListed := httpStatuses[described.Code()]
	if !isListed {
		httpStatus = http.StatusServiceUnavailable
	}
	return httpStatus, map[string]any{
		"error": described.Message(), "message": described.Message(),
		"code": uint32(described.Code()), "grpc_code": uint32(described.Code()), "http_code": httpStatus,
	}
}

func writeError(writer http.ResponseWriter, err error) {
	httpStatus, fields := describeError(err)
	writeJSON(writer, httpStatus, fields)
}

// messageReader reads a body's JSON messages, each of at most maxJSONBytes.
type messageReader struct {
	body    io.Reader
	decoder *json.Decoder
	// account holds the size of the largest message, because the decoder keeps its buffer.
	account                    *limiter.Account
	messageBytes, largestBytes int
}

// newMessageReader returns a reader whose account the caller must close.
func (s *Server) newMessageReader(request *http.Request, controller *http.ResponseController) *messageReader {
	abort := func() { _ = controller.SetReadDeadline(time.Now()) } // It fails if the caller has gone.
	reader := &messageReader{body: request.Body, account: s.config.Buffers.NewAccount(getCaller(request.Context()).calls.Name(), abort)}
	reader.decoder = json.NewDecoder(reader)
	return reader
}

// Read implements io.Reader for the decoder.
func (r *messageReader) Read(buffer []byte) (int, error) {
	count, err := r.body.Read(buffer)
	if r.messageBytes += count; r.messageBytes > maxJSONBytes {
		return 0, rpctypes.ErrGRPCRequestTooLarge
	}
	if r.messageBytes > max(r.largestBytes, limiter.UncountedBytes) {
		if r.largestBytes = r.messageBytes; r.account.Resize(r.largestBytes) != nil {
			return 0, rpctypes.ErrGRPCRequestTooManyRequests
		}
	}
	return count, err
}

// readMessage returns io.EOF at the end of the body. Like etcd, it ignores unknown fields.
// Unless reserve is nil, it first calls that with an upper bound on the number of nested messages.
func (r *messageReader) readMessage(message proto.Message, reserve func(messageCount int) error) error {
	var encoded json.RawMessage
	r.messageBytes = 0
	err := r.decoder.Decode(&encoded)
	if err == nil {
		r.account.MarkProgress()
		if reserve != nil {
			if err := reserve(bytes.Count(encoded, []byte("{"))); err != nil {
				return err
			}
		}
		err = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message)
	} else if _, isStatus := status.FromError(err); isStatus || errors.Is(err, io.EOF) {
		return err
	} else if errors.Is(err, os.ErrDeadlineExceeded) { // The body was too slow, or its buffer was aborted.
		return rpctypes.ErrGRPCTimeout
	}
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "epochkv: the request is no %s: %v", proto.MessageName(message), err)
	}
	return nil
}

func newUnaryRoute[Request, Response any](s *Server, method func(context.Context, *Request) (*Response, error)) httpRoute {
	return func(writer http.ResponseWriter, httpRequest *http.Request) {
		var response *Response
		request, controller, sender := new(Request), http.NewResponseController(writer), getCaller(httpRequest.Context())
		// A late abort must not affect the connection's next request.
		var once sync.Once
		sender.abortWrite = func() { once.Do(func() { _ = controller.SetWriteDeadline(time.Now()) }) }
		defer once.Do(func() {})
		defer sender.releasePages()
		_ = controller.SetReadDeadline(time.Now().Add(bodyTimeout)) // It fails if the caller has gone.
		reader := s.newMessageReader(httpRequest, controller)
		err := reader.readMessage(any(request).(proto.Message), func(count int) error { return s.reserveMessages(sender, count) })
		reader.account.Close()
		if err == nil || errors.Is(err, io.EOF) {
			err = s.runUnary(httpRequest.Context(), proto.Size(any(request).(proto.Message)), func(ctx context.Context) (err error) {
				response, err = method(ctx, request)
				return err
			})
		}
		s.releaseMessages(sender)
		if err == nil {
			err = s.writeResponse(writer, sender, any(response).(proto.Message))
		}
		if s.counters.countCall(err); err != nil {
			writeError(writer, err)
		}
	}
}

// writeResponse fails only if it has written nothing. A response of several pages is encoded while it is written.
func (s *Server) writeResponse(writer http.ResponseWriter, sender *caller, response proto.Message) error {
	writer.Header().Set("Content-Type", "application/json")
	if sender.pages != nil {
		buffered := bufio.NewWriterSize(progressWriter{writer, sender.pages}, writeBufferBytes)
		_ = writeJSONLine(buffered, "", response, "\n") // It has no string, so this fails only if the caller has gone.
		_ = buffered.Flush()
		return nil
	}
	account := s.config.Buffers.NewAccount(sender.calls.Name(), sender.abortWrite)
	defer account.Close()
	reserve := account.Resize
	if sender.hasWritten.Load() {
		reserve = func(byteCount int) error { account.ForceResize(byteCount); return nil }
	}
	line, err := encodeJSONLine("", response, "\n", reserve)
	if err == nil {
		_, _ = writer.Write(line) // It fails if the caller has gone.
	}
	return err
}

// progressWriter marks each finished write as progress of account.
type progressWriter struct {
	writer  io.Writer
	account *limiter.Account
}

func (w progressWriter) Write(data []byte) (int, error) {
	defer w.account.MarkProgress()
	return w.writer.Write(data)
}

// jsonStream implements messageStream. Each response is a line.
type jsonStream[Request, Response any] struct {
	ctx          context.Context
	server       *Server
	reader       *messageReader
	writer       http.ResponseWriter
	controller   *http.ResponseController
	hasResponded bool
}

func (j *jsonStream[Request, Response]) Context() context.Context { return j.ctx }

func (j *jsonStream[Request, Response]) Recv() (*Request, error) {
	request := new(Request)
	return request, j.reader.readMessage(any(request).(proto.Message), nil)
}

func (j *jsonStream[Request, Response]) Send(response *Response) error {
	var line []byte
	message, sender := any(response).(proto.Message), getCaller(j.ctx)
	account := j.server.config.Buffers.NewAccount(sender.calls.Name(), func() { _ = j.controller.SetWriteDeadline(time.Now()) })
	defer account.Close()
	err := sender.encodeStreamResponse(j.ctx, message, func() (err error) {
		if line, err = encodeJSONLine(`{"result":`, message, "}\n", account.Resize); err != nil {
			account.ForceResize(0)
		}
		return err
	})
	if err != nil {
		return err
	}
	return j.writeLine(http.StatusOK, line)
}

// writeLine makes one write, because some clients parse each HTTP chunk by itself.
func (j *jsonStream[Request, Response]) writeLine(httpStatus int, line []byte) error {
	if !j.hasResponded {
		j.writer.Header().Set("Content-Type", "application/json")
		j.writer.WriteHeader(httpStatus)
	}
	j.hasResponded = true
	_, _ = j.writer.Write(line) // Flush returns its error.
	return j.controller.Flush()
}

func newStreamRoute[Request, Response any](s *Server, serve func(messageStream[Request, Response]) error) httpRoute {
	return func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		stream := &jsonStream[Request, Response]{server: s, reader: s.newMessageReader(request, controller), writer: writer, controller: controller}
		defer stream.reader.account.Close()
		_ = stream.controller.EnableFullDuplex() // It fails only for a writer of another server.
		err := s.runStream(request.Context(), func(ctx context.Context) error {
			stream.ctx = ctx
			return serve(stream)
		})
		if err != nil {
			httpStatus, fields := describeError(err)
			writer.Header().Set("Connection", "close")
			line, _ := json.Marshal(map[string]any{"error": fields}) // The fields are strings and numbers.
			_ = stream.writeLine(httpStatus, append(line, '\n'))     // It fails if the caller has gone.
			_ = stream.controller.SetReadDeadline(time.Now())        // It ends a Recv that still waits.
		}
	}
}
