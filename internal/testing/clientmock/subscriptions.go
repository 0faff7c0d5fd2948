package clientmock

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

// subscribe returns the response to a ROUTES with known_routes, or nil if that waits.
func (c *Cluster) subscribe(sent Attempt) *api.Response {
	response := c.listNewerRoutes(sent)
	if len(response.Routes) > 0 || sent.WaitMs == 0 {
		return response
	}
	c.subscriptions = append(c.subscriptions, sent)
	c.Schedule(time.Duration(sent.WaitMs)*time.Millisecond, func() {
		if index := slices.Index(c.subscriptions, sent); index >= 0 {
			c.subscriptions = slices.Delete(c.subscriptions, index, index+1)
			c.replyToSubscription(sent, c.listNewerRoutes(sent))
		}
	})
	return nil
}

func (c *Cluster) listNewerRoutes(sent Attempt) *api.Response {
	response := &api.Response{ClusterId: c.ClusterID, RootCount: uint32(c.Layout)}
	for index, partition := range sent.KnownRoutes.Partitions {
		for _, route := range c.Routes.AppendDescendants(nil, routing.Partition(partition)) {
			if route.Epoch > sent.KnownRoutes.Epochs[index] {
				response.Routes = append(response.Routes, route)
			}
		}
	}
	return response
}

func (c *Cluster) answerSubscriptions() {
	waiting := c.subscriptions
	c.subscriptions = nil
	for _, sent := range waiting {
		if response := c.listNewerRoutes(sent); len(response.Routes) > 0 {
			c.replyToSubscription(sent, response)
		} else {
			c.subscriptions = append(c.subscriptions, sent)
		}
	}
}

func (c *Cluster) replyToSubscription(sent Attempt, response *api.Response) {
	if node := sent.Link.Node; !c.Silent[node] && !c.Dead[node] && c.Links[sent.Address] == sent.Link {
		c.Reply(sent, response)
	}
}
