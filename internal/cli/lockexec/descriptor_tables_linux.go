package lockexec

import (
	"errors"
	"maps"
	"math"
	"os"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// spareFraction of each table stays available for traversals, and for the pipes of nested locks.
const spareFraction = 4

// descriptorTables provides descriptors for any number of descendants. RLIMIT_NOFILE applies to one descriptor table,
// and a thread can have its own. It is not safe for concurrent use.
type descriptorTables struct {
	// tables starts with the table that the process's other threads share.
	tables []*descriptorTable
	// placeholder is open in each table. Closing a duplicate of it has no effect.
	placeholder int
}

type descriptorTable struct {
	// run calls operation on a thread that has this table.
	run      func(operation func())
	reserved map[int]bool
}

// descriptorBlock has descriptors of one table, in ascending order.
type descriptorBlock struct {
	table       *descriptorTable
	descriptors []int
}

func newDescriptorTables() (*descriptorTables, error) {
	placeholder, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	shared := &descriptorTable{run: func(operation func()) { operation() }, reserved: map[int]bool{}}
	return &descriptorTables{[]*descriptorTable{shared}, placeholder}, os.NewSyscallError("eventfd", err)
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
	go func() {
		runtime.LockOSThread() // It is never unlocked.
		// The range is empty. Unlike unshare, this call needs no capability in a container.
		if err := unix.CloseRange(math.MaxUint32, math.MaxUint32, unix.CLOSE_RANGE_UNSHARE); err != nil {
			results <- os.NewSyscallError("close_range", err)
			return
		}
		closeDescriptors(omitted)
		for results <- nil; ; results <- nil {
			(<-operations)()
		}
	}()
	return &descriptorTable{run: func(operation func()) { operations <- operation; <-results }, reserved: map[int]bool{}}, <-results
}

func (t *descriptorTable) reserveBlock(count, placeholder int) (block descriptorBlock, err error) {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for a wrong resource.
	block.table = t
	t.run(func() {
		for descriptor := 0; len(block.descriptors) < count; descriptor++ {
			if descriptor, err = unix.FcntlInt(uintptr(placeholder), unix.F_DUPFD_CLOEXEC, descriptor); err != nil {
				return
			}
			block.descriptors, t.reserved[descriptor] = append(block.descriptors, descriptor), true
			if uint64(descriptor) >= limit.Cur-limit.Cur/spareFraction {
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

func closeDescriptors(descriptors []int) {
	for _, descriptor := range descriptors {
		unix.Close(descriptor)
	}
}
