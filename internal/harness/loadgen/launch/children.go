package launch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/internal/harness/loadgen"
)

// A parent and a child exchange JSON values: a Plan, an empty reply after the set-up, the start time, and a reply with
// the measurement. The end of the child's input stops its load, so no child outlives its parent for long.
type childReply struct {
	Error       string
	Measurement *loadgen.Measurement
}

// RunChild serves the parent process that is connected to input and output.
func RunChild(ctx context.Context, driver loadgen.Driver, input io.Reader, output io.Writer) error {
	decoder, encoder := json.NewDecoder(input), json.NewEncoder(output)
	var plan Plan
	if err := decoder.Decode(&plan); err != nil {
		return fmt.Errorf("read the plan from the parent process: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	starts := make(chan time.Time, 1)
	go func() {
		defer cancel()
		for start := (time.Time{}); decoder.Decode(&start) == nil; {
			starts <- start
		}
	}()
	measurement, err := runProcess(ctx, plan, driver, func() (time.Time, error) {
		if err := encoder.Encode(childReply{}); err != nil {
			return time.Time{}, err
		}
		select {
		case start := <-starts:
			return start, nil
		case <-ctx.Done():
			return time.Time{}, ctx.Err()
		}
	})
	if err != nil {
		return encoder.Encode(childReply{Error: err.Error()})
	}
	return encoder.Encode(childReply{Measurement: measurement})
}

type child struct {
	command *exec.Cmd
	input   io.WriteCloser
	replies *json.Decoder
	plan    Plan
}

// startChild starts the process for part index of count. The end of ctx stops its load.
func startChild(ctx context.Context, plan Plan, index, count int, arguments []string) (*child, error) {
	plan.Shard = plan.Shard.Split(index, count)
	if plan.HistoryPath != "" {
		plan.HistoryPath += fmt.Sprintf(".part-%d", index)
	}
	if index > 0 {
		plan.CPUProfilePath = ""
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	c := &child{command: exec.Command(executable, arguments...), plan: plan}
	c.command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", loadgen.ProcessorsPerSender*max(1, runtime.GOMAXPROCS(0)/count)))
	c.command.Stderr = os.Stderr
	if c.input, err = c.command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := c.command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	c.replies = json.NewDecoder(output)
	if err := startOnOwnCores(c.command, index, count); err != nil {
		return nil, fmt.Errorf("start a generator process: %w", err)
	}
	context.AfterFunc(ctx, func() { c.input.Close() })
	return c, nil
}

// exchange sends message and returns the measurement of the reply, if it has one.
func (c *child) exchange(message any) (*loadgen.Measurement, error) {
	var reply childReply
	err := json.NewEncoder(c.input).Encode(message)
	if err == nil {
		err = c.replies.Decode(&reply)
	}
	if err != nil {
		return nil, fmt.Errorf("generator process %d gave no reply: %w", c.command.Process.Pid, err)
	}
	if reply.Error != "" {
		return nil, errors.New(reply.Error)
	}
	return reply.Measurement, nil
}

// stop ends a child whose last reply has been read or is of no use.
func (c *child) stop() {
	_ = c.command.Process.Kill()
	_ = c.command.Wait()
	if c.plan.HistoryPath != "" {
		os.Remove(c.plan.HistoryPath)
	}
}

func runChildren(ctx context.Context, plan Plan, count int, arguments []string, chooseStart func() (time.Time, error)) (*loadgen.Measurement, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var children []*child
	for index := range count {
		c, err := startChild(ctx, plan, index, count, arguments)
		if err != nil {
			return nil, err
		}
		defer c.stop()
		children = append(children, c)
	}
	if _, err := exchangeWithAll(children, cancel, func(c *child) any { return c.plan }); err != nil {
		return nil, context.Cause(ctx)
	}
	start, err := chooseStart()
	if err != nil {
		return nil, err
	}
	parts, err := exchangeWithAll(children, cancel, func(*child) any { return start })
	if err != nil {
		return nil, context.Cause(ctx)
	}
	if plan.HistoryPath != "" {
		if err := joinHistories(plan.HistoryPath, children); err != nil {
			return nil, fmt.Errorf("join the processes' histories: %w", err)
		}
	}
	return loadgen.Merge(parts)
}

// exchangeWithAll passes each failure to cancel.
func exchangeWithAll(children []*child, cancel context.CancelCauseFunc, getMessage func(*child) any) ([]*loadgen.Measurement, error) {
	measurements := make([]*loadgen.Measurement, len(children))
	var group errgroup.Group
	for index, c := range children {
		group.Go(func() (err error) {
			if measurements[index], err = c.exchange(getMessage(c)); err != nil {
				cancel(err)
			}
			return err
		})
	}
	return measurements, group.Wait()
}

func joinHistories(path string, children []*child) (err error) {
	joined, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, joined.Close()) }()
	for _, c := range children {
		part, err := os.Open(c.plan.HistoryPath)
		if err != nil {
			return err
		}
		_, err = io.Copy(joined, part)
		if err := errors.Join(err, part.Close(), os.Remove(c.plan.HistoryPath)); err != nil {
			return err
		}
	}
	return nil
}
