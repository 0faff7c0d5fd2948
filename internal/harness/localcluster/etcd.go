package localcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/wire"
)

func listEtcdAddresses(processes []Process) (addresses []string) {
	for _, process := range processes {
		if process.EtcdAddress != "" {
			addresses = append(addresses, process.EtcdAddress)
		}
	}
	return addresses
}

// ListEtcdURLs returns the URL of each node's etcd listener.
func (c *Cluster) ListEtcdURLs() []string {
	scheme, urls := "http://", listEtcdAddresses(c.ListProcesses())
	if c.layout.UsesTLS {
		scheme = "https://"
	}
	for index := range urls {
		urls[index] = scheme + urls[index]
	}
	return urls
}

// createNamespace creates the namespace of the etcd listeners in a new cluster.
func (c *Cluster) createNamespace(ctx context.Context) error {
	if !c.layout.ServesEtcd || c.hasBeenReady() || c.config.AwaitsRestore {
		return nil
	}
	store, err := client.New(client.Config{Endpoints: c.ListEndpoints(), TLS: c.adminTLS})
	if err != nil {
		return err
	}
	defer store.Close()
	creation := &wire.NamespaceWrite{Creation: &wire.NamespaceSettings{QuotaBytes: namespace.DefaultQuotaBytes}}
	for {
		_, err := namespace.NewHandle(store, namespace.DefaultName).Write(ctx, creation)
		if err == nil || namespace.GetFailure(err) == wire.NamespaceFailure_NAMESPACE_FAILURE_NAMESPACE_EXISTS {
			return nil
		}
		if !errors.Is(err, client.ErrInvalid) || ctx.Err() != nil { // The cluster version rises after the start.
			return fmt.Errorf("create namespace %q: %w", namespace.DefaultName, err)
		}
		time.Sleep(pollInterval)
	}
}
