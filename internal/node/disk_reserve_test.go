package node

import (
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
