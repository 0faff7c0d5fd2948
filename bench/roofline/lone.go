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

const (
	sampleCount     = 500
	loneAppendBytes = 4096
)

// measureMedian times run. During the pause before each call, the threads and cores that it needs go to sleep.
func measureMedian(pause time.Duration, run func()) time.Duration {
	durations := make([]time.Duration, sampleCount)
	for index := range durations {
		time.Sleep(pause)
		start := time.Now()
		run()
		durations[index] = time.Since(start)
	}
	slices.Sort(durations)
	return durations[sampleCount/2]
}

// newAppender returns a function that overwrites the next block of a prepared file with a direct, synchronous write.
func newAppender(directory string, blockBytes int) func() {
	path := filepath.Join(directory, "roofline-"+strconv.Itoa(os.Getpid()))
	file := must(os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0o600))
	check(os.Remove(path))
	data := must(unix.Mmap(-1, 0, blockBytes*sampleCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	must(file.WriteAt(data, 0))
	index := 0
	return func() {
		must(file.WriteAt(data[:blockBytes], int64(index%sampleCount*blockBytes)))
		index++
	}
}

// serveRenewals does the least that a member must do for one client, on one thread. It forwards each request to the
// replicas, if it has any, makes a durable append, and answers once the first replica has.
func serveRenewals(directory string, replicaAddresses []string) {
	appendBlock, buffer := newAppender(directory, loneAppendBytes), make([]byte, responseBytes)
	var replicas []net.Conn
	for _, address := range replicaAddresses {
		replicas = append(replicas, must(net.Dial("tcp", address)))
	}
	awaitReplies := func(senders []net.Conn) {
		for _, sender := range senders {
			must(io.ReadFull(sender, buffer))
		}
	}
	client, neededCount := must(listen().Accept()), min(len(replicas), 1)
	for {
		if _, err := io.ReadFull(client, buffer[:requestBytes]); err != nil {
			return
		}
		for _, replica := range replicas {
			must(replica.Write(buffer[:requestBytes]))
		}
		appendBlock()
		awaitReplies(replicas[:neededCount])
		must(client.Write(buffer))
		awaitReplies(replicas[neededCount:])
	}
}

// measureBareRenewal times a request through three processes that run serveRenewals.
func measureBareRenewal(s settings, pause time.Duration) time.Duration {
	arguments := []string{"-directory", s.directory}
	for range 2 {
		replica, address := startServer("renewal", s.serverCores, arguments[:2]...)
		defer stopServer(replica)
		arguments = append(arguments, address)
	}
	return measureRequest(pause, "renewal", s.serverCores, arguments...)
}

// measureRequest times one request at a time to a server in another process.
func measureRequest(pause time.Duration, design, serverCores string, arguments ...string) time.Duration {
	server, address := startServer(design, serverCores, arguments...)
	defer stopServer(server)
	connection := must(net.Dial("tcp", address))
	defer connection.Close()
	request, response := make([]byte, requestBytes), make([]byte, responseBytes)
	return measureMedian(pause, func() {
		must(connection.Write(request))
		must(io.ReadFull(connection, response))
	})
}
