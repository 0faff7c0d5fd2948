package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/examples/recipes"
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
	workers, err := recipes.FollowGroup(ctx, store, workerPrefix)
	if err != nil {
		return err
	}
	defer workers.Close()
	for {
		jobs, cursor, err := listPendingJobs(leadership.Context(), store)
		names, _ := workers.ListMembers() // They are only logged.
		log.Printf("%d jobs are pending, with the workers %q", len(jobs), names)
		if err != nil || len(jobs) == 0 {
			return err
		}
		if err := recipes.WaitForChange(leadership.Context(), store, jobPrefix, cursor); err != nil {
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
