package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/epochkv/epochkv/audit/access"
	"github.com/epochkv/epochkv/audit/trace"
	"github.com/epochkv/epochkv/client"
)

// process is an element of cluster.json.
type process struct {
	ID, Role, Address string
	HTTPAddress       string `json:"http_address"`
	DataDirectory     string `json:"data_dir"`
	PID               int
	Command           []string
}

// cluster is a running "epochkv dev", and the command line for it.
type cluster struct {
	access.Command
	directory   string
	nodes       map[string]process
	controllers []process
	// administrator is the directory of an administrator's identity, or empty without TLS.
	administrator string
}

// TestMain builds epochkv, unless the variable EPOCHKV names a binary.
func TestMain(m *testing.M) {
	if os.Getenv("EPOCHKV") == "" {
		directory, err := os.MkdirTemp("", "audit")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(directory)
		os.Setenv("EPOCHKV", filepath.Join(directory, "epochkv"))
		if output, err := exec.Command("go", "build", "-o", directory, "../cmd/epochkv").CombinedOutput(); err != nil {
			panic("go build: " + err.Error() + ": " + string(output))
		}
	}
	m.Run()
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, subject string, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("%s: error %v, expected %v", subject, err, expected)
	}
}

// isRejection reports whether err is that of a command that has exited with status 1, and printed reason.
func isRejection(err error, reason string) bool {
	exit, hasExited := errors.AsType[*exec.ExitError](err)
	return hasExited && exit.ExitCode() == 1 && strings.Contains(string(exit.Stderr), reason)
}

func (c *cluster) requireRejection(t *testing.T, reason string, arguments ...string) {
	t.Helper()
	if err := c.Run(t.Context(), nil, arguments...); !isRejection(err, reason) {
		t.Errorf("%v: error %v, expected exit status 1 with %q", arguments, err, reason)
	}
}

// waitUntilSuccess repeats attempt for up to a minute.
func waitUntilSuccess(t *testing.T, attempt func() error) {
	t.Helper()
	err := attempt()
	for deadline := time.Now().Add(time.Minute); err != nil && time.Now().Before(deadline); err = attempt() {
		time.Sleep(50 * time.Millisecond)
	}
	requireSuccess(t, err)
}

// startProcess starts command, and ends it with SIGINT after the test.
func startProcess(t *testing.T, command *exec.Cmd) {
	requireSuccess(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(os.Interrupt) // The process may have ended.
		t.Logf("epochkv %s: %v", command.Args[1], command.Wait())
	})
}

// startCluster runs "epochkv dev" with flags until the test ends.
func startCluster(t *testing.T, flags ...string) *cluster {
	return startCustomCluster(t, os.Getenv("EPOCHKV"), nil, flags...)
}

// startCustomCluster is startCluster with binary, and with variables added to the environment of its servers.
func startCustomCluster(t *testing.T, binary string, variables []string, flags ...string) *cluster {
	if testing.Short() {
		t.Skip("runs a cluster")
	}
	c := &cluster{Command: access.Command{Binary: binary}, directory: t.TempDir(), nodes: map[string]process{}}
	command := exec.Command(c.Binary, append([]string{"dev", "--base-port=0", "--partitions=4", "--data-dir", c.directory}, flags...)...)
	command.Env = append(os.Environ(), variables...)
	output, err := command.StdoutPipe()
	requireSuccess(t, err)
	startProcess(t, command)
	for lines := bufio.NewScanner(output); !strings.HasPrefix(lines.Text(), "ready"); {
		if !lines.Scan() {
			t.Fatal("epochkv dev ended before it was ready")
		}
	}
	text, err := os.ReadFile(filepath.Join(c.directory, "cluster.json"))
	requireSuccess(t, err)
	var description struct{ Processes []process }
	requireSuccess(t, json.Unmarshal(text, &description))
	for _, server := range description.Processes {
		if server.Role == "node" {
			c.nodes[server.ID], c.Endpoints = server, append(c.Endpoints, server.Address)
		} else {
			c.controllers = append(c.controllers, server)
		}
	}
	if slices.Contains(flags, "--tls") {
		c.administrator = filepath.Join(c.directory, "tls", "admin")
	}
	return c
}

