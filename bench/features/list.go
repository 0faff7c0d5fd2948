package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/epochkv/epochkv/client"
)

const maxPageLength = 1000

// measureList times pages that start at random keys of a prefix in all partitions, at two sizes of that prefix.
func (e *environment) measureList(ctx context.Context) error {
	const sampleCount = 300
	prefix, value, storedCount := e.prefix+"list/", make([]byte, 16), 0
	getKey := func(index int) string { return fmt.Sprintf("%s%09d", prefix, index) }
	for _, keyCount := range []int{e.listKeyCount / 10, e.listKeyCount} {
		startedAt := time.Now()
		err := e.executeRange(ctx, storedCount, keyCount, func(index int) client.Operation { return client.OpPut(getKey(index), value) })
		if err != nil {
			return err
		}
		fmt.Printf("list, %d keys: stored %.0f keys/s\n", keyCount, float64(keyCount-storedCount)/time.Since(startedAt).Seconds())
		storedCount = keyCount
		for _, pageLength := range []int{10, maxPageLength} {
			durations := make(samples, sampleCount)
			for sample := range durations {
				before, startedAt := rand.IntN(keyCount-pageLength), time.Now()
				page, err := e.store.List(ctx, prefix, client.ListOptions{StartAfter: getKey(before), Limit: pageLength})
				if durations[sample] = time.Since(startedAt); err != nil {
					return err
				}
				for index := range pageLength {
					if expected := getKey(before + 1 + index); len(page.Records) != pageLength || page.Records[index].Key != expected {
						return fmt.Errorf("page of %d records lacks %q at index %d", len(page.Records), expected, index)
					}
				}
			}
			fmt.Printf("list, %d keys: page of %d %v\n", keyCount, pageLength, durations)
		}
	}
	return nil
}
