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
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/examples/recipes"
)

type worker struct {
	store         *client.Client
	options       client.LeaseOptions
	outputAddress string
}

// run serves one session after another, until an error other than the end of a session.
func (w *worker) run(ctx context.Context) error {
	for {
		session, err := recipes.Join(ctx, w.store, workerPrefix, w.options)
		if errors.Is(err, client.ErrLeaseHeld) {
			time.Sleep(w.options.TTL / 4) // The previous session has yet to expire.
			continue
		} else if err != nil {
			return err
		}
		if err := w.runJobs(session); session.Err() == nil {
			return err
		}
	}
}

// runJobs takes one pending job after another. Their leases end with session, and so need no renewals.
func (w *worker) runJobs(session *client.Session) error {
	options := w.options
	options.Session = session
	queue := recipes.JobQueue{Store: w.store, DispatchKey: dispatchKey, Prefix: jobPrefix, GetLeaseKey: func(key string) string {
		if job, suffix := parseJobKey(key); suffix == pendingSuffix {
			return getJobKey(job, leaseSuffix)
		}
		return ""
	}}
	for {
		lease, err := queue.ClaimAny(session.Context(), options)
		if err != nil {
			return err
		}
		job, _ := parseJobKey(lease.Key())
		err = recipes.RunWithinLimit(lease.Context(), w.store, outputLimitKey, outputLimit, options, func(ctx context.Context) error {
			return w.runJob(ctx, job, lease)
		})
		if err != nil {
			log.Printf("%s abandoned %s: %v", w.options.Holder, job, err)
			time.Sleep(w.options.TTL / 4) // It delays the next attempt.
		}
		_ = lease.Release(context.Background()) // If it fails, the client repeats it while the session lasts.
	}
}

// runJob stops when ctx ends. That is only an economy, because the process can be paused right after any
// check. What protects the job is the token, which the output store and the final transaction both test.
func (w *worker) runJob(ctx context.Context, job string, lease *client.Lease) error {
	pendingKey := getJobKey(job, pendingSuffix)
	pending, err := w.store.Get(ctx, pendingKey)
	if errors.Is(err, client.ErrNotFound) {
		return nil // Another worker has finished it since the list.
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
	return nil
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
