package faultnet

import (
	"strings"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// frameFilter applies the Filter of client to its frames, and rewrites the routes that it receives.
type frameFilter struct {
	network *Network
	client  string
	// isActive is set for a named client, unless the server is in another cluster, whose routes are not rewritten.
	isActive bool
}

func newFrameFilter(n *Network, client string, isForeign bool) frameFilter {
	return frameFilter{network: n, client: client, isActive: client != Anonymous && !isForeign}
}

// appendRequest appends payload to frames, or else passes the frame with which the proxy answers it to respond.
func (f frameFilter) appendRequest(frames, payload []byte, respond func(response []byte)) []byte {
	if onRequest := f.network.getFilter(f.client).OnRequest; onRequest != nil && f.isActive {
		var request api.Request
		if request.UnmarshalVTUnsafe(payload) == nil {
			if response := onRequest(&request); response != nil {
				respond(frame.AppendMessage(nil, response))
				return frames
			}
		}
	}
	return frame.AppendPayload(frames, payload)
}

func (f frameFilter) appendResponse(frames, payload []byte) ([]byte, error) {
	var response api.Response
	if !f.isActive || response.UnmarshalVTUnsafe(payload) != nil {
		return frame.AppendPayload(frames, payload), nil //nolint:nilerr // The client is to see the invalid frame.
	}
	if onResponse := f.network.getFilter(f.client).OnResponse; onResponse != nil && !onResponse(&response) {
		return frames, nil
	}
	endpoints := response.RouteChanges.GetEndpoints()
	for _, route := range response.Routes {
		endpoints = append(endpoints, route.Members...)
	}
	for _, endpoint := range endpoints {
		var err error
		if endpoint.Address, err = f.network.GetAddress(Link{f.client, strings.Clone(endpoint.Name)}); err != nil {
			return frames, err
		}
	}
	return frame.AppendMessage(frames, &response), nil
}
