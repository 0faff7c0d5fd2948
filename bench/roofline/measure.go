//go:build linux

package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// inFlightCount is the number of requests that each client thread keeps outstanding, on as many connections.
const inFlightCount = 128

type echoResult struct{ rate, cpuMicroseconds float64 }

// measureEcho saturates an echo server from a second process.
func measureEcho(design string, s settings) echoResult {
	executable := must(os.Executable())
	server := exec.Command("taskset", "-c", s.serverCores, executable, "-serve", design)
	server.Stderr = os.Stderr
	serverOutput := must(server.StdoutPipe())
	check(server.Start())
	var address string
	must(fmt.Fscanln(serverOutput, &address))
	client := exec.Command("taskset", "-c", s.clientCores, executable, "-drive", address,
		"-connections", strconv.Itoa(s.connectionCount), "-duration", s.duration.String(), "-client-sleeps="+strconv.FormatBool(s.doesClientSleep))
	client.Stderr = os.Stderr
	var count float64
	must(fmt.Sscan(string(must(client.Output())), &count))
	check(server.Process.Kill())
	_ = server.Wait()
	cpu := server.ProcessState.UserTime() + server.ProcessState.SystemTime()
	return echoResult{count / s.duration.Seconds(), float64(cpu.Microseconds()) / count}
}

// drive sends each request on the connection that has been idle longest, and prints the number of responses.
func drive(address string, s settings) {
	groups := make([][]int, min(runtime.NumCPU(), s.connectionCount))
	for index := range s.connectionCount {
		groups[index%len(groups)] = append(groups[index%len(groups)], detach(must(net.Dial("tcp", address))))
	}
	runtime.GOMAXPROCS(len(groups) + 1)
	timeoutMilliseconds := 0
	if s.doesClientSleep {
		timeoutMilliseconds = -1
	}
	var count atomic.Int64
	for _, descriptors := range groups {
		go func() {
			poller, next := newPoller(), 0
			request, buffer := make([]byte, requestBytes), make([]byte, 4096)
			sendNext := func() {
				transfer(unix.SYS_SENDTO, descriptors[next%len(descriptors)], request)
				next++
			}
			for _, descriptor := range descriptors {
				poller.add(descriptor)
			}
			for range min(inFlightCount, len(descriptors)) {
				sendNext()
			}
			for {
				events := poller.wait(timeoutMilliseconds)
				for _, event := range events {
					for range transfer(unix.SYS_RECVFROM, int(event.Fd), buffer) / responseBytes {
						sendNext()
					}
				}
				count.Add(int64(len(events)))
			}
		}()
	}
	time.Sleep(s.duration)
	fmt.Println(count.Load())
}

// measureAppend overwrites a prepared file with direct, synchronous writes.
func measureAppend(directory string) time.Duration {
	const blockBytes, blockCount = 4096, 2048
	path := filepath.Join(directory, "roofline-"+strconv.Itoa(os.Getpid()))
	file := must(os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0o600))
	defer os.Remove(path)
	defer file.Close()
	data := must(unix.Mmap(-1, 0, blockBytes*blockCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	must(file.WriteAt(data, 0))
	durations := make([]time.Duration, blockCount)
	for index := range durations {
		start := time.Now()
		must(file.WriteAt(data[:blockBytes], int64(index*blockBytes)))
		durations[index] = time.Since(start)
	}
	slices.Sort(durations)
	return durations[blockCount/2]
}
