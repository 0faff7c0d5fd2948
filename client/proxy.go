package client

import (
	"sync"

	"github.com/epochkv/epochkv/internal/clientcore"
)

// Proxy is for a program that runs lists and watches for callers of its own, and bounds its memory for them.
// Close releases all that a list or a watch has counted.
type Proxy = clientcore.Proxy

// GetPartitionCount returns the number of partitions that a list of prefix reads, as far as the Client knows them.
// It is 0 if the Client has no route yet.
func (c *Client) GetPartitionCount(prefix string) int {
	c.lock()
	defer c.unlock()
	return c.session.GetPartitionCount([]byte(prefix))
}

// proxyAccount records what one list or watch has counted for a Proxy. It is nil without a Proxy.
type proxyAccount struct {
	proxy *Proxy

	mutex      sync.Mutex
	totalBytes int
	isClosed   bool
}

// openProxyAccount returns a Proxy that counts through the account.
func openProxyAccount(proxy *Proxy) (*proxyAccount, *Proxy) {
	if proxy == nil {
		return nil, nil
	}
	account := &proxyAccount{proxy: proxy}
	return account, &Proxy{Scope: proxy.Scope, AddBytes: account.addBytes}
}

func (a *proxyAccount) addBytes(byteCount int) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed || byteCount == 0 {
		return nil
	}
	err := a.proxy.AddBytes(byteCount)
	if err == nil {
		a.totalBytes += byteCount
	}
	return err
}

func (a *proxyAccount) close() {
	if a == nil {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isClosed && a.totalBytes > 0 {
		_ = a.proxy.AddBytes(-a.totalBytes) // Only growth can fail.
	}
	a.isClosed = true
}
