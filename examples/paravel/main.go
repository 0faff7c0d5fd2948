// Paravel is a small job system on epochkv: a scheduler, workers, and an output store that checks fencing tokens.
//
//	paravel output
//	paravel worker -name w1
//	paravel scheduler -jobs 5
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/epochkv/epochkv/client"
)

// A job's keys share its {tag}, so that one transaction can check its lease and change its state.
const (
	jobPrefix = "paravel/jobs/"
	// pendingSuffix names the key that holds an unfinished job's step count.
	pendingSuffix = "/pending"
	leaseSuffix   = "/lease"
	// doneSuffix names the key that holds the name of the worker that finished the job.
	doneSuffix = "/done"
)

const (
	workerPrefix = "paravel/workers/"
	dispatchKey  = "paravel/dispatch"
	// outputLimitKey is a semaphore that bounds the concurrent jobs at the output store.
	outputLimitKey = "paravel/output"
	outputLimit    = 8
)

func getJobKey(job, suffix string) string { return jobPrefix + "{" + job + "}" + suffix }

func parseJobKey(key string) (job, suffix string) {
	job, suffix, _ = strings.Cut(strings.TrimPrefix(key, jobPrefix+"{"), "}")
	return job, suffix
}

func main() {
	if err := run(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

// newClient returns a client that uses TLS unless tlsDirectory is empty.
func newClient(endpoints, tlsDirectory string) (*client.Client, error) {
	config := client.Config{Endpoints: strings.Split(endpoints, ",")}
	if tlsDirectory != "" {
		tlsConfig, err := client.LoadTLS(tlsDirectory)
		if err != nil {
			return nil, err
		}
		config.TLS = tlsConfig
	}
	return client.New(config)
}

func run(ctx context.Context, arguments []string) error {
	if len(arguments) == 0 {
		return errors.New("usage: paravel output|worker|scheduler [flags]")
	}
	flags := flag.NewFlagSet(arguments[0], flag.ExitOnError)
	endpoints := flags.String("endpoints", "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402", "addresses of epochkv nodes")
	tlsDirectory := flags.String("tls-dir", "", "directory with ca.crt, tls.crt and tls.key for epochkv")
	outputAddress := flags.String("output", "127.0.0.1:7480", "address of the output store")
	name := flags.String("name", fmt.Sprint(arguments[0], "-", os.Getpid()), "name of this process")
	ttl := flags.Duration("ttl", 20*time.Second, "TTL of this process's leases")
	jobCount := flags.Int("jobs", 5, "number of jobs that the scheduler submits")
	stepCount := flags.Int("steps", 3, "number of steps of each job")
	_ = flags.Parse(arguments[1:]) // It exits on an error.

	store, err := newClient(*endpoints, *tlsDirectory)
	if err != nil {
		return err
	}
	defer store.Close()
	options := client.LeaseOptions{Holder: *name, TTL: *ttl}
	switch arguments[0] {
	case "output":
		return http.ListenAndServe(*outputAddress, newOutputStore())
	case "worker":
		return (&worker{store: store, options: options, outputAddress: *outputAddress}).run(ctx)
	case "scheduler":
		return runScheduler(ctx, store, options, *jobCount, *stepCount)
	default:
		return fmt.Errorf("role %q: expected output, worker or scheduler", arguments[0])
	}
}
