//go:build linux

package main

import (
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Constants and layouts of linux/io_uring.h.
const (
	setupSingleIssuer, setupDeferTaskRun  = 1 << 12, 1 << 13
	opcodePollAdd, opcodeSend, opcodeRecv = 6, 26, 27
	entrySelectBuffer, entrySkipSuccess   = 1 << 5, 1 << 6
	receiveMultishot, enterGetEvents      = 1 << 1, 1
	registerBufferRing, offsetEntries     = 22, 0x10000000
	ringEntryCount, ringBufferBytes       = 4096, 512
)

type ringParameters struct {
	submissionCount, completionCount, flags uint32
	_                                       [7]uint32
	submission                              struct{ head, tail, _, _, _, _, array, _, _, _ uint32 }
	completion                              struct{ head, tail, _, _, _, entries, _, _, _, _ uint32 }
}

type submissionEntry struct {
	opcode, flags          uint8
	priority               uint16
	descriptor             int32
	_, address             uint64
	length, operationFlags uint32
	userData               uint64
	_                      [3]uint64
}

type completionEntry struct {
	userData uint64
	result   int32
	flags    uint32
}

// providedBuffer is an entry of a buffer ring. The first one's tail is that of the ring.
type providedBuffer struct {
	address  uint64
	length   uint32
	id, tail uint16
}

func mapSlice[T any](descriptor int, offset int64, count int) []T {
	var item T
	flags := unix.MAP_SHARED
	if descriptor < 0 {
		flags = unix.MAP_ANON | unix.MAP_PRIVATE
	}
	memory := must(unix.Mmap(descriptor, offset, count*int(unsafe.Sizeof(item)), unix.PROT_READ|unix.PROT_WRITE, flags))
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), count)
}

func checkCall(result, _ uintptr, errno unix.Errno) int {
	if errno != 0 && errno != unix.EINTR {
		check(errno)
	}
	return int(result)
}

// serveRing uses multishot receives into provided buffers, and one system call for each batch of sends.
// The poller only announces new connections.
func serveRing(p *poller) {
	runtime.LockOSThread()
	parameters := ringParameters{flags: setupSingleIssuer | setupDeferTaskRun}
	ring := checkCall(unix.Syscall(unix.SYS_IO_URING_SETUP, ringEntryCount, uintptr(unsafe.Pointer(&parameters)), 0))
	words := mapSlice[uint32](ring, 0, int(parameters.submission.array/4+ringEntryCount))
	entries := mapSlice[submissionEntry](ring, offsetEntries, ringEntryCount)
	completions := unsafe.Slice((*completionEntry)(unsafe.Pointer(&words[parameters.completion.entries/4])), parameters.completionCount)
	submissionTail, head, tail := &words[parameters.submission.tail/4], &words[parameters.completion.head/4], &words[parameters.completion.tail/4]
	submit := func(entry submissionEntry) {
		index := *submissionTail % ringEntryCount
		entries[index], words[parameters.submission.array/4+index] = entry, index
		atomic.AddUint32(submissionTail, 1)
	}

	memory, buffers := mapSlice[byte](-1, 0, ringEntryCount*ringBufferBytes), mapSlice[providedBuffer](-1, 0, ringEntryCount)
	base := uint64(uintptr(unsafe.Pointer(&memory[0])))
	provide := func(id uint16) {
		buffer := &buffers[buffers[0].tail%ringEntryCount]
		buffer.address, buffer.length, buffer.id = base+uint64(id)*ringBufferBytes, ringBufferBytes, id
		buffers[0].tail++
	}
	registration := [5]uint64{uint64(uintptr(unsafe.Pointer(&buffers[0]))), ringEntryCount}
	checkCall(unix.Syscall6(unix.SYS_IO_URING_REGISTER, uintptr(ring), registerBufferRing, uintptr(unsafe.Pointer(&registration)), 1, 0, 0))
	for id := range uint16(ringEntryCount) {
		provide(id)
	}

	awaitConnections := submissionEntry{opcode: opcodePollAdd, descriptor: int32(p.descriptor), operationFlags: unix.POLLIN, userData: uint64(p.descriptor)}
	submit(awaitConnections)
	for {
		pendingCount := *submissionTail - atomic.LoadUint32(&words[parameters.submission.head/4])
		checkCall(unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(ring), uintptr(pendingCount), 1, enterGetEvents, 0, 0))
		for ; *head != atomic.LoadUint32(tail); atomic.AddUint32(head, 1) {
			completion := completions[*head%parameters.completionCount]
			if completion.userData == uint64(p.descriptor) {
				for _, event := range p.wait(0) {
					check(unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, int(event.Fd), nil))
					submit(submissionEntry{opcode: opcodeRecv, flags: entrySelectBuffer, priority: receiveMultishot, descriptor: event.Fd, userData: uint64(event.Fd)})
				}
				submit(awaitConnections)
			} else if completion.result > 0 {
				provide(uint16(completion.flags >> 16))
				submit(submissionEntry{
					opcode: opcodeSend, flags: entrySkipSuccess, descriptor: int32(completion.userData),
					address: base, length: responseBytes, operationFlags: unix.MSG_NOSIGNAL,
				})
			}
		}
	}
}
