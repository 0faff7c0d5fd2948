package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/routing"
)

// requester is the part of client.Client that sends requests to whole partitions.
type requester interface {
	Do(ctx context.Context, request *api.Request) (*api.Response, error)
}

// partitionSender sends a request to one partition of one cluster.
type partitionSender func(request *api.Request) (*api.Response, error)

// visitPartitions calls visit for each partition in turn, and for both children if visit finds that it has been split.
func visitPartitions(ctx context.Context, store requester, visit func(send partitionSender) error) (clusterID uint64, _ error) {
	routes, err := store.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_ROUTES})
	if err != nil {
		return 0, err
	}
	for queue := routing.Layout(routes.RootCount).Roots(); len(queue) > 0; queue = queue[1:] {
		partition := queue[0]
		err := visit(func(request *api.Request) (*api.Response, error) {
			request.ClusterId, request.Partition = routes.ClusterId, uint64(partition)
			return store.Do(ctx, request)
		})
		if errors.Is(err, client.ErrPartitionSplit) {
			children := partition.Children()
			queue = append(queue, children[:]...)
		} else if err != nil {
			return 0, fmt.Errorf("partition %d: %w", partition, err)
		}
	}
	return routes.ClusterId, nil
}
