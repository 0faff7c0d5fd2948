package gatewaydriver

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/loadgen"
)

// MaxHTTPConnectionCount bounds one client's connections. HTTP/1.1 needs one for each call in progress.
const MaxHTTPConnectionCount = 4

// NewHTTP returns a Driver that makes JSON calls over HTTP/1.1.
func NewHTTP(config Config) loadgen.Driver {
	scheme := "http://"
	if config.TLS != nil {
		scheme = "https://"
	}
	return newDriver(config, MaxHTTPConnectionCount, func(address string) connection {
		return httpConnection{scheme + address, &http.Transport{
			TLSClientConfig: config.TLS, MaxConnsPerHost: MaxHTTPConnectionCount, MaxIdleConnsPerHost: MaxHTTPConnectionCount,
		}}
	})
}

type httpConnection struct {
	baseURL   string
	transport *http.Transport
}

func (c httpConnection) send(ctx context.Context, request attempt) (*api.Entry, error) {
	call := newCall(request)
	body, err := protojson.Marshal(call.message)
	if err != nil {
		return nil, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, c.baseURL+call.httpPath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := c.transport.RoundTrip(post)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return decodeResponse(response)
}

func decodeResponse(response *http.Response) (*api.Entry, error) {
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	decoder := protojson.UnmarshalOptions{DiscardUnknown: true}
	if response.StatusCode == http.StatusOK {
		entry := &api.Entry{}
		return entry, decoder.Unmarshal(body, entry)
	}
	var result api.BatchResponse_Result // It has the form of an error's body.
	if decoder.Unmarshal(body, &result) != nil {
		result.Error = &api.Failure{Message: fmt.Sprintf("%s: %.200q", response.Status, body)}
	}
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After")) // It is 0 if absent.
	return nil, &rejection{result.Error, time.Duration(seconds) * time.Second}
}

func (c httpConnection) close() { c.transport.CloseIdleConnections() }
