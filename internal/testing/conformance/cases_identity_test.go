package conformance

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/security"
)

// runForeignCluster makes every address lead to a cluster with the same layout and names, and then back.
func runForeignCluster(r *run) {
	const key = recordedPrefix + "key"
	foreign, foreignClient := r.startCluster(plainLayout, nil)
	c := r.connect()
	held := c.acquire(3*keptTTL/2, command{Key: "lock"})
	c.requireSuccess(command{Op: "put", Key: key, Value: "before"})
	r.resetLinks(c.linkName)
	for _, node := range r.listNodes() {
		r.network.Misdirect(node, foreign.GetProcess(node).ListenAddress)
	}
	// A datagram session ends only when one of its packets is refused. Through the others, calls may still succeed.
	c.call(command{Op: "get", Key: key, TimeoutMs: 300})
	r.network.Heal(c.linkName)

	waitForRead := c.startCall(command{Op: "get", Key: key, TimeoutMs: 3 * shortTimeoutMs})
	write := c.call(command{Op: "put", Key: key, Value: "misdirected", TimeoutMs: 3 * shortTimeoutMs})
	_, err := foreignClient.Get(r.ctx, key)
	r.require(errors.Is(err, client.ErrNotFound), "a get in the foreign cluster has error %v, expected no key; the put had reply %s", err, formatMessage(write))
	read := waitForRead()
	r.require(read.Error != errorNotFound, "a get has the foreign cluster's answer: %s", formatMessage(read))

	for _, node := range r.listNodes() {
		r.network.Misdirect(node, "")
	}
	c.requireSuccess(command{Op: "put", Key: key, Value: "after"})
	c.requireValue(key, "after")
	r.waitForRenewals(held)
}

// runCertificateRenewal replaces a client's files before its certificate expires.
func runCertificateRenewal(r *run) {
	const validity = 4 * time.Second
	authority, err := security.LoadAuthority(r.cluster.GetAuthorityDirectory())
	r.requireNoError(err)
	issueIdentity := func(issuer *security.Authority, validity time.Duration) (directory string) {
		directory = filepath.Join(r.cluster.Directory(), r.newName("identity"))
		r.requireNoError(issuer.Issue(directory, security.Identity{Name: "worker", Role: security.RoleClient, WritePrefixes: []string{"worker/"}}, nil, validity))
		return directory
	}
	moveFiles := func(source, target string, names ...string) {
		for _, name := range names {
			r.requireNoError(os.Rename(filepath.Join(source, name), filepath.Join(target, name)))
		}
	}
	connect := func(directory string) *caller {
		return r.newCaller("", command{Endpoints: r.cluster.ListEndpoints(), TLSDirectory: directory})
	}

	// This client's own certificate is valid, so only its check of the nodes can fail.
	otherAuthority, err := security.CreateAuthority(filepath.Join(r.cluster.Directory(), "other-authority"), time.Hour)
	r.requireNoError(err)
	directory := issueIdentity(authority, time.Hour)
	moveFiles(issueIdentity(otherAuthority, time.Hour), directory, security.AuthorityFile)
	answer := connect(directory).call(command{Op: "get", Key: "worker/key", TimeoutMs: shortTimeoutMs})
	r.require(answer.Error == errorFailed, "a client that trusts only the other authority has reply %s, expected a failure", formatMessage(answer))

	directory = issueIdentity(authority, validity)
	expiry := r.readClock() + validity
	c := connect(directory)
	held := c.acquire(3*keptTTL/2, command{Key: "worker/lock"})
	c.requireError(errorFailed, command{Op: "put", Key: "forbidden"})
	handle := c.startWatch("worker/key", false)
	moveFiles(issueIdentity(authority, time.Hour), directory, security.KeyFile, security.CertificateFile)
	r.sleep(expiry - r.readClock())
	// The nodes would close the connections of the expired certificate within 15 s. A restart does so at once.
	r.cluster.Kill(r.listNodes()...)
	for _, node := range r.listNodes() {
		r.requireNoError(r.cluster.Restart(node))
	}
	r.waitForRenewals(held)
	c.requireSuccess(command{Op: "put", Key: "worker/key"})
	r.waitUntil("the watch's event", func() bool { return len(r.adapter.listEvents(handle, "change")) > 0 })
}
