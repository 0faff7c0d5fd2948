package main

import (
	"context"
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/epochkv/epochkv/audit/access"
	"github.com/epochkv/epochkv/audit/trace"
)

func TestOnlyACertificateOfTheAuthorityIsServed(t *testing.T) {
	c, otherAuthority := startCluster(t, "--tls"), filepath.Join(t.TempDir(), "ca")
	requireSuccess(t, c.Run(t.Context(), nil, "certs", "create-ca", otherAuthority))
	validDirectory, validConfig := c.issueIdentity(t, "--role=admin")
	foreignDirectory, _ := c.issueIdentity(t, "--role=admin", "--ca-dir", otherAuthority)
	for _, directory := range []string{validDirectory, foreignDirectory, ""} {
		config := validConfig.Clone()
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			if directory == "" {
				return &tls.Certificate{}, nil
			}
			certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key"))
			return &certificate, err
		}
		for name, executor := range c.openInterfaces(t, config) {
			if result := executor.Execute(t.Context(), &trace.Request{Kind: trace.Get, Key: "key"}); result.Outcome.IsFinal() != (directory == validDirectory) {
				t.Errorf("identity %q through %s: result %+v, expected an answer only for %q", directory, name, result, validDirectory)
			}
		}
	}
}

func TestExpiredCertificateIsServedAgainAfterItsRenewal(t *testing.T) {
	t.Parallel()
	const validity = 8 * time.Second
	c := startCluster(t, "--tls")
	directory, config := c.issueIdentity(t, "--role=admin", "--valid-for", validity.String())
	expiry, interfaces := time.Now().Add(validity), c.openInterfaces(t, config)
	read := func(store access.Store) error {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if result := store.Execute(ctx, &trace.Request{Kind: trace.Get, Key: "key"}); !result.Outcome.IsFinal() {
			return errors.New(result.Error)
		}
		return nil
	}
	for _, store := range interfaces {
		_, _, err := store.Watch(t.Context(), "key", false, "") // It keeps the connection open.
		requireSuccess(t, errors.Join(err, read(store)))
	}
	for _, test := range []struct {
		name  string
		delay time.Duration
	}{{"http", time.Second}, {"grpc", time.Second}, {"go", 15 * time.Second}} {
		for start := time.Now(); read(interfaces[test.name]) == nil; start = <-time.After(100 * time.Millisecond) {
			if start.Sub(expiry) > test.delay {
				t.Fatalf("a read through %s succeeded %v after the expiry, expected at most %v", test.name, start.Sub(expiry), test.delay)
			}
		}
	}

	renewed, _ := c.issueIdentity(t, "--role=admin")
	for _, file := range []string{"tls.crt", "tls.key"} {
		requireSuccess(t, os.Rename(filepath.Join(renewed, file), filepath.Join(directory, file)))
	}
	for _, store := range interfaces {
		waitUntilSuccess(t, func() error { return read(store) })
	}
}
