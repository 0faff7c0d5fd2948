package conformance

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochkv/epochkv/api"
)

func runKeys(r *run) {
	c := r.connect()
	checkConditions(c)
	checkRouting(c)
	checkTransactions(c)
	checkLists(c)
	checkWatchEvents(c)
	c.requireSuccess(command{Op: "close"})
}

func checkConditions(c *caller) {
	const key = recordedPrefix + "key"
	c.requireError(errorNotFound, command{Op: "get", Key: key})
	c.requireError(errorNotFound, command{Op: "delete", Key: key})
	first := c.requireSuccess(command{Op: "put", Key: key, Value: "first", IfAbsent: true}).Version
	c.requireError(errorConditionFailed, command{Op: "put", Key: key, Value: "rejected", IfAbsent: true})
	second := c.requireSuccess(command{Op: "put", Key: key, IfVersion: first}).Version
	c.run.require(first > 0 && second > first, "the puts have versions %d and %d, expected rising ones", first, second)
	c.requireValue(key, "")
	c.requireError(errorConditionFailed, command{Op: "delete", Key: key, IfVersion: first})
	c.requireSuccess(command{Op: "delete", Key: key, IfVersion: second})
	c.requireError(errorNotFound, command{Op: "get", Key: key})

	largest := strings.Repeat("v", api.MaxValueBytes)
	c.requireSuccess(command{Op: "put", Key: key, Value: largest})
	c.requireError(errorFailed, command{Op: "put", Key: key, Value: largest + "v"})
	c.requireValue(key, largest)
}

// checkRouting uses the lengths at which XXH3 changes its algorithm, and each form of tag.
func checkRouting(c *caller) {
	keys := []string{"x{}y{u}", "x{t", "{{t}}", "x{t}y{u}", "}{t}", "ключ", "{😀}/a"}
	for _, length := range []int{1, 2, 3, 4, 8, 9, 16, 17, 32, 33, 64, 65, 96, 97, 128, 129, 240, 241, 1024, 1025, api.MaxKeyBytes} {
		for _, pattern := range []string{"abcdefg", "hijk", "lmnop"} {
			keys = append(keys, strings.Repeat(pattern, length)[:length])
		}
	}
	c.run.runConcurrently(len(keys), func(index int) {
		version := c.requireSuccess(command{Op: "put", Key: keys[index], Value: keys[index]}).Version
		stored := c.run.readRecord(keys[index])
		c.run.require(stored.Version == version && string(stored.Value) == keys[index],
			"the Go client reads %.80q at version %d, expected %.80q at %d", stored.Value, stored.Version, keys[index], version)
	})
}

func checkTransactions(c *caller) {
	const first, second = recordedPrefix + "{t}/a", recordedPrefix + "{t}/b"
	version := c.requireSuccess(command{Op: "put", Key: first, Value: "1"}).Version
	request := command{
		Op:         "transaction",
		Conditions: []command{{Key: second, IfAbsent: true}, {Key: first, IfVersion: version + 1}},
		Operations: []command{{Op: "get", Key: first}, {Op: "get", Key: second}, {Op: "put", Key: second, Value: "2"}, {Op: "delete", Key: first}},
	}
	failure := c.requireError(errorConditionFailed, request)
	c.run.require(failure.FailedCondition == 1, "failed_condition is %d, expected 1", failure.FailedCondition)
	request.Conditions[1].IfVersion = version
	success := c.requireSuccess(request)
	c.run.require(len(success.Records) == len(request.Operations), "reply %s, expected a record for each operation", formatMessage(success))
	c.requireValue(second, "2")
	c.requireError(errorNotFound, command{Op: "get", Key: first})
	c.requireError(errorFailed, command{Op: "transaction", Operations: []command{{Op: "put", Key: "{a}"}, {Op: "put", Key: "{b}"}}})
}

// checkLists has several pages in one partition. The first two keys have the opposite order in UTF-16.
func checkLists(c *caller) {
	keys := []string{"list/～", "list/😀"}
	for index := range 40 {
		keys = append(keys, fmt.Sprint("list/", index))
	}
	untaggedCount := len(keys)
	for index := range 1100 {
		keys = append(keys, fmt.Sprint("list/{tag}/", index))
	}
	c.run.runConcurrently(len(keys), func(index int) { c.requireSuccess(command{Op: "put", Key: keys[index], Value: keys[index]}) })
	for prefix, expected := range map[string][]string{"list/": keys, "list/{ta": keys[untaggedCount:], "list/{tag}/": keys[untaggedCount:], "none/": nil} {
		records := c.requireSuccess(command{Op: "list", Key: prefix}).Records
		isEqual := slices.EqualFunc(records, slices.Sorted(slices.Values(expected)), func(r record, key string) bool { return r.Key == key && r.Value == key })
		c.run.require(isEqual, "list %q: %d records, expected %d in byte order: %s", prefix, len(records), len(expected), formatMessage(records))
	}
}

func checkWatchEvents(c *caller) {
	const key = "watched"
	r := c.run
	c.requireSuccess(command{Op: "put", Key: key, Value: "before the watch"})
	handle := c.startWatch(key, false)
	c.requireSuccess(command{Op: "put", Key: key + "/other"})
	c.requireSuccess(command{Op: "put", Key: key, Value: "1"})
	c.requireSuccess(command{Op: "delete", Key: key})
	held := c.acquire(api.DefaultTTL, command{Key: key, Value: "2"})
	held.release()
	expiring, err := r.reference.AcquireLease(r.ctx, key, "dead", api.MinTTL, nil)
	r.requireNoError(err)
	expected := []string{
		"put 1 0", "delete  0", fmt.Sprint("acquire 2 ", held.Token), fmt.Sprint("release  ", held.Token),
		fmt.Sprint("acquire  ", expiring.Token), fmt.Sprint("expire  ", expiring.Token),
	}
	var actual []string
	r.waitUntil("the events of "+key, func() bool {
		actual = nil
		for _, event := range r.adapter.listEvents(handle, "change") {
			if event.Type != "renew" {
				actual = append(actual, fmt.Sprintf("%s %s %d", event.Type, event.Record.Value, event.Record.Token))
			}
		}
		return len(actual) >= len(expected)
	})
	r.require(slices.Equal(actual, expected), "the events have types, values and tokens %q, expected %q", actual, expected)
	c.requireSuccess(command{Op: "unwatch", Handle: handle})
}
