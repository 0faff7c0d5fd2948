//go:build linux

package main

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	primitiveDuration = 500 * time.Millisecond
	// peerMessageBytes is a message of a wide cluster's node, and appendBytes one of its log writes.
	peerMessageBytes = 1200
	appendBytes      = 16 << 10
)

// remoteCore runs the other side of an exchange, so that the measured thread finds that side's data in another cache.
// It spins, and so needs no wake-up.
type remoteCore struct{ task atomic.Pointer[func()] }

func startRemoteCore(core int) *remoteCore {
	r := &remoteCore{}
	go func() {
		pinThread(core)
		for {
			if task := r.task.Load(); task != nil {
				(*task)()
				r.task.Store(nil)
			}
		}
	}()
	return r
}

// run returns after task.
func (r *remoteCore) run(task func()) {
	r.task.Store(&task)
	for r.task.Load() != nil {
		continue
	}
}

func pinThread(core int) {
	runtime.LockOSThread()
	var cores unix.CPUSet
	cores.Set(core)
	check(unix.SchedSetaffinity(0, &cores))
}

func readThreadClock() time.Duration {
	var now unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

// printCost prints the CPU time for each of the itemCount items of run. prepare, which may be nil, is not timed.
func printCost(name string, itemCount int, prepare, run func()) {
	var total time.Duration
	runCount := 0
	for start := time.Now(); time.Since(start) < primitiveDuration; runCount++ {
		if prepare != nil {
			prepare()
		}
		before := readThreadClock()
		run()
		total += readThreadClock() - before
	}
	fmt.Printf("%-56s %6.2f µs\n", name, total.Seconds()*1e6/float64(runCount*itemCount))
}

// measurePrimitives runs on the first two cores of the process.
func measurePrimitives(s settings) {
	var allowed unix.CPUSet
	check(unix.SchedGetaffinity(0, &allowed))
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	if len(cores) < 2 {
		check(fmt.Errorf("%d core is available, expected at least 2", len(cores)))
	}
	runtime.GOMAXPROCS(4)
	remote := startRemoteCore(cores[1])
	pinThread(cores[0])
	measureDatagrams(remote, s.connectionCount)
	measureEncryption(s.connectionCount)
	measureCacheMisses()
	measurePeerMessages(remote)
	measureWakeUps(cores[0])
	printCost("durable append of 16 KiB", 1, nil, newAppender(s.directory, appendBytes))
}

func measureEncryption(keyCount int) {
	const batchLength = 256
	key, nonce, buffer := make([]byte, 16), make([]byte, 12), make([]byte, responseBytes+16)
	newCipher := func() cipher.AEAD { return must(cipher.NewGCM(must(aes.NewCipher(key)))) }
	ciphers := make([]cipher.AEAD, 2*keyCount)
	for index := range ciphers {
		ciphers[index] = newCipher()
	}
	measure := func(name string, getCipher func() cipher.AEAD) {
		printCost("AES-GCM of 300 bytes, "+name, batchLength, nil, func() {
			for range batchLength {
				getCipher().Seal(buffer[:0], nonce, buffer[:responseBytes], nil)
			}
		})
	}
	measure("one key", func() cipher.AEAD { return ciphers[0] })
	measure("a stored key for each client", func() cipher.AEAD { return ciphers[rand.IntN(len(ciphers))] })
	measure("a new key", newCipher)
}

// measureCacheMisses follows a random cycle through the cache lines of 256 MiB.
func measureCacheMisses() {
	const lineBytes, lineCount, stepCount = 64, 4 << 20, 1024
	order := rand.Perm(lineCount)
	for _, pages := range []struct {
		name   string
		advice int
	}{{"4 KiB pages", unix.MADV_NOHUGEPAGE}, {"huge pages", unix.MADV_HUGEPAGE}} {
		memory := must(unix.Mmap(-1, 0, lineBytes*lineCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
		check(unix.Madvise(memory, pages.advice))
		for index, line := range order {
			*(*int)(unsafe.Pointer(&memory[line*lineBytes])) = order[(index+1)%lineCount] * lineBytes
		}
		var offsets [16]int
		for _, chainCount := range []int{1, len(offsets)} {
			for chain := range offsets {
				offsets[chain] = order[chain*lineCount/len(offsets)] * lineBytes
			}
			printCost(fmt.Sprintf("cache miss, %s, %d at once", pages.name, chainCount), stepCount*chainCount, nil, func() {
				for range stepCount {
					for chain := range chainCount {
						offsets[chain] = *(*int)(unsafe.Pointer(&memory[offsets[chain]]))
					}
				}
			})
		}
		check(unix.Munmap(memory))
	}
}

// measurePeerMessages exchanges one message with each of 8 peers in a round, so that acknowledgements need no packets.
func measurePeerMessages(remote *remoteCore) {
	const peerCount = 8
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	listener := must(tls.Listen("tcp", "127.0.0.1:0", certified.TLS))
	defer listener.Close()
	var own, peers []net.Conn
	for range peerCount {
		dialed := tls.Client(must(net.Dial("tcp", listener.Addr().String())), &tls.Config{InsecureSkipVerify: true})
		go func() { check(dialed.Handshake()) }()
		accepted := must(listener.Accept()).(*tls.Conn)
		check(accepted.Handshake())
		own, peers = append(own, accepted), append(peers, dialed)
	}
	message := make([]byte, peerMessageBytes)
	exchange := func(connections []net.Conn) {
		for _, connection := range connections {
			must(io.ReadFull(connection, message))
			must(connection.Write(message))
		}
	}
	for _, connection := range own {
		must(connection.Write(message))
	}
	printCost("peer message over TLS and TCP, one each way", peerCount, func() { remote.run(func() { exchange(peers) }) }, func() { exchange(own) })
}

// measureWakeUps hands control back and forth between two threads on core. Each thread pays for one of the two wake-ups.
func measureWakeUps(core int) {
	const count = 100
	there, back := must(unix.Eventfd(0, 0)), must(unix.Eventfd(0, 0))
	increment := binary.NativeEndian.AppendUint64(nil, 1)
	go func() {
		pinThread(core)
		for counter := make([]byte, 8); ; {
			_, _ = unix.Read(there, counter) // A signal only starts the next exchange early.
			must(unix.Write(back, increment))
		}
	}()
	counter := make([]byte, 8)
	printCost("wake-up of a thread on the same core", count, nil, func() {
		for range count {
			must(unix.Write(there, increment))
			_, _ = unix.Read(back, counter)
		}
	})
	pause := unix.NsecToTimespec(int64(500 * time.Microsecond))
	printCost("sleep of 500 µs", 1, nil, func() { _ = unix.Nanosleep(&pause, nil) })
}
