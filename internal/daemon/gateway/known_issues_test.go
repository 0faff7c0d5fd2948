package gateway_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestWriteThatATracelessProxyRepeatsAppliesOnce(t *testing.T) {
	issue := xfail.Mark(t)
	_, e := startCluster(t)
	proxy := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		e.open("PUT", "/v1/kv/a", strings.NewReader("first")).Body.Close() // The proxy loses this response.
		e.open("PUT", "/v1/kv/a", strings.NewReader("another client's")).Body.Close()
		e.open("PUT", "/v1/kv/a", strings.NewReader("first")).Body.Close()
	}))
	defer proxy.Close()
	endpoint{t: t, url: proxy.URL}.expect(200, "", "PUT", "/v1/kv/a", "first")
	if value := e.expect(200, "", "GET", "/v1/kv/a", "").body; value == "first" {
		issue.Errorf("the value is %q, expected that of the later write", value)
	}
}

func TestZeroTokenOfAnEarlierStubIsRejected(t *testing.T) {
	issue := xfail.Mark(t)
	_, e := startCluster(t)
	message := protodesc.ToDescriptorProto((&api.PutRequest{}).ProtoReflect().Descriptor())
	message.OneofDecl = nil
	for _, field := range message.Field {
		field.Proto3Optional, field.OneofIndex = nil, nil
	}
	file, err := protodesc.NewFile(&descriptorpb.FileDescriptorProto{
		Name: new("earlier.proto"), Syntax: new("proto3"), MessageType: []*descriptorpb.DescriptorProto{message},
	}, nil)
	check(t, err)
	request := dynamicpb.NewMessage(file.Messages().Get(0))
	request.Set(request.Descriptor().Fields().ByName("key"), protoreflect.ValueOfString("a"))
	request.Set(request.Descriptor().Fields().ByName("token"), protoreflect.ValueOfUint64(0))
	if err := e.connection.Invoke(t.Context(), api.Store_Put_FullMethodName, request, &api.Entry{}); err == nil {
		issue.Errorf("a Put with token 0 has applied, expected INVALID")
	}
}

// sendPipelinedMegabytes sends 2 MiB of reads on one stream.
func sendPipelinedMegabytes(t *testing.T, e endpoint) error {
	t.Helper()
	stream, err := e.store.Pipeline(t.Context())
	check(t, err)
	request := &api.PipelineRequest{Requests: []*api.PipelineRequest_Call{{Get: &api.GetRequest{Key: strings.Repeat("k", api.MaxKeyBytes)}}}}
	for range 2 << 20 / api.MaxKeyBytes {
		_ = stream.Send(request) // Recv reports the failure.
		if _, err := stream.Recv(); err != nil {
			return err
		}
	}
	return nil
}

func TestPipelineSurvivesADefaultNginx(t *testing.T) {
	_, e := startCluster(t)
	check(t, sendPipelinedMegabytes(t, startNginx(t, e, "client_max_body_size 0;")))
	issue := xfail.Mark(t)
	if err := sendPipelinedMegabytes(t, startNginx(t, e, "")); err != nil {
		issue.Errorf("the stream has ended with %v", err)
	}
}

func TestWriteThatAProxyDelaysDoesNotOverwriteALaterOne(t *testing.T) {
	issue := xfail.Mark(t)
	_, e := startCluster(t)
	received := make(chan *http.Request, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // The node rejects a truncated body.
		delayed := httptest.NewRequest(request.Method, request.URL.RequestURI(), bytes.NewReader(body))
		received <- delayed
		cancel() // The caller gives up, but the proxy keeps the request.
		<-request.Context().Done()
	}))
	defer proxy.Close()
	body := `{"key": "a", "value": "` + base64.StdEncoding.EncodeToString([]byte("earlier")) + `"}`
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, proxy.URL+"/v1/put", strings.NewReader(body))
	check(t, err)
	if response, err := http.DefaultClient.Do(request); err == nil {
		response.Body.Close()
		t.Fatalf("the delayed write has status %d, expected its cancellation", response.StatusCode)
	}

	e.expect(200, "", "PUT", "/v1/kv/a", "later")
	delayed := <-received
	e.open(delayed.Method, delayed.RequestURI, delayed.Body, "Via", "1.1 proxy").Body.Close()
	if value := e.expect(200, "", "GET", "/v1/kv/a", "").body; value != "later" {
		issue.Errorf("the value is %q, expected that of the later write", value)
	}
}
