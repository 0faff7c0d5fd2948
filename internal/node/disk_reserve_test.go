package node

import (
	"bytes"
	"compress/flate"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/epochkv/epochkv/internal/storage/vfs"
)

func TestCrashWhileTheReserveIsCreatedIsNoFullDisk(t *testing.T) {
	const maxOperationCount = 5
	for seed := range uint64(20 * maxOperationCount) {
		disk, operationCount := vfs.NewMemory(rand.New(rand.NewPCG(seed, 0))), 1+int(seed%maxOperationCount)
		disk.FailAt(operationCount, vfs.ErrCrashed)
		isDone := writeReserve(disk, 0, 1) == nil
		disk.Restart()
		var reserve diskReserve
		if isEmpty, err := reserve.load(disk); isEmpty || err != nil || isDone && reserve.byteCount != 1 {
			t.Fatalf("crash at operation %d: isEmpty %t, %d bytes, error %v; expected a whole reserve or none", operationCount, isEmpty, reserve.byteCount, err)
		}
	}
}

func TestReserveOccupiesItsSizeOnACompressingFileSystem(t *testing.T) {
	const stepBytes, stepCount = 4096, 4
	disk := vfs.NewMemory(rand.New(rand.NewPCG(1, 0)))
	for step := range int64(stepCount) {
		if err := writeReserve(disk, step*stepBytes, stepBytes); err != nil {
			t.Fatal(err)
		}
	}
	file, err := disk.Open(reserveFileName)
	if err != nil {
		t.Fatal(err)
	}
	var compressed bytes.Buffer
	content := make([]byte, stepCount*stepBytes)
	_, readErr := file.ReadAt(content, 0)
	compressor, _ := flate.NewWriter(&compressed, flate.BestCompression)
	_, writeErr := compressor.Write(content)
	if err := errors.Join(readErr, writeErr, compressor.Close()); err != nil || compressed.Len() < len(content) {
		t.Errorf("%d bytes compress to %d with error %v, expected no saving", len(content), compressed.Len(), err)
	}

	if _, err := file.WriteAt(make([]byte, len(content)), 0); err != nil {
		t.Fatal(err)
	}
	var reserve diskReserve
	if isEmpty, err := reserve.load(disk); isEmpty || err != nil || reserve.byteCount != 0 {
		t.Errorf("a reserve of zeros has isEmpty %t, %d bytes and error %v, expected that it is written again", isEmpty, reserve.byteCount, err)
	}
}
