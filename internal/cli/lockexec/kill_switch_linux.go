package lockexec

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// slotsPerBlock slots are created at a time.
	slotsPerBlock = 16
	// firstBlockSlotCount is small, because the command does not start unless that block fits under RLIMIT_NOFILE.
	firstBlockSlotCount = 2
	// descriptorsPerBlock includes a reader of each pipe at both ends.
	descriptorsPerBlock = 2 * (slotsPerBlock + 2)
)

// These index the two pipes of a killSwitch, in the order in which their signals are sent.
const (
	stopIndex = iota
	killIndex
)

var switchSignals = [2]syscall.Signal{stopIndex: syscall.SIGSTOP, killIndex: syscall.SIGKILL}

// killSwitch makes the kernel stop and then kill a set of processes, at a call of trigger or at this process's exit.
// That changes nothing in them before. As all stop first, none can react to the death of another.
//
// It has two pipes without writers. Each process is the F_SETOWN owner of a reader of each, with O_ASYNC and F_SETSIG.
// Closing any reader signals the owners of all others in one system call, so none may be closed before close.
// Only trigger may run concurrently with another method.
type killSwitch struct {
	tables *descriptorTables
	// pipePaths names the first reader of each pipe, at the start of the first block.
	pipePaths    [2]string
	blocks       []descriptorBlock
	freeSlots    []switchSlot
	membersByPID map[int]*switchMember
	// openErr ends the creation of blocks, because an incomplete one cannot be closed.
	openErr error
}

// switchSlot has a reader of each pipe.
type switchSlot struct {
	table   *descriptorTable
	readers [2]int
}

type switchMember struct {
	switchSlot
	parent    *switchMember
	hasExited bool
}

func newKillSwitch(tables *descriptorTables) (*killSwitch, error) {
	k := &killSwitch{tables: tables, membersByPID: map[int]*switchMember{}}
	if err := k.addBlock(firstBlockSlotCount); err != nil {
		k.close()
		return nil, err
	}
	return k, nil
}

// createPipeAt replaces descriptor with the reader of a new pipe without a writer.
func createPipeAt(descriptor int) error {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return os.NewSyscallError("pipe2", err)
	}
	unix.Close(ends[1])
	return moveDescriptor(ends[0], descriptor)
}

func (k *killSwitch) openReader(pipeIndex int) (int, error) {
	reader, err := unix.Open(k.pipePaths[pipeIndex], unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	return reader, os.NewSyscallError("open", err)
}

// trigger signals all members. If no descriptor is free, that is left to this process's exit.
func (k *killSwitch) trigger() {
	stopReader, stopErr := k.openReader(stopIndex)
	killReader, killErr := k.openReader(killIndex)
	if stopErr == nil {
		unix.Close(stopReader)
	}
	if killErr == nil {
		unix.Close(killReader)
	}
}

// addProcess also binds a known pid again, which another process may have reused.
func (k *killSwitch) addProcess(pid int) error {
	member, isKnown := k.membersByPID[pid]
	if !isKnown {
		if len(k.freeSlots) == 0 {
			if err := k.addBlock(slotsPerBlock); err != nil {
				return err
			}
		}
		parentPID, _ := strconv.Atoi(strings.TrimSpace(readStatusField(pid, "PPid"))) // It may have exited.
		member = &switchMember{switchSlot: k.freeSlots[len(k.freeSlots)-1], parent: k.membersByPID[parentPID]}
		k.freeSlots, k.membersByPID[pid] = k.freeSlots[:len(k.freeSlots)-1], member
	}
	// SIGKILL comes first, so that no process is only stopped.
	if err := errors.Join(member.setControl(killIndex, unix.F_SETOWN, pid), member.setControl(stopIndex, unix.F_SETOWN, pid)); err != nil || isKnown {
		return err
	}
	// The reader that has got O_ASYNC last is signalled first. A shell with job control would react to the stop of its child.
	for ; member != nil && !member.hasExited; member = member.parent {
		if err := errors.Join(member.setControl(stopIndex, unix.F_SETFL, 0), member.setControl(stopIndex, unix.F_SETFL, unix.O_ASYNC)); err != nil {
			return err
		}
	}
	return nil
}

// unbindProcess clears the owner of the readers of pid. removeExited frees their slot.
func (k *killSwitch) unbindProcess(pid int) {
	if member := k.membersByPID[pid]; member != nil {
		for pipeIndex := range switchSignals {
			_ = member.setControl(pipeIndex, unix.F_SETOWN, 0) // It fails only for a closed descriptor.
		}
	}
}

func (s switchSlot) setControl(pipeIndex, command, value int) (err error) {
	s.table.run(func() { _, err = unix.FcntlInt(uintptr(s.readers[pipeIndex]), command, value) })
	return os.NewSyscallError("fcntl", err)
}

// removeExited frees the slots of reaped processes. Their readers do not signal a process that reuses the PID.
func (k *killSwitch) removeExited() {
	for pid, member := range k.membersByPID {
		if errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) {
			member.hasExited, member.parent = true, nil
			k.freeSlots = append(k.freeSlots, member.switchSlot)
			delete(k.membersByPID, pid)
		}
	}
}

// addBlock adds slotCount free slots. An exit closes descriptors in ascending or descending order, and the first reader of a pipe
// that it closes gets no signal. So both ends of a block are readers without an owner, with those for SIGSTOP outermost.
func (k *killSwitch) addBlock(slotCount int) error {
	if k.openErr != nil {
		return k.openErr
	}
	pipeIndexes := append(slices.Repeat([]int{stopIndex, killIndex}, 1+slotCount), killIndex, stopIndex)
	block, err := k.tables.reserveBlock(len(pipeIndexes))
	if err != nil {
		return err
	}
	k.blocks = append(k.blocks, block)
	block.table.run(func() {
		for index := 0; index < len(pipeIndexes) && k.openErr == nil; index++ {
			if descriptor, pipeIndex := block.descriptors[index], pipeIndexes[index]; k.pipePaths[pipeIndex] == "" {
				k.pipePaths[pipeIndex], k.openErr = block.table.getPath(descriptor), createPipeAt(descriptor)
			} else {
				k.openErr = k.openReaderAt(descriptor, pipeIndex)
			}
		}
	})
	for index := 1; index <= slotCount && k.openErr == nil; index++ {
		k.freeSlots = append(k.freeSlots, switchSlot{block.table, [2]int(block.descriptors[2*index:])})
	}
	return k.openErr
}

// openReaderAt replaces descriptor with a new reader that lacks only an owner.
func (k *killSwitch) openReaderAt(descriptor, pipeIndex int) error {
	reader, err := k.openReader(pipeIndex)
	if err != nil {
		return err
	}
	if err := moveDescriptor(reader, descriptor); err != nil {
		return err // Closing reader would signal the members.
	}
	_, signalErr := unix.FcntlInt(uintptr(descriptor), unix.F_SETSIG, int(switchSignals[pipeIndex]))
	_, flagErr := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_ASYNC)
	return os.NewSyscallError("fcntl", errors.Join(signalErr, flagErr))
}

// close kills all members, and frees the descriptors.
func (k *killSwitch) close() {
	k.trigger()
	for _, block := range slices.Backward(k.blocks) {
		block.table.run(func() {
			for _, descriptor := range slices.Backward(block.descriptors) {
				_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, 0) // Otherwise each close would signal every member again.
			}
		})
	}
	for _, block := range k.blocks {
		block.close()
	}
}
