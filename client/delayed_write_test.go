package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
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

// delayWrite runs write with a new client of config, and cancels it once a proxy has kept its frame with the text "delayed".
// deliver sends that frame, and returns its response.
func delayWrite(t *testing.T, cluster *epochkvtest.Cluster, config client.Config, write func(context.Context, *client.Client) error,
) (writer *client.Client, deliver func() *api.Response) {
	return delayWriteOfProcess(t, cluster, config, config.OrdersWrites, write)
}

// delayWriteOfProcess is delayWrite for a process that exits after the cancellation if exits is true.
func delayWriteOfProcess(t *testing.T, cluster *epochkvtest.Cluster, config client.Config, exits bool,
	write func(context.Context, *client.Client) error,
) (writer *client.Client, deliver func() *api.Response) {
	cancelledCtx, cancel := context.WithCancel(t.Context())
	hasEnded := make(chan struct{})
	proxy := &delayingProxy{target: cluster.ListEndpoints()[0], marker: "delayed", deliveries: make(chan func() *api.Response, 1)}
	proxy.onCut = func() {
		cancel()
		<-hasEnded
	}
	config.Endpoints, config.SingleConnection, config.TCPOnly = []string{proxy.listen(t)}, true, true
	writer = expectSuccess(client.New(config))(t)
	t.Cleanup(func() { writer.Close() })
	err := write(cancelledCtx, writer)
	if exits {
		writer.Close()
	}
	close(hasEnded)
	expectError(t, err, client.ErrUnknown)
	return writer, <-proxy.deliveries
}

func putDelayed(options ...client.Option) func(context.Context, *client.Client) error {
	return func(ctx context.Context, writer *client.Client) error {
		_, err := writer.Put(ctx, "k", []byte("delayed"), options...)
		return err
	}
}

func TestDelayedWriteWithAnIdempotencyKeyOverwritesNoLaterWrite(t *testing.T) {
	t.Parallel()
	cluster, ctx, once := epochkvtest.Start(t), t.Context(), client.WithIdempotencyKey("once")
	other := cluster.Client
	expectSuccess(other.Put(ctx, "k", []byte("first")))(t) // The seen version of other now precedes the resolution.

	writer, deliver := delayWrite(t, cluster, client.Config{}, putDelayed(once))
	expectSuccess(writer.Put(ctx, "k", []byte("next")))(t)
	expectEqual(t, "status of the delayed attempt", deliver().GetStatus(), api.Status_STATUS_OUTCOME_EXPIRED)
	expectEqual(t, "value", string(expectSuccess(writer.Get(ctx, "k"))(t).Value), "next")

	version := expectSuccess(other.Put(ctx, "k", []byte("delayed"), once))(t).Version
	expectEqual(t, "version of a further repetition", expectSuccess(writer.Put(ctx, "k", []byte("delayed"), once))(t).Version, version)
}

func TestDelayedWriteWithAnIdempotencyKeyDoesNotFollowABulkRemoval(t *testing.T) {
	t.Parallel()
	writer, deliver := delayWrite(t, epochkvtest.Start(t), client.Config{}, putDelayed(client.WithIdempotencyKey("once")))
	expectSuccess(writer.DeletePrefix(t.Context(), "k", client.BulkOptions{}))(t)
	expectEqual(t, "status of the delayed attempt", deliver().GetStatus(), api.Status_STATUS_OUTCOME_EXPIRED)
}

func TestConcurrentRepetitionsOfAnUnknownWriteApplyOnce(t *testing.T) {
	t.Parallel()
	cluster, ctx, once := epochkvtest.Start(t), t.Context(), client.WithIdempotencyKey("once")
	writer, deliver := delayWrite(t, cluster, client.Config{}, putDelayed(once))
	var group sync.WaitGroup
	versions := make([]uint64, 16)
	for index := range versions {
		store := []*client.Client{writer, cluster.Client}[index%2]
		group.Go(func() { _, _ = writer.Put(ctx, "k", []byte("next")) }) // It only starts the resolution.
		group.Go(func() {
			result, err := store.Put(ctx, "k", []byte("delayed"), once)
			if versions[index] = result.Version; err != nil {
				t.Errorf("repetition %d: %v", index, err)
			}
		})
	}
	group.Wait()
	expectEqual(t, "versions of the repetitions", len(slices.Compact(versions)), 1)
	expectEqual(t, "version of the delayed attempt", deliver().GetVersion(), versions[0])
}

func TestOrderedWriteOfAnExitedProcessFollowsNoLaterWrite(t *testing.T) {
	t.Parallel()
	cluster, ctx := epochkvtest.Start(t), t.Context()
	config := client.Config{Endpoints: cluster.ListEndpoints(), OrdersWrites: true}
	next := expectSuccess(client.New(config))(t)
	defer next.Close()
	for name, writeLater := range map[string]func(){
		"put":          func() { expectSuccess(next.Put(ctx, "k", nil))(t) },
		"bulk removal": func() { expectSuccess(next.DeletePrefix(ctx, "k", client.BulkOptions{}))(t) },
	} {
		_, deliver := delayWrite(t, cluster, config, putDelayed())
		writeLater()
		expectEqual(t, "status after a "+name, deliver().GetStatus(), api.Status_STATUS_NEVER_APPLIED)
	}
	expectSuccess(cluster.Client.Put(ctx, "k", nil))(t) // It overtakes the seen version of next.
	expectSuccess(next.Put(ctx, "k", nil))(t)
}
