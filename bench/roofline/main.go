//go:build linux

// Command roofline measures what this machine's kernel allows an epochkv node: the cost of an unbatched request on one
// of many loopback connections under each I/O design, a round trip, a durable append, and a renewal that does nothing else.
// With -primitives it measures the CPU time of the steps that a request needs under any design.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"time"
)

// The sizes are the averages of the fleet profile's frames.
const (
	requestBytes  = 130
	responseBytes = 300
)

type settings struct {
	serverCores, clientCores string
	connectionCount          int
	duration                 time.Duration
	directory                string
	doesClientSleep          bool
}

func main() {
	var s settings
	flag.StringVar(&s.serverCores, "server-cores", "0-3", "cores of the echo server, as for taskset")
	flag.StringVar(&s.clientCores, "client-cores", "4-11", "cores of the echo client, as for taskset")
	flag.IntVar(&s.connectionCount, "connections", 10000, "number of connections")
	flag.DurationVar(&s.duration, "duration", 4*time.Second, "length of each measurement")
	flag.StringVar(&s.directory, "directory", os.TempDir(), "directory for the durable append")
	flag.BoolVar(&s.doesClientSleep, "client-sleeps", false, "let the client block in epoll, so that the server also pays for waking it")
	hasOnlyPrimitives := flag.Bool("primitives", false, "measure the CPU time of each step of a request instead, on two cores")
	design := flag.String("serve", "", "internal: run the echo server with this design")
	address := flag.String("drive", "", "internal: run the echo client against this address")
	flag.Parse()
	switch {
	case *hasOnlyPrimitives:
		measurePrimitives(s)
	case *design == "renewal":
		serveRenewals(s.directory, flag.Args())
	case *design != "":
		serve(*design)
	case *address != "":
		drive(*address, s)
	default:
		for _, pause := range []time.Duration{0, 5 * time.Millisecond} {
			appendTime, roundTripTime := measureMedian(pause, newAppender(s.directory, loneAppendBytes)),
				measureRequest(pause, "goroutine", s.serverCores)
			fmt.Printf("pause %v, p50: durable 4 KiB append %v, round trip %v, a renewal's floor %v, a bare renewal %v\n",
				pause, appendTime, roundTripTime, appendTime+2*roundTripTime, measureBareRenewal(s, pause))
		}
		for _, design := range []string{"goroutine", "epoll", "io_uring"} {
			result := measureEcho(design, s)
			fmt.Printf("%-9s %8.0f requests/s, %5.2f µs of server CPU each\n", design, result.rate, result.cpuMicroseconds)
		}
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
