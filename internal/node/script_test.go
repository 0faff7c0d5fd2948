package node_test

import (
	"cmp"
	"flag"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

// activationTimeout is so long that an owner serves provisionally only after the step time-out-activation.
const activationTimeout = time.Minute

var ignoresOutput = flag.Bool("ignore-output", false, "check only the invariants, not the scripts' recorded output")

// TestScripts runs the scenarios in testdata, whose README lists the steps.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scripts, with error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			c := newCluster(t)
			datadriven.RunTest(t, path, func(_ *testing.T, block *datadriven.TestData) string {
				c.output.Reset()
				c.runSteps(block.Input)
				c.printCopies()
				if *ignoresOutput {
					return block.Expected
				}
				return c.output.String()
			})
			c.checkRecovery()
		})
	}
}

// step is one line of a script: a command, with nodes and name=value options in any order.
type step struct {
	cluster       *cluster
	line, command string
	machines      []*machine
	options       map[string]string
}

func (c *cluster) runSteps(lines string) {
	for line := range strings.Lines(lines) {
		words := strings.Fields(line)
		s := step{cluster: c, line: strings.Join(words, " "), command: words[0], options: map[string]string{}}
		for _, word := range words[1:] {
			if name, value, isOption := strings.Cut(word, "="); isOption {
				s.options[name] = value
			} else {
				s.machines = append(s.machines, c.findMachine(word))
			}
		}
		if !s.runClientStep() && !s.runControllerStep() && !s.runNetworkStep() && !s.runMachineStep() {
			c.t.Fatalf("step %q is unknown", s.line)
		}
	}
}

// getNumber returns 0 for an absent option.
func (s step) getNumber(name string) uint64 {
	number, err := strconv.ParseUint(cmp.Or(s.options[name], "0"), 10, 64)
	if err != nil {
		s.cluster.t.Fatalf("option %s of step %q: %v", name, s.line, err)
	}
	return number
}

func (s step) getPartition() *wire.PartitionInfo {
	info, exists := s.cluster.partitions.Get(routing.Partition(cmp.Or(s.getNumber("partition"), 1)))
	if !exists {
		s.cluster.t.Fatalf("step %q names no existing partition", s.line)
	}
	return info
}

func (s step) runClientStep() (isKnown bool) {
	if s.command == "fence" {
		fence := &api.Fence{LeaseKey: []byte("leader"), Token: s.getNumber("token")}
		transaction := &api.Transaction{Conditions: []*api.Condition{{Key: []byte("x"), Fence: fence}}}
		request := &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, Transaction: transaction}
		s.cluster.sendRequest(s.machines[0], request, s.line)
		return true
	}
	operation, isKnown := map[string]api.Operation{"read": api.Operation_OPERATION_GET, "write": api.Operation_OPERATION_PUT}[s.command]
	if isKnown {
		s.cluster.sendRequest(s.machines[0], &api.Request{
			Operation: operation, Key: []byte(cmp.Or(s.options["key"], "x")), Value: []byte(s.options["value"]),
			IfVersion: s.getNumber("if-version"), Epoch: s.getNumber("epoch"),
		}, s.line)
	}
	return isKnown
}

func (s step) runControllerStep() (isKnown bool) {
	switch c := s.cluster; s.command {
	case "begin", "begin-split":
		c.beginEpoch(s.getPartition(), c.findMachine(s.options["owner"]), s.machines, s.command == "begin-split")
	case "notify":
		c.notify(s.machines)
	case "activate":
		c.activateEpoch(s.getPartition())
	case "finish-change":
		c.finishChange(s.getPartition(), s.machines)
	case "add-learner":
		info := s.getPartition()
		info.Learners = append(info.Learners, s.machines[0].number)
		c.publish(info)
	case "order-deletion":
		info := s.getPartition()
		info.IsComplete, info.Learners = true, nil
		c.publish(info)
	case "back-up-controller":
		c.backUpController()
	case "roll-back-controller":
		c.rollBackController()
	case "adopt":
		c.adoptActivation(s.getPartition(), s.machines[0])
	case "declare-lost":
		c.lostNodes = append(c.lostNodes, s.machines[0].number)
	default:
		return false
	}
	return true
}

func (s step) runNetworkStep() (isKnown bool) {
	switch c := s.cluster; s.command {
	case "deliver":
		for index, to := range s.machines[1:] {
			c.deliverBetween(s.machines[index].name, to.name)
		}
	case "settle":
		c.settle(s.machines, settleDuration)
	case "time-out-activation":
		c.now += activationTimeout
	case "mark":
		c.marks[s.options["name"]] = len(c.sent)
	case "duplicate":
		for _, old := range c.sent[c.marks[s.options["after"]]:c.marks[s.options["before"]]] {
			if old.from == s.machines[0].name && old.to == s.machines[1].name {
				s.machines[1].receive(old.payload)
			}
		}
	default:
		return false
	}
	return true
}

func (s step) runMachineStep() (isKnown bool) {
	for _, m := range s.machines {
		switch s.command {
		case "tick":
			s.cluster.now += settleDuration
			m.run(m.process.Tick)
		case "sync":
			m.syncDisk()
		case "finish-one-write":
			m.finishDiskJob()
		case "back-up":
			m.backup = m.disk.Clone()
		case "restart":
			m.start()
		case "restart-with-old-disk":
			m.disk = m.backup.Clone()
			m.start()
		case "restart-with-empty-disk":
			m.disk = vfs.NewMemory(s.cluster.random)
			m.start()
		case "delete-marker":
			m.marker.Delete()
		case "destroy":
			m.stop()
		default:
			return false
		}
	}
	return len(s.machines) > 0
}
