// Command probe measures what a network itself costs, and serves a machine's result files.
//
//	probe serve -echo-address :7001 -file-address :7000 -directory DIR
//	probe measure [-connections N] [-pause D] [-duration D] HOST:7001...
package main

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// messageBytes is about the size of a lease renewal.
	messageBytes = 384
	ioTimeout    = 10 * time.Second
)

// sample is one round trip. clockOffset is the remote clock minus the local one, exact to half of roundTrip.
type sample struct{ roundTrip, clockOffset time.Duration }

func main() {
	err := errors.New("expected the command serve or measure")
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		err = serve(os.Args[2:])
	} else if len(os.Args) > 1 && os.Args[1] == "measure" {
		err = measure(os.Args[2:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "probe:", err)
		os.Exit(1)
	}
}

func serve(arguments []string) error {
	flags := flag.NewFlagSet("serve", flag.ContinueOnError)
	echoAddress := flags.String("echo-address", "127.0.0.1:7001", "address that answers measure")
	fileAddress := flags.String("file-address", "127.0.0.1:7000", "address that serves -directory over HTTP, read-only")
	directory := flags.String("directory", "", "directory to serve")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	root, err := os.OpenRoot(*directory)
	if err != nil {
		return fmt.Errorf("-directory: %w", err)
	}
	listener, err := net.Listen("tcp", *echoAddress)
	if err != nil {
		return err
	}
	failures := make(chan error, 2)
	go func() { failures <- acceptConnections(listener) }()
	go func() {
		server := http.Server{Addr: *fileAddress, Handler: http.FileServerFS(root.FS()), ReadHeaderTimeout: ioTimeout}
		failures <- server.ListenAndServe()
	}()
	return <-failures
}

func acceptConnections(listener net.Listener) error {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go echoMessages(connection)
	}
}

// echoMessages returns each message with the local time in its first 8 bytes.
func echoMessages(connection net.Conn) {
	defer connection.Close()
	message := make([]byte, messageBytes)
	for {
		if _, err := io.ReadFull(connection, message); err != nil {
			return
		}
		binary.BigEndian.PutUint64(message, uint64(time.Now().UnixNano()))
		if _, err := connection.Write(message); err != nil {
			return
		}
	}
}

func measure(arguments []string) error {
	flags := flag.NewFlagSet("measure", flag.ContinueOnError)
	connectionCount := flags.Int("connections", 1, "connections to each address, each with one message in flight")
	pause := flags.Duration("pause", 0, "time between an answer and the connection's next message")
	duration := flags.Duration("duration", 5*time.Second, "measured time")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if flags.NArg() == 0 || *connectionCount < 1 {
		return fmt.Errorf("%d addresses and -connections %d: expected at least 1 of each", flags.NArg(), *connectionCount)
	}
	results := make([][]sample, flags.NArg()**connectionCount)
	var group errgroup.Group
	for index := range results {
		group.Go(func() (err error) {
			results[index], err = sendMessages(flags.Arg(index%flags.NArg()), *pause, *duration)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return printSummary(slices.Concat(results...), *duration)
}

// sendMessages returns at least one sample, or an error.
func sendMessages(address string, pause, duration time.Duration) ([]sample, error) {
	connection, err := net.DialTimeout("tcp", address, ioTimeout)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	end := time.Now().Add(duration)
	if err := connection.SetDeadline(end.Add(ioTimeout)); err != nil {
		return nil, err
	}
	var samples []sample
	message := make([]byte, messageBytes)
	for len(samples) == 0 || time.Now().Before(end) {
		sentAt := time.Now()
		if _, err := connection.Write(message); err != nil {
			return nil, err
		}
		if _, err := io.ReadFull(connection, message); err != nil {
			return nil, err
		}
		roundTrip := time.Since(sentAt)
		remoteTime := time.Unix(0, int64(binary.BigEndian.Uint64(message)))
		samples = append(samples, sample{roundTrip, remoteTime.Sub(sentAt.Add(roundTrip / 2))})
		time.Sleep(pause)
	}
	return samples, nil
}

// printSummary prints one JSON object. Its clock offset is that of the shortest round trip.
func printSummary(samples []sample, duration time.Duration) error {
	slices.SortFunc(samples, func(a, b sample) int { return int(a.roundTrip - b.roundTrip) })
	toMilliseconds := func(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
	getQuantile := func(share float64) float64 {
		return toMilliseconds(samples[int(share*float64(len(samples)-1))].roundTrip)
	}
	return json.NewEncoder(os.Stdout).Encode(map[string]float64{
		"round_trips_per_second": float64(len(samples)) / duration.Seconds(), "clock_offset_ms": toMilliseconds(samples[0].clockOffset),
		"min_ms": getQuantile(0), "p50_ms": getQuantile(0.5), "p99_ms": getQuantile(0.99), "p999_ms": getQuantile(0.999),
	})
}
