package admin

import (
	"context"
	"fmt"

	"github.com/epochkv/epochkv/api"
)

// Relay sends another client's request once to the controller member at address, and returns the response for that client.
func (c *Client) Relay(ctx context.Context, address string, request *api.Request) *api.Response {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	response, err := c.exchange(ctx, address, request)
	if err != nil {
		return &api.Response{Status: api.Status_STATUS_IN_DOUBT, Message: err.Error()}
	}
	return response
}

// exchangeThroughEndpoint is exchange that dials only relayEndpoints. The one that has answered last relays the
// requests for other addresses.
func (c *Client) exchangeThroughEndpoint(ctx context.Context, address string, request *api.Request) (*api.Response, error) {
	for index, endpoint := range c.relayEndpoints {
		if endpoint == address {
			response, err := c.exchangeInCluster(ctx, address, request)
			if err == nil {
				c.relayIndex.Store(int32(index))
			}
			return response, err
		}
	}
	return c.exchangeThroughNode(ctx, c.relayEndpoints[c.relayIndex.Load()], address, request)
}

// exchangeWithFallback is exchange that lets a node relay request if the process at address is at its connection limit.
func (c *Client) exchangeWithFallback(ctx context.Context, address string, request *api.Request) (*api.Response, error) {
	response, err := c.exchangeInCluster(ctx, address, request)
	endpoint := c.nodeAddress.Load()
	if err != nil || response.CallId != 0 || response.Status != api.Status_STATUS_OVERLOADED || endpoint == nil || *endpoint == address {
		return response, err
	}
	relayed, err := c.exchangeThroughNode(ctx, *endpoint, address, request)
	if err != nil {
		return nil, fmt.Errorf("%s; %s", response.Message, err.Error()) // A node that cannot relay has not rejected the call.
	}
	return relayed, nil
}

func (c *Client) exchangeThroughNode(ctx context.Context, endpoint, address string, request *api.Request) (*api.Response, error) {
	request.Key = []byte(address)
	response, err := c.exchangeInCluster(ctx, endpoint, request)
	switch {
	case err != nil:
		return nil, fmt.Errorf("through %s: %w", endpoint, err)
	case response.Status == api.Status_STATUS_IN_DOUBT:
		return nil, fmt.Errorf("through %s: %s", endpoint, response.Message)
	case response.Status == api.Status_STATUS_OK && len(response.Value) == 0 && response.Message != "":
		return nil, &RejectedError{Status: api.Status_STATUS_INVALID, Reason: fmt.Sprintf(
			"the node at %s cannot relay administrative calls: upgrade it, or omit --single-connection", endpoint)}
	default:
		return response, nil
	}
}
