package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"

	"github.com/epochkv/epochkv/client"
)

// runScheduler waits until it leads, submits the jobs that no earlier leader has, and returns when all are done.
func runScheduler(ctx context.Context, store *client.Client, options client.LeaseOptions, jobCount, stepCount int) error {
	leadership, err := store.Lock(ctx, "paravel/scheduler", options)
	if err != nil {
		return err
	}
	defer leadership.Release(ctx) //nolint:errcheck // A lease whose release fails expires by itself.
	for index := range jobCount {
		job := fmt.Sprint("job-", index+1)
		pendingKey := getJobKey(job, pendingSuffix)
		_, err := store.Commit(leadership.Context(), client.NewTransaction().
			IfAbsent(pendingKey).IfAbsent(getJobKey(job, doneSuffix)).Put(pendingKey, []byte(strconv.Itoa(stepCount))))
		if err != nil && !errors.Is(err, client.ErrConditionFailed) {
			return err
		}
	}
	for {
		jobs, cursor, err := listPendingJobs(leadership.Context(), store)
		log.Printf("%d jobs are pending", len(jobs))
		if err != nil || len(jobs) == 0 {
			return err
		}
		if err := waitForChange(leadership.Context(), store, cursor); err != nil {
			return err
		}
	}
}

// listPendingJobs returns the unfinished jobs, and a cursor from which a watch misses no later change.
func listPendingJobs(ctx context.Context, store *client.Client) (jobs []string, _ client.Cursor, _ error) {
	list, err := store.List(ctx, jobPrefix, client.ListOptions{KeysOnly: true})
	for _, record := range list.Records {
		if job, suffix := parseJobKey(record.Key); suffix == pendingSuffix {
			jobs = append(jobs, job)
		}
	}
	return jobs, list.Cursor, err
}

// waitForChange returns once a job may have changed its state or its holder after cursor.
func waitForChange(ctx context.Context, store *client.Client, cursor client.Cursor) error {
	watcher, err := store.Watch(ctx, jobPrefix, client.WatchOptions{Prefix: true, SkipRenewals: true, After: cursor})
	if err == nil {
		defer watcher.Close()
		_, err = watcher.Next(ctx)
	}
	if errors.Is(err, client.ErrHistoryLost) {
		return nil // The caller lists again.
	}
	return err
}
