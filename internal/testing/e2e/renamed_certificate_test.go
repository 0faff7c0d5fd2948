package e2e

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"

	"github.com/epochkv/epochkv/client"
)

// startLossyProxy forwards connections to address. Once isLosing is set, it closes the connection that has the next response.
func startLossyProxy(t *testing.T, address string, isLosing *atomic.Bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	forward := func(source, sink net.Conn, isResponse bool) {
		defer sink.Close()
		for buffer := make([]byte, 1<<16); ; {
			count, err := source.Read(buffer)
			if err != nil || isResponse && isLosing.Swap(false) {
				return
			}
			_, _ = sink.Write(buffer[:count]) // The opposite direction sees the failure.
		}
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			if upstream, err := net.Dial("tcp", address); err == nil {
				go forward(socket, upstream, false)
				go forward(upstream, socket, true)
			}
		}
	}()
	return listener.Addr().String()
}

func TestRetryAfterACertificateWithAnotherNameAppliesOnce(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	original := cluster.issue("worker", "--role", "client", "--write", "jobs/").tlsConfig
	renamed := cluster.issue("renamed", "--role", "client", "--write", "jobs/").tlsConfig
	var isRenamed, isLosing atomic.Bool
	config := original.Clone()
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if isRenamed.Load() {
			return renamed.GetClientCertificate(request)
		}
		return original.GetClientCertificate(request)
	}
	endpoint := startLossyProxy(t, cluster.GetProcess(cluster.getOwner("jobs/{7}")).Address, &isLosing)
	store := cluster.newClient(client.Config{Endpoints: []string{endpoint}, TLS: config, SingleConnection: true})
	_, err := store.Put(cluster.ctx, "jobs/{7}/first", nil)
	check(t, err)

	isRenamed.Store(true)
	isLosing.Store(true)
	result, err := store.Put(cluster.ctx, "jobs/{7}/second", []byte("value"), client.IfAbsent())
	if stored := cluster.expectValue("jobs/{7}/second", "value"); err != nil || result.Version != stored.Version {
		t.Errorf("Put: version %d and error %v, expected version %d, which it has written", result.Version, err, stored.Version)
	}
}
