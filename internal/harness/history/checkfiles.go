package history

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/internal/routing"
)

const (
	// targetBucketBytes is about 500,000 operations. Each processor holds one bucket in memory.
	targetBucketBytes = 16 << 20
	// maxBucketCount bounds the open files.
	maxBucketCount = 512
	// bucketBatchLength is the number of operations that a reader appends to a bucket at once.
	bucketBatchLength = 128
)

// Progress counts the operations that CheckFiles has read and checked. Another goroutine may read it meanwhile.
type Progress struct{ ReadCount, CheckedCount atomic.Int64 }

// CheckFiles merges the history files at paths and checks them. It first divides them by key into temporary files.
func CheckFiles(ctx context.Context, paths []string, options Options, progress *Progress) (Report, error) {
	var totalBytes int64
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return Report{}, fmt.Errorf("open history: %w", err)
		}
		totalBytes += info.Size()
	}
	return checkInBuckets(ctx, paths, options, progress, int(min(totalBytes/targetBucketBytes+1, maxBucketCount)))
}

func checkInBuckets(ctx context.Context, paths []string, options Options, progress *Progress, bucketCount int) (Report, error) {
	directory, err := os.MkdirTemp("", "epochkv-check-")
	if err != nil {
		return Report{}, err
	}
	defer os.RemoveAll(directory)
	set := bucketSet{buckets: make([]bucket, bucketCount), progress: progress}
	for index := range set.buckets {
		set.buckets[index].path = filepath.Join(directory, strconv.Itoa(index))
	}
	if err := set.writeBuckets(ctx, paths); err != nil {
		return Report{}, err
	}
	var total Report
	var mutex sync.Mutex
	err = runInParallel(ctx, bucketCount, func(index int) error {
		report, err := set.checkBucket(ctx, index, options)
		mutex.Lock()
		defer mutex.Unlock()
		total.add(report)
		return err
	})
	return total, err
}

// runInParallel calls work with each index below count, until a call fails or ctx ends.
func runInParallel(ctx context.Context, count int, work func(index int) error) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		workers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return work(index)
		})
	}
	return workers.Wait()
}

// bucket is a history file with all operations on some routing keys, and with every watch and list.
type bucket struct {
	path           string
	writer         *Writer
	operationCount atomic.Int64
}

type bucketSet struct {
	buckets  []bucket
	progress *Progress
}

func (s *bucketSet) getBucketIndex(key string) int {
	return int(routing.HashKey([]byte(key)) % uint64(len(s.buckets)))
}

func (s *bucketSet) writeBuckets(ctx context.Context, paths []string) (err error) {
	for index := range s.buckets {
		b := &s.buckets[index]
		b.writer, err = Create(b.path)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, b.writer.Close()) }()
	}
	return runInParallel(ctx, len(paths), func(index int) error { return s.distributeFile(ctx, paths[index]) })
}

func (s *bucketSet) distributeFile(ctx context.Context, path string) error {
	batches := make([][]Operation, len(s.buckets))
	var unreportedCount int64
	writeBatch := func(index int) {
		s.buckets[index].writer.Append(batches[index]...)
		s.buckets[index].operationCount.Add(int64(len(batches[index])))
		s.progress.ReadCount.Add(unreportedCount)
		batches[index], unreportedCount = batches[index][:0], 0
	}
	err := ReadFile(ctx, path, func(operation Operation) {
		unreportedCount++
		first, last := 0, len(s.buckets)-1
		if operation.Kind != KindWatch && operation.Kind != KindList {
			first = s.getBucketIndex(operation.Key)
			last = first
		}
		for index := first; index <= last; index++ {
			batches[index] = append(batches[index], operation)
			if len(batches[index]) == bucketBatchLength {
				writeBatch(index)
			}
		}
	})
	for index := range batches {
		writeBatch(index)
	}
	return err
}

func (s *bucketSet) checkBucket(ctx context.Context, index int, options Options) (Report, error) {
	b := &s.buckets[index]
	operations := make([]Operation, 0, b.operationCount.Load())
	err := ReadFile(ctx, b.path, func(operation Operation) { operations = append(operations, operation) })
	if err != nil {
		return Report{}, err
	}
	report := checkKeys(operations, options, func(key string) bool { return s.getBucketIndex(key) == index })
	s.progress.CheckedCount.Add(int64(report.OperationCount))
	return report, nil
}
