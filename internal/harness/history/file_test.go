package history

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func writeFile(t testing.TB, operations []Operation) (path string, data []byte) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "history")
	writer, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	writer.Append(operations...)
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	if data, err = os.ReadFile(path); err != nil {
		t.Fatal(err)
	}
	return path, data
}

func decode(data []byte) (operations []Operation, err error) {
	err = readStreams(bytes.NewReader(data), func(o Operation) { operations = append(operations, o) })
	return operations, err
}

func TestConcatenatedFilesRoundTrip(t *testing.T) {
	first := generator{keyCount: 5, concurrency: 3, unknownShare: 0.1, isTagged: true}.generate(1, 30_000)
	second := append(newWatchHistory(), Operation{Key: "\xff\x00", IsFinal: true})
	_, firstData := writeFile(t, first)
	_, secondData := writeFile(t, second)
	decoded, err := decode(slices.Concat(firstData, secondData))
	if expected := slices.Concat(first, second); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("decoded %d operations with error %v, expected the %d written", len(decoded), err, len(expected))
	}
}

func TestEveryTruncationAndBitFlipIsAnError(t *testing.T) {
	_, data := writeFile(t, newTransactionHistory())
	for offset := range data {
		if _, err := decode(data[:offset]); err == nil {
			t.Errorf("truncation to %d of %d bytes: no error", offset, len(data))
		}
		damaged := bytes.Clone(data)
		damaged[offset] ^= 1
		if _, err := decode(damaged); err == nil {
			t.Errorf("bit flip at offset %d: no error", offset)
		}
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	_, data := writeFile(t, newWatchHistory())
	_, invalid := writeFile(t, []Operation{{Kind: KindList}})
	for content, expected := range map[string]string{
		`{"ops_per_second": 1}`:    "not an epochkv history",
		magic + "\x02":             "format version 2",
		string(data[:len(data)-1]): "truncated",
		string(invalid):            "has no detail",
	} {
		if _, err := decode([]byte(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("decode(%q): error %v, expected %q", content, err, expected)
		}
	}
}

func TestBucketsGiveTheSameReport(t *testing.T) {
	operations := generator{keyCount: 20, concurrency: 3}.generate(1, 2000)
	for index := range operations {
		operations[index].Key = strings.TrimPrefix(operations[index].Key, "{job}")
	}
	firstPath, _ := writeFile(t, operations)
	secondPath, _ := writeFile(t, schedule(newPut(10, 1), newGet(11, 1), newWatch(2)))
	expected, _ := CheckFiles(t.Context(), []string{firstPath, secondPath}, Options{}, &Progress{})
	var progress Progress
	actual, err := checkInBuckets(t.Context(), []string{firstPath, secondPath}, Options{}, &progress, 9)
	if readCount, checkedCount := progress.ReadCount.Load(), progress.CheckedCount.Load(); readCount != 2003 || checkedCount != 2002 {
		t.Errorf("%d operations read and %d checked, expected 2003 and 2002", readCount, checkedCount)
	}
	if err != nil || expected.ViolationCount == 0 || actual.ViolationCount != expected.ViolationCount || actual.OperationCount != 2002 {
		t.Errorf("buckets give %+v and error %v, expected %+v", actual, err, expected)
	}
}

func FuzzDecodeAndCheck(f *testing.F) {
	for _, operations := range [][]Operation{newTransactionHistory(), newWatchHistory(), newHoldHistory()} {
		_, data := writeFile(f, operations)
		f.Add(data[len(magic)+1+blockHeaderBytes : len(data)-blockHeaderBytes])
	}
	f.Fuzz(func(_ *testing.T, block []byte) {
		var operations []Operation
		decoder := codec{isDecoding: true, data: block}
		_ = decoder.decodeOperations(func(o Operation) { operations = append(operations, o) })
		Check(operations, Options{SearchBudget: 100_000})
	})
}
