//go:build linux

package main

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const sampleCount = 500

// measureMedian times run. During the pause before each call, the threads and cores that it needs go to sleep.
func measureMedian(pause time.Duration, run func(index int)) time.Duration {
	durations := make([]time.Duration, sampleCount)
	for index := range durations {
		time.Sleep(pause)
		start := time.Now()
		run(index)
		durations[index] = time.Since(start)
	}
	slices.Sort(durations)
	return durations[sampleCount/2]
}

// measureAppend overwrites a prepared file with direct, synchronous writes.
func measureAppend(directory string, pause time.Duration) time.Duration {
	const blockBytes = 4096
	path := filepath.Join(directory, "roofline-"+strconv.Itoa(os.Getpid()))
	file := must(os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0o600))
	defer os.Remove(path)
	defer file.Close()
	data := must(unix.Mmap(-1, 0, blockBytes*sampleCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	must(file.WriteAt(data, 0))
	return measureMedian(pause, func(index int) { must(file.WriteAt(data[:blockBytes], int64(index*blockBytes))) })
}

// measureRoundTrip times one request at a time to an echo server in another process.
func measureRoundTrip(serverCores string, pause time.Duration) time.Duration {
	server, address := startServer("goroutine", serverCores)
	defer stopServer(server)
	connection := must(net.Dial("tcp", address))
	defer connection.Close()
	request, response := make([]byte, requestBytes), make([]byte, responseBytes)
	return measureMedian(pause, func(int) {
		must(connection.Write(request))
		must(io.ReadFull(connection, response))
	})
}
