package lockexec

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// spareFraction of each table stays available for traversals.
	spareFraction = 4
	// maxAddedTableCount bounds the threads that the supervisor reserves for tables.
	maxAddedTableCount = 64
)

// descriptorTables provides descriptors for many descendants. RLIMIT_NOFILE applies to one descriptor table,
// and a thread can have its own. It is not safe for concurrent use.
type descriptorTables struct {
	// tables starts with the table that the process's other threads share.
	tables []*descriptorTable
	// placeholder is open in each table. Closing a duplicate of it has no effect.
	placeholder int
	// maxAddedCount limits the tables after the first.
	maxAddedCount int
}

type descriptorTable struct {
	// run calls operation on a thread that has this table.
	run func(operation func())
	// threadID names a thread that has this table, and does not exit.
	threadID int
	reserved map[int]bool
}

// descriptorBlock has descriptors of one table, in ascending order.
type descriptorBlock struct {
	table       *descriptorTable
	descriptors []int
}

// countAddedTables returns the number of tables, and so of threads, that guarding descendants can add before a process limit is reached.
func countAddedTables() int {
	slotCount := 2 * readProcessLimit() // Under a nested lock, a process has two slots.
	return int(min(slotCount*descriptorsPerBlock/slotsPerBlock/readTableCapacity(), maxAddedTableCount))
}

// readTableCapacity returns the lowest descriptor that is spare.
func readTableCapacity() uint64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for a wrong resource.
	return limit.Cur - limit.Cur/spareFraction
}

// unshareDescriptorTable gives the calling thread a copy of its table.
func unshareDescriptorTable() error {
	// The range is empty. Unlike unshare, this call needs no capability in a container.
	return os.NewSyscallError("close_range", unix.CloseRange(math.MaxUint32, math.MaxUint32, unix.CLOSE_RANGE_UNSHARE))
}

// newDescriptorTables locks the calling goroutine to its thread. That goroutine must outlast the result.
func newDescriptorTables(maxAddedCount int) (*descriptorTables, error) {
	runtime.LockOSThread()
	placeholder, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	shared := &descriptorTable{run: func(operation func()) { operation() }, threadID: unix.Gettid(), reserved: map[int]bool{}}
	return &descriptorTables{[]*descriptorTable{shared}, placeholder, maxAddedCount}, os.NewSyscallError("eventfd", err)
}

// reserveBlock returns count descriptors, which the caller replaces with dup3.
func (t *descriptorTables) reserveBlock(count int) (descriptorBlock, error) {
	for _, table := range t.tables {
		if block, err := table.reserveBlock(count, t.placeholder); !errors.Is(err, syscall.EMFILE) {
			return block, err
		}
	}
	if len(t.tables[len(t.tables)-1].reserved) == 0 {
		return descriptorBlock{}, syscall.EMFILE // The block does not fit in an empty table.
	}
	if len(t.tables) > t.maxAddedCount {
		return descriptorBlock{}, syscall.EMFILE
	}
	table, err := startDescriptorTable(slices.Collect(maps.Keys(t.tables[0].reserved)))
	if err != nil {
		return descriptorBlock{}, err
	}
	t.tables = append(t.tables, table)
	return table.reserveBlock(count, t.placeholder)
}

// startDescriptorTable starts a thread with a copy of the shared table, less omitted. The runtime needs the rest.
func startDescriptorTable(omitted []int) (*descriptorTable, error) {
	operations, results := make(chan func()), make(chan error)
	table := &descriptorTable{run: func(operation func()) { operations <- operation; <-results }, reserved: map[int]bool{}}
	go func() {
		runtime.LockOSThread()
		if err := unshareDescriptorTable(); err != nil {
			runtime.UnlockOSThread() // The thread stays in the reserve.
			results <- err
			return
		}
		table.threadID = unix.Gettid()
		closeDescriptors(omitted)
		for results <- nil; ; results <- nil {
			(<-operations)()
		}
	}()
	return table, <-results
}

// getPath returns the path with which any thread of this process can open descriptor again.
func (t *descriptorTable) getPath(descriptor int) string {
	return fmt.Sprintf("/proc/self/task/%d/fd/%d", t.threadID, descriptor)
}

func (t *descriptorTable) reserveBlock(count, placeholder int) (block descriptorBlock, err error) {
	capacity := readTableCapacity()
	block.table = t
	t.run(func() {
		for descriptor := 0; len(block.descriptors) < count; descriptor++ {
			if descriptor, err = unix.FcntlInt(uintptr(placeholder), unix.F_DUPFD_CLOEXEC, descriptor); err != nil {
				return
			}
			block.descriptors, t.reserved[descriptor] = append(block.descriptors, descriptor), true
			if uint64(descriptor) >= capacity {
				err = syscall.EMFILE
				return
			}
		}
	})
	if err != nil {
		block.close()
		return descriptorBlock{}, err
	}
	return block, nil
}

func (b descriptorBlock) close() {
	b.table.run(func() { closeDescriptors(b.descriptors) })
	for _, descriptor := range b.descriptors {
		delete(b.table.reserved, descriptor)
	}
}

// moveDescriptor replaces target with source. After a failure, source stays open.
func moveDescriptor(source, target int) error {
	if err := unix.Dup3(source, target, unix.O_CLOEXEC); err != nil {
		return os.NewSyscallError("dup3", err)
	}
	unix.Close(source)
	return nil
}

func closeDescriptors(descriptors []int) {
	for _, descriptor := range descriptors {
		unix.Close(descriptor)
	}
}
