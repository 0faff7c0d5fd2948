package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

const importHelp = `Copy the keys in the output of "etcdctl get -w json" to the cluster. A FILE of - is the standard input.

The whole input is checked before the first write. Keys with an etcd lease are skipped. A key that exists with the same
value is left alone, so an interrupted import can be repeated. One with another value ends the import with exit status 3,
unless --overwrite is set. After a failure, the keys that were written remain, and the exit status is 3 or 5.`

// These bound the writes in flight.
const (
	maxImportWriteCount = 512
	maxImportWriteBytes = 8 << 20
)

// etcdRange is one output of "etcdctl get -w json".
type etcdRange struct {
	Header  *struct{}
	Records []etcdRecord `json:"kvs"`
	Count   int
}

type etcdRecord struct {
	Key, Value []byte
	// Lease is absent if the key has none.
	Lease json.Number
}

type importOutput struct {
	WrittenCount   int `json:"written_count"`
	UnchangedCount int `json:"unchanged_count"`
	SkippedCount   int `json:"skipped_count"`
}

func newImportCommand(g *globals) *cobra.Command {
	command := &cobra.Command{
		Use:     "import FILE",
		Short:   "Copy keys from etcd",
		Long:    importHelp,
		Example: "  etcdctl get --prefix config/ -w json | epochkv import -",
		Args:    requireArguments("FILE"),
	}
	overwrites := command.Flags().Bool("overwrite", false, "replace the values of existing keys")
	allowsEmptyValues := command.Flags().Bool("allow-empty-values", false, "accept an input in which every value is empty")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var records []etcdRecord
		var skippedCount int
		err := awaitRead(command.Context(), func() (err error) {
			records, skippedCount, err = readEtcdRecords(command.InOrStdin(), arguments[0])
			return err
		})
		if err != nil {
			return fmt.Errorf("reading %q: %w", arguments[0], err)
		}
		hasValue := slices.ContainsFunc(records, func(record etcdRecord) bool { return len(record.Value) > 0 })
		if len(records) > 0 && !hasValue && !*allowsEmptyValues {
			return errors.New("every value is empty: run etcdctl without --keys-only, or pass --allow-empty-values")
		}
		store, err := g.newOrderedClient()
		if err != nil {
			return err
		}
		defer store.Close()
		writtenCount, err := importRecords(command.Context(), store, records, *overwrites)
		if err != nil {
			return fmt.Errorf("after writing at least %d of %d keys: %w", writtenCount, len(records), err)
		}
		result := importOutput{writtenCount, len(records) - writtenCount, skippedCount}
		return g.printWriteResult(command, result, func(output io.Writer) {
			fmt.Fprintf(output, "%d keys written, %d unchanged, %d skipped because they have a lease\n",
				result.WrittenCount, result.UnchangedCount, result.SkippedCount)
		})
	}
	return command
}

// readEtcdRecords returns the records without a lease from the file at path, or from input if path is "-".
func readEtcdRecords(input io.Reader, path string) (records []etcdRecord, skippedCount int, _ error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, 0, err
		}
		defer file.Close()
		input = file
	}
	decoder := json.NewDecoder(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	values := map[string][]byte{}
	for rangeCount := 0; ; rangeCount++ {
		var decoded etcdRange
		err := decoder.Decode(&decoded)
		if errors.Is(err, io.EOF) && rangeCount > 0 {
			return records, skippedCount, nil
		}
		if err != nil {
			return nil, 0, fmt.Errorf(`expected the output of "etcdctl get -w json": %w`, err)
		}
		if err := decoded.validate(); err != nil {
			return nil, 0, err
		}
		for _, record := range decoded.Records {
			value, isRepeated := values[string(record.Key)]
			switch {
			case record.Lease != "" && record.Lease != "0":
				skippedCount++
			case !isRepeated:
				values[string(record.Key)] = record.Value
				records = append(records, record)
			case !bytes.Equal(value, record.Value):
				return nil, 0, fmt.Errorf("key %.80q appears with two values", record.Key)
			}
		}
	}
}

func (r *etcdRange) validate() error {
	if r.Header == nil {
		return errors.New(`expected the output of "etcdctl get -w json": the field "header" is missing`)
	}
	if len(r.Records) < r.Count {
		return fmt.Errorf(`"kvs" has %d keys, but "count" is %d: run etcdctl without --limit, `+
			`or delete "count" if you have removed keys`, len(r.Records), r.Count)
	}
	for _, record := range r.Records {
		if len(record.Key) == 0 || len(record.Key) > api.MaxKeyBytes || len(record.Value) > api.MaxValueBytes {
			return fmt.Errorf("key %.80q has %d bytes and a value of %d bytes, expected 1 to %d and at most %d",
				record.Key, len(record.Key), len(record.Value), api.MaxKeyBytes, api.MaxValueBytes)
		}
	}
	return nil
}

// importRecords stops at the first failure, and returns the number of acknowledged writes.
func importRecords(ctx context.Context, store *client.Client, records []etcdRecord, overwrites bool) (int, error) {
	var writtenCount atomic.Int64
	var hasUnknownWrite atomic.Bool
	budget := semaphore.NewWeighted(maxImportWriteBytes)
	writers, ctx := errgroup.WithContext(ctx)
	for _, record := range records {
		weight := int64(max(len(record.Value), maxImportWriteBytes/maxImportWriteCount))
		if err := budget.Acquire(ctx, weight); err != nil {
			writers.Go(func() error { return err })
			break
		}
		writers.Go(func() error {
			defer budget.Release(weight)
			isWritten, err := importRecord(ctx, store, string(record.Key), record.Value, overwrites)
			if errors.Is(err, client.ErrUnknown) {
				hasUnknownWrite.Store(true)
			}
			if err != nil {
				return fmt.Errorf("key %.80q: %w", record.Key, err)
			}
			if isWritten {
				writtenCount.Add(1)
			}
			return nil
		})
	}
	err := writers.Wait()
	if err != nil && getExitStatus(err) != exitConditionFailed && (writtenCount.Load() > 0 || hasUnknownWrite.Load()) {
		err = withExitStatus(exitUnknown, err)
	}
	return int(writtenCount.Load()), err
}

func importRecord(ctx context.Context, store *client.Client, key string, value []byte, overwrites bool) (isWritten bool, _ error) {
	_, putErr := store.Put(ctx, key, value, client.IfAbsent())
	if !errors.Is(putErr, client.ErrConditionFailed) {
		return putErr == nil, putErr
	}
	existing, err := store.Get(ctx, key)
	switch {
	case err != nil:
		return false, err
	case existing.Token == 0 && bytes.Equal(existing.Value, value):
		return false, nil
	case !overwrites:
		return false, fmt.Errorf("%w; --overwrite replaces its value", putErr)
	}
	_, err = store.Put(ctx, key, value)
	return err == nil, err
}
