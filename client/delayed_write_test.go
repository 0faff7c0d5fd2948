package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// delayingProxy forwards connections to a node. It cuts the first that carries a frame with marker, and keeps that frame.
type delayingProxy struct {
	target, marker string
	once           sync.Once
	// onCut runs before the client learns of the cut.
	onCut func()
	// deliveries gets a function that sends the kept frame on its old connection to the node, and returns the response.
	deliveries chan func() *api.Response
}

func (p *delayingProxy) listen(t *testing.T) (address string) {
	listener := expectSuccess(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			go p.forward(t, downstream)
		}
	}()
	return listener.Addr().String()
}

func (p *delayingProxy) forward(t *testing.T, downstream net.Conn) {
	defer downstream.Close()
	upstream, err := net.Dial("tcp", p.target)
	if err != nil {
		return
	}
	context.AfterFunc(t.Context(), func() { upstream.Close() })
	isCut, late := make(chan struct{}), make(chan *api.Response, 1)
	go forwardResponses(upstream, downstream, isCut, late)
	for reader := frame.NewReader(downstream, api.MaxClientFrameBytes); ; {
		payload, err := reader.ReadFrame()
		if err != nil {
			return
		}
		data, isKept := frame.AppendPayload(nil, payload), false
		if bytes.Contains(payload, []byte(p.marker)) {
			p.once.Do(func() { isKept = true })
		}
		if isKept {
			close(isCut)
			p.onCut()
			p.deliveries <- func() *api.Response {
				_, _ = upstream.Write(data) // After a failure, late is closed.
				return <-late
			}
			return
		}
		_, _ = upstream.Write(data) // The client notices a failure by its timeout.
	}
}

// forwardResponses passes the first response to a request after the cut to late, and all earlier ones to downstream.
func forwardResponses(upstream io.Reader, downstream io.Writer, isCut <-chan struct{}, late chan<- *api.Response) {
	defer close(late)
	reader := frame.NewReader(upstream, api.MaxClientFrameBytes)
	for payload, err := reader.ReadFrame(); err == nil; payload, err = reader.ReadFrame() {
		select {
		case <-isCut:
			if response := new(api.Response); response.UnmarshalVT(payload) == nil && response.RouteChanges == nil {
				late <- response
				return
			}
		default:
			_, _ = downstream.Write(frame.AppendPayload(nil, payload)) // The client has left if it fails.
		}
	}
}

func TestDelayedWriteWithAnIdempotencyKeyOverwritesNoLaterWrite(t *testing.T) {
	t.Parallel()
	cluster, ctx, once := epochkvtest.Start(t), t.Context(), client.WithIdempotencyKey("once")
	endpoint, other := cluster.ListEndpoints()[0], cluster.Client
	cancelledCtx, cancel := context.WithCancel(ctx)
	hasEnded := make(chan struct{})
	proxy := &delayingProxy{target: endpoint, marker: "delayed", deliveries: make(chan func() *api.Response, 1)}
	proxy.onCut = func() {
		cancel()
		<-hasEnded
	}
	writer := expectSuccess(client.New(client.Config{Endpoints: []string{proxy.listen(t)}, SingleConnection: true, TCPOnly: true}))(t)
	defer writer.Close()
	expectSuccess(other.Put(ctx, "k", []byte("first")))(t) // The seen version of other now precedes the resolution.

	_, err := writer.Put(cancelledCtx, "k", []byte("delayed"), once)
	close(hasEnded)
	expectError(t, err, client.ErrUnknown)
	expectSuccess(writer.Put(ctx, "k", []byte("next")))(t)
	response := (<-proxy.deliveries)()
	expectEqual(t, "status of the delayed attempt", response.GetStatus(), api.Status_STATUS_OUTCOME_EXPIRED)
	expectEqual(t, "value", string(expectSuccess(writer.Get(ctx, "k"))(t).Value), "next")

	version := expectSuccess(other.Put(ctx, "k", []byte("delayed"), once))(t).Version
	expectEqual(t, "version of a further repetition", expectSuccess(writer.Put(ctx, "k", []byte("delayed"), once))(t).Version, version)
}
