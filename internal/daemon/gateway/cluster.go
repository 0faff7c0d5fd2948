package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/ids"
)

const (
	// clusterHeader names the node's cluster in a response, and the expected cluster in a request.
	clusterHeader            = "epochkv-cluster-id"
	registrationPollInterval = 50 * time.Millisecond
)

var errWrongCluster = errors.New("wrong cluster")

// Cluster identifies the cluster of a node.
type Cluster struct {
	ID uint64
	// PredecessorIDs lists the clusters whose successor a restore has declared this one.
	PredecessorIDs []uint64
	Version        ids.ClusterVersion
}

// clusterName holds the encodings of a cluster's ID. It is immutable.
type clusterName struct {
	id       uint64
	text     string
	metadata metadata.MD
}

// clusterChecker rejects the calls that expect another cluster.
type clusterChecker struct {
	getCluster func() (Cluster, error)
	// name is nil until the node has a cluster, which then never changes.
	name atomic.Pointer[clusterName]
	// successionTime is the time of the first call that has named a predecessor, or nil. The restore precedes it.
	successionTime atomic.Pointer[time.Time]
	// knownVersion is the cluster's version at the Unix time knownVersionTime, or 0.
	knownVersion     atomic.Uint64
	knownVersionTime atomic.Int64
}

// waitForName waits for the node's first registration, as long as a forwarded call would.
func (c *clusterChecker) waitForName(ctx context.Context) (*clusterName, error) {
	if name := c.name.Load(); name != nil {
		return name, nil
	}
	ctx, cancel := context.WithTimeout(ctx, client.DefaultRequestTimeout)
	defer cancel()
	for {
		cluster, err := c.getCluster()
		if err == nil {
			text := fmt.Sprintf("%016x", cluster.ID)
			c.name.Store(&clusterName{cluster.ID, text, metadata.Pairs(clusterHeader, text)})
			return c.name.Load(), nil
		}
		// Every authenticated sender may ask for routes. Any other gets its rejection without the wait.
		if err := authorize(ctx, &api.Request{Operation: api.Operation_OPERATION_ROUTES}); err != nil {
			return nil, err
		}
		select {
		case <-time.After(registrationPollInterval):
		case <-ctx.Done():
			return nil, err
		}
	}
}

// checkExpected returns an error unless headerValues, the clusterHeader of a request, is absent, or names the node's
// cluster or a predecessor of it. It records its result in the sender of ctx.
func (c *clusterChecker) checkExpected(ctx context.Context, headerValues []string) error {
	name, err := c.waitForName(ctx)
	if err == nil && len(headerValues) > 0 {
		err = c.checkID(getSender(ctx), name, headerValues)
	}
	getSender(ctx).isInCluster = err == nil
	return err
}

func (c *clusterChecker) checkID(sender *senderContext, name *clusterName, headerValues []string) error {
	text := strings.Join(headerValues, ", ")
	expectedID, err := strconv.ParseUint(text, 16, 64)
	if err != nil || expectedID == 0 {
		return newInvalidError("%s is %.100q: expected one non-zero hexadecimal number of up to 16 digits",
			clusterHeader, text)
	}
	if expectedID == name.id {
		return nil
	}
	cluster, err := c.getCluster() // A restore adds the predecessors after the registration.
	if err != nil {
		return err
	}
	if !slices.Contains(cluster.PredecessorIDs, expectedID) {
		return fmt.Errorf("%w: the node is in cluster %s, expected %016x", errWrongCluster, name.text, expectedID)
	}
	c.successionTime.CompareAndSwap(nil, new(time.Now()))
	sender.mayRepeatLostOutcome = time.Since(*c.successionTime.Load()) < api.IdempotencyRetention
	return nil
}

// mayNameCluster reports whether the response to the call of ctx, which has ended with err, may have a clusterHeader.
// A caller takes a new ID for that of a successor, unless the reason is WRONG_CLUSTER.
func mayNameCluster(ctx context.Context, err error) bool {
	sender, exists := ctx.Value(senderKey{}).(*senderContext)
	return exists && sender.isInCluster || errors.Is(err, errWrongCluster)
}

// setHeader names the cluster in the response to a gRPC call that checkExpected has accepted.
func (c *clusterChecker) setHeader(ctx context.Context) {
	_ = grpc.SetHeader(ctx, c.name.Load().metadata) // It fails if scheduleHeader has sent it, or if the caller has gone.
}

// isBeforeVersion5 reports whether an owner may run release 0.4.0. It can be a second late. A node that has not registered
// since its restart cannot tell, and assumes that none does.
func (c *clusterChecker) isBeforeVersion5() bool {
	version := ids.ClusterVersion(c.knownVersion.Load())
	if version >= ids.ClusterVersion5 {
		return false
	}
	if now := time.Now().Unix(); c.knownVersionTime.Swap(now) != now || version == 0 {
		cluster, _ := c.getCluster()
		version = max(version, cluster.Version)
		c.knownVersion.Store(uint64(version))
	}
	return version != 0 && version < ids.ClusterVersion5
}
