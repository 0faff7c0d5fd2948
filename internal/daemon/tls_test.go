package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host/reactor"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

func TestGatewayAuthenticatesWithConnectionState(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	d, err := StartNode(NodeSettings{Controllers: []string{certificateSource.Listener.Addr().String()}, Settings: Settings{
		AllowsVolatileStorage: true,
		Name:                  "n1", DataDirectory: t.TempDir(), MarkerDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		ListenAddress: "127.0.0.1:0", HTTPListenAddress: "127.0.0.1:0",
		Security: &reactor.Security{
			ServerTLS: &tls.Config{Certificates: certificateSource.TLS.Certificates},
			Authenticate: func(state tls.ConnectionState) (reactor.Identity, error) {
				return reactor.Identity{}, errors.New("rejected over " + state.NegotiatedProtocol)
			},
		},
	}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		d.Kill()
		if err := d.Run(context.Background()); err != nil {
			t.Error(err)
		}
	})

	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}}
	response, err := httpClient.Get("https://" + d.HTTPAddress() + "/v1/kv/key")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), "rejected over http/1.1") {
		t.Errorf("HTTP: status %d, body %q, expected the rejection", response.StatusCode, body)
	}

	native, err := transport.Dialer{TLS: &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"epochkv"}}}.Dial(t.Context(), d.HTTPAddress())
	if err != nil {
		t.Fatal(err)
	}
	defer native.Close()
	if payload, err := frame.NewReader(native, api.MaxClientFrameBytes).ReadFrame(); !strings.Contains(string(payload), "rejected over epochkv") {
		t.Errorf("native protocol: frame %q, error %v, expected the rejection", payload, err)
	}

	connection, err := grpc.NewClient("passthrough:///"+d.HTTPAddress(),
		grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{InsecureSkipVerify: true})))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if _, err := api.NewStoreClient(connection).Get(t.Context(), &api.GetRequest{Key: "key"}); err == nil || !strings.Contains(err.Error(), "rejected over h2") {
		t.Errorf("gRPC: error %v, expected the rejection", err)
	}
}
