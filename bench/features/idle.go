package main

import (
	"context"
	"fmt"
	"time"
)

// measureIdleClient times the renewals and reads of the cluster's only client, one at a time.
func (e *environment) measureIdleClient(ctx context.Context) error {
	const sampleCount = 500
	key, value := e.prefix+"idle", make([]byte, 128)
	last, err := e.store.AcquireLease(ctx, key, "idle", 0, value)
	if err != nil {
		return err
	}
	for _, pause := range []time.Duration{0, 5 * time.Millisecond} {
		renewals, err := measure(sampleCount, pause, func(int) (err error) {
			previous := last
			if last, err = e.store.RenewLease(ctx, key, last.Token, value); err == nil && last.Version <= previous.Version {
				err = fmt.Errorf("renewal has version %d, expected one above %d", last.Version, previous.Version)
			}
			return err
		})
		if err != nil {
			return err
		}
		reads, err := measure(sampleCount, pause, func(int) error {
			result, err := e.store.Get(ctx, key)
			if err == nil && result.Version != last.Version {
				err = fmt.Errorf("read has version %d, expected %d", result.Version, last.Version)
			}
			return err
		})
		if err != nil {
			return err
		}
		fmt.Printf("idle, pause %v: renewal %v; read %v\n", pause, renewals, reads)
	}
	_, err = e.store.ReleaseLease(ctx, key, last.Token)
	return err
}
