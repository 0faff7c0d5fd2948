package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/epochkv/epochkv/api"
)

// operation is named as its gRPC method is.
type operation string

const (
	opPut        operation = "Put"
	opGet        operation = "Get"
	opBatchGet   operation = "BatchGet"
	opList       operation = "List"
	opCommit     operation = "Commit"
	opWatch      operation = "Watch"
	opDelete     operation = "Delete"
	opAcquire    operation = "AcquireLease"
	opRenew      operation = "RenewLease"
	opBatchRenew operation = "BatchRenew"
	opGetLeader  operation = "GetLeader"
	opRelease    operation = "ReleaseLease"
	opRevoke     operation = "RevokeLease"
	opLock       operation = "Lock"
)

// call is one operation on one key. A transaction puts the value, and a batch repeats one request. A list has the key as
// its prefix, and a watch returns the first event after that list's cursor.
type call struct {
	operation operation
	key       string
	value     []byte
	token     uint64
	cursor    string
}

// getBatchLength keeps a batch below the 4 MiB that gRPC's clients accept by default.
func (c call) getBatchLength() int { return min(16, 2*api.MaxValueBytes/len(c.value)) }

// answer is the part of a result that every interface returns. Its tags are those of the command line's JSON.
type answer struct {
	Value   []byte `json:"value"`
	Version uint64 `json:"version,string"`
	Token   uint64 `json:"token,string"`
	Cursor  string `json:"cursor"`
}

type sender func(context.Context, call) (answer, error)

// listCycle returns the operations in an order in which each can succeed.
func listCycle() []operation {
	return []operation{
		opPut, opGet, opBatchGet, opList, opCommit, opWatch, opDelete,
		opAcquire, opRenew, opBatchRenew, opGetLeader, opRelease, opAcquire, opRevoke, opLock,
	}
}

// namedSender is one interface. It returns errors.ErrUnsupported for a call that it cannot express.
type namedSender struct {
	name string
	send sender
}

// listServices returns the interfaces that need no process for each call.
func (e *environment) listServices() []namedSender {
	return []namedSender{{"go", e.sendNative}, {"grpc", e.sendGRPC}, {"http", e.sendHTTP}}
}

// measureInterfaces prints each operation's median time, for each interface and value size.
func (e *environment) measureInterfaces(ctx context.Context) error {
	var columns []operation
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "p50 ms\tbytes\t")
	for _, name := range listCycle() {
		if !slices.Contains(columns, name) {
			columns = append(columns, name)
			fmt.Fprint(table, strings.TrimSuffix(string(name), "Lease"), "\t")
		}
	}
	for _, valueBytes := range []int{16, 4 << 10, api.MaxValueBytes} {
		for _, target := range append(e.listServices(), namedSender{"cli", e.runCommand}) {
			durations, err := measureCycles(ctx, target.send, fmt.Sprint(e.prefix, target.name, valueBytes), valueBytes)
			if err != nil {
				return fmt.Errorf("%s with %d bytes: %w", target.name, valueBytes, err)
			}
			fmt.Fprintf(table, "\n%s\t%d\t", target.name, valueBytes)
			for _, name := range columns {
				if len(durations[name]) == 0 {
					fmt.Fprint(table, "-\t")
				} else {
					fmt.Fprintf(table, "%.2f\t", durations[name].getPercentile(50))
				}
			}
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}

// measureCycles runs all operations in turn, on a new key for each cycle.
func measureCycles(ctx context.Context, send sender, prefix string, valueBytes int) (map[operation]samples, error) {
	const minCycleCount, minDuration = 15, time.Second
	durations := map[operation]samples{}
	for cycle, startedAt := 0, time.Now(); cycle < minCycleCount || time.Since(startedAt) < minDuration; cycle++ {
		next := call{key: fmt.Sprintf("{%s/%d}", prefix, cycle), value: bytes.Repeat([]byte{'a' + byte(cycle%26)}, valueBytes)}
		var previous answer
		for _, next.operation = range listCycle() {
			sentAt := time.Now()
			result, err := send(ctx, next)
			elapsed := time.Since(sentAt)
			if errors.Is(err, errors.ErrUnsupported) {
				continue
			} else if err == nil {
				err = checkAnswer(next, result, previous.Version)
			}
			if err != nil {
				return nil, fmt.Errorf("%s of %q: %w", next.operation, next.key, err)
			}
			durations[next.operation] = append(durations[next.operation], elapsed)
			previous, next.token, next.cursor = result, result.Token, cmp.Or(result.Cursor, next.cursor)
		}
	}
	return durations, nil
}

func checkAnswer(sent call, result answer, previousVersion uint64) error {
	switch isRead := slices.Contains([]operation{opGet, opBatchGet, opList, opWatch, opGetLeader}, sent.operation); {
	case isRead && (result.Version != previousVersion || !bytes.Equal(result.Value, sent.value)):
		return fmt.Errorf("value %.20q at version %d, expected %.20q at %d", result.Value, result.Version, sent.value, previousVersion)
	case !isRead && result.Version <= previousVersion:
		return fmt.Errorf("version %d, expected one above %d", result.Version, previousVersion)
	}
	return nil
}