func (c *cluster) signalNodes(t *testing.T, signal syscall.Signal, ids ...string) {
	for _, id := range ids {
		node, isKnown := c.nodes[id]
		if !isKnown {
			t.Fatalf("node %q is not among %v", id, c.nodes)
		}
		requireSuccess(t, syscall.Kill(node.PID, signal))
	}
}

func (c *cluster) waitUntilHealthy(t *testing.T) {
	waitUntilSuccess(t, func() error {
		var status struct{ Healthy bool }
		if err := c.Run(t.Context(), &status, "status", "--tls-dir", c.administrator); err != nil || status.Healthy {
			return err
		}
		return errors.New("the cluster is not healthy")
	})
}

// stopServer sends SIGTERM to server, and returns once it has exited.
func stopServer(t *testing.T, server process) {
	killServer(t, server, syscall.SIGTERM)
}

// killServer is stopServer with signal.
func killServer(t *testing.T, server process, signal syscall.Signal) {
	requireSuccess(t, syscall.Kill(server.PID, signal))
	waitUntilSuccess(t, func() error {
		// An exiting thread lists no descriptor before it has closed them. Only a zombie without further threads holds no lock or port.
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", server.PID))
		if err == nil && (!strings.Contains(string(status), "\nState:\tZ") || !strings.Contains(string(status), "\nThreads:\t1\n")) {
			return fmt.Errorf("server %s has not exited", server.ID)
		}
		return nil
	})
}

// fetchStatus returns the HTTP status of a GET of url with header, whose Host replaces that of url.
func fetchStatus(t *testing.T, config *tls.Config, url string, header http.Header) (int, error) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	requireSuccess(t, err)
	maps.Copy(request.Header, header)
	request.Host = header.Get("Host")
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

func (c *cluster) openClient(t *testing.T, config *tls.Config) *client.Client {
	return c.openCustomClient(t, client.Config{TLS: config})
}

func (c *cluster) openCustomClient(t *testing.T, config client.Config) *client.Client {
	config.Endpoints = c.Endpoints
	store, err := client.New(config)
	requireSuccess(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

// issueIdentity returns the directory and the settings of a new identity. The cluster must use TLS.
func (c *cluster) issueIdentity(t *testing.T, flags ...string) (string, *tls.Config) {
	directory := filepath.Join(t.TempDir(), "identity")
	requireSuccess(t, c.Run(t.Context(), nil, append([]string{"certs", "issue", directory, "--ca-dir", filepath.Join(c.directory, "tls", "ca")}, flags...)...))
	config, err := client.LoadTLS(directory)
	requireSuccess(t, err)
	return directory, config
}

// openInterfaces returns the Go client, gRPC and HTTP of a cluster that uses TLS, by name.
func (c *cluster) openInterfaces(t *testing.T, config *tls.Config) map[string]access.Store {
	address := c.nodes["n1"].HTTPAddress
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy())
	requireSuccess(t, err)
	context.AfterFunc(t.Context(), func() { connection.Close() })
	web := access.HTTP{Address: address, Client: &http.Client{Transport: &http.Transport{DialContext: (&tls.Dialer{Config: config}).DialContext, DisableKeepAlives: true}}}
	return map[string]access.Store{"go": access.GoClient{Client: c.openClient(t, config)}, "grpc": access.NewGateway(connection), "http": access.NewGateway(web)}
}

// locateKey returns the partition of key, and its members other than the owner.
func (c *cluster) locateKey(t *testing.T, key string) (partition trace.Partition, replicas []string) {
	requireSuccess(t, c.Run(t.Context(), &partition, "partition", "locate", key, "--tls-dir", c.administrator))
	return partition, slices.DeleteFunc(slices.Clone(partition.Members), func(id string) bool { return id == partition.Owner })
}
