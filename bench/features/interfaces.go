package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/epochkv/epochkv/api"
)

// operation is named as its gRPC method is.
type operation string

const (
	opPut     operation = "Put"
	opGet     operation = "Get"
	opCommit  operation = "Commit"
	opList    operation = "List"
	opDelete  operation = "Delete"
	opAcquire operation = "AcquireLease"
	opRenew   operation = "RenewLease"
	opRelease operation = "ReleaseLease"
)

// call is one operation on one key. A transaction puts the value, and a list has the key as its prefix.
type call struct {
	operation operation
	key       string
	value     []byte
	token     uint64
}

// answer is the part of a result that every interface returns. Its tags are those of the command line's JSON.
type answer struct {
	Value   []byte `json:"value"`
	Version uint64 `json:"version,string"`
	Token   uint64 `json:"token,string"`
}

type sender func(context.Context, call) (answer, error)

// errValueTooLong reports a value that an interface cannot pass to an operation.
var errValueTooLong = errors.New("the value is too long for this interface")

func listOperations() []operation {
	return []operation{opPut, opGet, opCommit, opList, opDelete, opAcquire, opRenew, opRelease}
}

// measureInterfaces prints each operation's median time, for each interface and value size.
func (e *environment) measureInterfaces(ctx context.Context) error {
	connection, err := grpc.NewClient(e.httpAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return err
	}
	defer connection.Close()
	senders := map[string]sender{"go": e.sendNative, "grpc": newGRPCSender(connection), "http": e.sendHTTP, "cli": e.runCommand}

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "p50 ms\tbytes\t")
	for _, name := range listOperations() {
		fmt.Fprint(table, strings.TrimSuffix(string(name), "Lease"), "\t")
	}
	for _, valueBytes := range []int{16, 4 << 10, api.MaxValueBytes} {
		for _, name := range []string{"go", "grpc", "http", "cli"} {
			durations, err := measureCycles(ctx, senders[name], fmt.Sprint(e.prefix, name, valueBytes), valueBytes)
			if err != nil {
				return fmt.Errorf("%s with %d bytes: %w", name, valueBytes, err)
			}
			fmt.Fprintf(table, "\n%s\t%d\t", name, valueBytes)
			for _, name := range listOperations() {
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
		for _, next.operation = range listOperations() {
			sentAt := time.Now()
			result, err := send(ctx, next)
			elapsed := time.Since(sentAt)
			if errors.Is(err, errValueTooLong) {
				break
			} else if err == nil {
				err = checkAnswer(next, result, previous.Version)
			}
			if err != nil {
				return nil, fmt.Errorf("%s of %q: %w", next.operation, next.key, err)
			}
			durations[next.operation] = append(durations[next.operation], elapsed)
			previous, next.token = result, result.Token
		}
	}
	return durations, nil
}

func checkAnswer(sent call, result answer, previousVersion uint64) error {
	switch isRead := sent.operation == opGet || sent.operation == opList; {
	case isRead && (result.Version != previousVersion || !bytes.Equal(result.Value, sent.value)):
		return fmt.Errorf("value %.20q at version %d, expected %.20q at %d", result.Value, result.Version, sent.value, previousVersion)
	case !isRead && result.Version <= previousVersion:
		return fmt.Errorf("version %d, expected one above %d", result.Version, previousVersion)
	}
	return nil
}
