// Command mainjob renews leases with values and reads them, until its standard input ends. Its argument is the list of
// endpoints. It exits with 1 at the first failed call or wrong answer. The upgrade test builds it in each release.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/client"
)

const workerCount = 16

func main() {
	store, err := client.New(client.Config{Endpoints: strings.Split(os.Args[1], ",")})
	if err != nil {
		log.Fatal(err)
	}
	var isStopped atomic.Bool
	var renewalCount atomic.Int64
	var workers sync.WaitGroup
	for index := range workerCount {
		workers.Go(func() {
			key := fmt.Sprintf("go/%d/%d", os.Getpid(), index)
			if err := runWorker(store, key, &isStopped, &renewalCount); err != nil {
				log.Fatalf("%s: %v", key, err)
			}
		})
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	isStopped.Store(true)
	workers.Wait()
	fmt.Println(renewalCount.Load())
}

func runWorker(store *client.Client, key string, isStopped *atomic.Bool, renewalCount *atomic.Int64) error {
	ctx := context.Background()
	lease, err := store.Lock(ctx, key, client.LeaseOptions{})
	if err != nil {
		return err
	}
	for sequence := 0; !isStopped.Load(); sequence++ {
		value := strconv.Itoa(sequence)
		if _, err := lease.SetValue(ctx, []byte(value)); err != nil {
			return fmt.Errorf("renewal: %w", err)
		}
		read, err := store.Get(ctx, key)
		if err != nil || string(read.Value) != value || read.Token != lease.Token() {
			return fmt.Errorf("read %+v and error %v, expected value %q and token %d", read, err, value, lease.Token())
		}
		renewalCount.Add(1)
		time.Sleep(20 * time.Millisecond)
	}
	return lease.Release(ctx)
}
