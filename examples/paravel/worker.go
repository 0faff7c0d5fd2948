package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"strconv"
	"strings"

	"github.com/epochkv/epochkv/client"
)

type worker struct {
	store         *client.Client
	options       client.LeaseOptions
	outputAddress string
}

// run takes each pending job that has no holder, until an error other than the loss of a job.
func (w *worker) run(ctx context.Context) error {
	for {
		jobs, cursor, err := listPendingJobs(ctx, w.store)
		if err != nil {
			return err
		}
		for _, job := range jobs {
			lease, err := w.store.TryLock(ctx, getJobKey(job, leaseSuffix), w.options)
			if errors.Is(err, client.ErrLeaseHeld) {
				continue
			} else if err != nil {
				return err
			}
			if err := w.runJob(job, lease); err != nil {
				// The lease expires after its TTL, which also delays the next attempt.
				lease.Detach()
				log.Printf("%s abandoned %s: %v", w.options.Holder, job, err)
			}
		}
		if err := waitForChange(ctx, w.store, cursor); err != nil {
			return err
		}
	}
}

// runJob stops when the lease's context ends. That is only an economy, because the process can be paused right after any
// check. What protects the job is the token, which the output store and the final transaction both test.
func (w *worker) runJob(job string, lease *client.Lease) error {
	ctx, pendingKey := lease.Context(), getJobKey(job, pendingSuffix)
	pending, err := w.store.Get(ctx, pendingKey)
	if errors.Is(err, client.ErrNotFound) {
		return lease.Release(context.WithoutCancel(ctx)) // Another worker has finished it since the list.
	} else if err != nil {
		return err
	}
	stepCount, err := strconv.Atoi(string(pending.Value))
	if err != nil {
		return err
	}
	for step := range stepCount {
		if err := w.appendOutput(ctx, job, lease.Token(), fmt.Sprintf("step %d by %s\n", step+1, w.options.Holder)); err != nil {
			return err
		}
	}
	_, err = w.store.Commit(ctx, client.NewTransaction().
		IfToken(lease.Key(), lease.Token()).Delete(pendingKey).Put(getJobKey(job, doneSuffix), []byte(w.options.Holder)))
	if err != nil {
		return err
	}
	log.Printf("%s finished %s with token %d", w.options.Holder, job, lease.Token())
	return lease.Release(context.WithoutCancel(ctx))
}

func (w *worker) appendOutput(ctx context.Context, job string, token uint64, text string) error {
	url := fmt.Sprintf("http://%s/%s?token=%d", w.outputAddress, job, token)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(text))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(response.Body)
		return fmt.Errorf("the output store answered %s: %q", response.Status, reason)
	}
	return nil
}
