package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/harness/loadgen"
)

// maxInFlightCount bounds the calls of one process that etcd has at a time. Further ones wait, which counts as their
// latency. Without the bound, overload lowers etcd's throughput by a third. journal/etcd-comparison.md has the figures.
const maxInFlightCount = 8192

// etcdClient maps a lease to a key whose fencing token is its creation revision. A renewal is a put on the condition
// of that revision, and a read is linearizable. The keys have no TTL, so etcd does no work for expiry.
type etcdClient struct {
	connections []*grpc.ClientConn
	// inFlight is the process's semaphore for maxInFlightCount.
	inFlight chan struct{}
}

// newEtcdDriver gives each client connectionCount connections, to the endpoints in turn.
func newEtcdDriver(endpoints []string, connectionCount int) loadgen.Driver {
	var totalCount atomic.Int64
	inFlight := make(chan struct{}, maxInFlightCount)
	return func(*client.Poller) (loadgen.Client, error) {
		created := &etcdClient{inFlight: inFlight}
		for range connectionCount {
			endpoint := endpoints[int(totalCount.Add(1))%len(endpoints)]
			connection, err := grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()),
				grpc.WithNoProxy(), grpc.WithStaticStreamWindowSize(streamWindowBytes), grpc.WithStaticConnWindowSize(connectionWindowBytes))
			if err != nil {
				return nil, errors.Join(err, created.Close())
			}
			created.connections = append(created.connections, connection)
		}
		return created, nil
	}
}

func (c *etcdClient) Start(requests []*loadgen.Request) {
	for _, request := range requests {
		go func() { request.Callback(c.execute(request)) }()
	}
}

func (c *etcdClient) execute(request *loadgen.Request) (client.Result, error) {
	c.inFlight <- struct{}{}
	defer func() { <-c.inFlight }()
	ctx, cancel := context.WithTimeout(context.Background(), client.DefaultRequestTimeout)
	defer cancel()
	store := etcdserverpb.NewKVClient(c.connections[rand.IntN(len(c.connections))])
	if request.Kind == history.KindGet {
		return read(ctx, store, request.Key)
	}
	return write(ctx, store, request)
}

func read(ctx context.Context, store etcdserverpb.KVClient, key string) (client.Result, error) {
	response, err := store.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(key)})
	if err != nil {
		return client.Result{}, err
	}
	if len(response.Kvs) == 0 {
		return client.Result{}, client.ErrNotFound
	}
	found := response.Kvs[0]
	return client.Result{Record: client.Record{Value: found.Value, Version: uint64(found.ModRevision), Token: uint64(found.CreateRevision)}}, nil
}

// write stores a record as it acquires a lease: on the condition that the key is absent.
func write(ctx context.Context, store etcdserverpb.KVClient, request *loadgen.Request) (client.Result, error) {
	key := []byte(request.Key)
	response, err := store.Txn(ctx, &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{{
			Key: key, Target: etcdserverpb.Compare_CREATE, TargetUnion: &etcdserverpb.Compare_CreateRevision{CreateRevision: int64(request.Token)},
		}},
		Success: []*etcdserverpb.RequestOp{{
			Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key, Value: request.Value}},
		}},
	})
	switch {
	case status.Code(err) == codes.ResourceExhausted:
		return client.Result{}, err
	case err != nil:
		return client.Result{}, fmt.Errorf("%w: %w", client.ErrUnknown, err)
	case !response.Succeeded && request.Token == 0:
		return client.Result{}, client.ErrLeaseHeld
	case !response.Succeeded:
		return client.Result{}, client.ErrLeaseLost
	}
	version := uint64(response.Header.Revision)
	return client.Result{Record: client.Record{Version: version, Token: cmp.Or(request.Token, version)}}, nil
}

func (c *etcdClient) Close() error {
	var errs []error
	for _, connection := range c.connections {
		errs = append(errs, connection.Close())
	}
	return errors.Join(errs...)
}
