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
	return c.core.GetPartitionCount([]byte(prefix))
}

// proxyAccount records what one list or watch has counted for a Proxy. It is nil without a Proxy.
type proxyAccount struct{ bytes, polls proxyCounter }

// openProxyAccount returns a Proxy that counts through the account.
func openProxyAccount(proxy *Proxy) (*proxyAccount, *Proxy) {
	if proxy == nil {
		return nil, nil
	}
	account := &proxyAccount{bytes: proxyCounter{report: proxy.AddBytes}, polls: proxyCounter{report: proxy.AddPolls}}
	counted := *proxy
	counted.AddBytes, counted.AddPolls = account.bytes.add, account.polls.add
	return account, &counted
}

func (a *proxyAccount) close() {
	if a != nil {
		a.bytes.close()
		a.polls.close()
	}
}

// proxyCounter serializes the calls of report, which can be nil, and reverts their sum when it is closed.
type proxyCounter struct {
	mutex  sync.Mutex
	report func(amount int) error
	total  int
}

func (c *proxyCounter) add(amount int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.report == nil || amount == 0 {
		return nil
	}
	err := c.report(amount)
	if err == nil {
		c.total += amount
	}
	return err
}

func (c *proxyCounter) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.report != nil && c.total > 0 {
		_ = c.report(-c.total) // Only growth can fail.
	}
	c.report = nil
}
