package etcdcompat

import (
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

var usesPrograms = flag.Bool("programs", false, "run etcdctl, npm's etcd3, Patroni and kube-apiserver, which `.ci/run etcd` installs")

// startProgramCluster skips the test without the flag.
func startProgramCluster(t *testing.T) *testCluster {
	if !*usesPrograms {
		t.Skip("needs -programs")
	}
	t.Parallel()
	return startCluster(t, withFourNodes)
}

// program is a child process whose output goes to a file.
type program struct {
	*exec.Cmd
	cluster *testCluster
	logPath string
	// exited is closed once the process has.
	exited chan struct{}
}

// startProgram starts command, and ends it with the test. A failed test prints the end of its output.
func (c *testCluster) startProgram(command *exec.Cmd) *program {
	c.t.Helper()
	p := &program{Cmd: command, cluster: c, logPath: filepath.Join(c.t.TempDir(), "output"), exited: make(chan struct{})}
	output, err := os.Create(p.logPath)
	check(c.t, err)
	defer output.Close()
	command.Stdout, command.Stderr = output, output
	check(c.t, command.Start())
	go func() { _ = command.Wait(); close(p.exited) }() // ProcessState has the result.
	c.t.Cleanup(func() {
		if text := p.readOutput(); c.t.Failed() {
			c.t.Logf("%s:\n%s", command, text[max(len(text)-6000, 0):])
		}
		p.stop()
	})
	return p
}

// stop ends the program gracefully, so that it stops its own children.
func (p *program) stop() {
	_ = p.Process.Signal(syscall.SIGTERM) // It fails if the program has exited.
	<-p.exited
}

func (p *program) readOutput() string {
	text, err := os.ReadFile(p.logPath)
	check(p.cluster.t, err)
	return string(text)
}

func (p *program) requireRunning() {
	p.cluster.t.Helper()
	select {
	case <-p.exited:
		p.cluster.t.Fatalf("%s has ended: %v", p.Cmd, p.ProcessState)
	default:
	}
}

func (p *program) waitForOutput(expected string) {
	p.cluster.t.Helper()
	p.cluster.waitUntil(fmt.Sprintf("%q from %s", expected, p.Path), func() bool {
		if strings.Contains(p.readOutput(), expected) {
			return true
		}
		p.requireRunning()
		return false
	})
}

// findFreePort returns a port of host. Each test has its own loopback address, so no other takes the port meanwhile.
func findFreePort(t *testing.T, host string) int {
	listener, err := net.Listen("tcp", host+":0")
	check(t, err)
	defer listener.Close()
	return listener.Addr().(*net.TCPAddr).Port
}

func TestEtcdctl(t *testing.T) {
	c := startProgramCluster(t)
	newCommand := func(arguments ...string) *exec.Cmd {
		return exec.CommandContext(c.ctx, "etcdctl", append([]string{"--endpoints", strings.Join(c.ListEtcdURLs(), ",")}, arguments...)...)
	}
	run := func(expected string, arguments ...string) {
		t.Helper()
		output, err := newCommand(arguments...).CombinedOutput()
		if err != nil || !strings.Contains(string(output), expected) {
			t.Fatalf("etcdctl %q: error %v and output %q, expected %q", arguments, err, output, expected)
		}
	}
	holder, leader := c.startProgram(newCommand("lock", "held")), c.startProgram(newCommand("elect", "election", "first"))
	watcher := c.startProgram(newCommand("watch", "--prefix", "--rev", "1", "fault/"))
	holder.waitForOutput("held/")
	leader.waitForOutput("first")
	waiter, observer := c.startProgram(newCommand("lock", "held")), c.startProgram(newCommand("elect", "--listen", "election"))
	var events string
	c.runFaults(func(fault string) {
		run("OK", "put", "fault/"+fault, "value")
		run("fault/"+fault+"\nvalue", "get", "--prefix", "fault/")
		run("1", "del", "fault/"+fault)
		run("locked", "lock", "job", "echo", "locked")
		run("is healthy", "endpoint", "health")
		events += fmt.Sprintf("PUT\nfault/%s\nvalue\nDELETE\nfault/%s\n\n", fault, fault)
		watcher.waitForOutput(events)
		if holder.requireRunning(); strings.Contains(waiter.readOutput(), "held/") {
			t.Fatalf("after the %s, the waiter has the lock of a running holder", fault)
		}
	})
	run(c.ListEtcdURLs()[3], "member", "list")
	run("3.6.0", "endpoint", "status")
	source := startEtcd(t)
	_, err := newEtcdClient(t, clientv3.Config{Endpoints: []string{source}}).Put(c.ctx, "fault/mirrored", "value")
	check(t, err)
	c.startProgram(exec.Command("etcdctl", "--endpoints", source, "make-mirror", c.ListEtcdURLs()[0]))
	watcher.waitForOutput("fault/mirrored")
	holder.stop()
	waiter.waitForOutput("held/")
	leader.requireRunning()
	c.startProgram(newCommand("elect", "election", "second"))
	leader.stop()
	observer.waitForOutput("second")
}

func TestNodeClient(t *testing.T) {
	c := startProgramCluster(t)
	command := exec.Command("node", append([]string{"testdata/etcd3.js"}, c.ListEtcdURLs()...)...)
	input, err := command.StdinPipe()
	check(t, err)
	script := c.startProgram(command)
	script.waitForOutput("started")
	c.runFaults(func(fault string) {
		_, err := io.WriteString(input, fault+"\n")
		check(t, err)
		script.waitForOutput("passed " + fault)
	})
	check(t, input.Close())
	if <-script.exited; !script.ProcessState.Success() {
		t.Fatalf("the script has ended with %v", script.ProcessState)
	}
}
