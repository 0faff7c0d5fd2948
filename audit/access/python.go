package access

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"

	"github.com/epochkv/epochkv/audit/trace"
)

//go:embed executor.py
var pythonExecutor string

// Python is the Executor of the Python package, which runs in a child process.
type Python struct {
	mutex   sync.Mutex
	process *exec.Cmd
	input   io.WriteCloser
	results *json.Decoder
}

// StartPython starts interpreter with a client of addresses. The caller must call Close.
func StartPython(interpreter string, addresses []string) (*Python, error) {
	process := exec.Command(interpreter, "-B", "-c", pythonExecutor, strings.Join(addresses, ","))
	process.Stderr = os.Stderr
	input, inputErr := process.StdinPipe()
	output, outputErr := process.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	return &Python{process: process, input: input, results: json.NewDecoder(output)}, process.Start()
}

// Execute implements Executor for Get, Put, Delete and Transaction. The package's own timeout limits the call.
func (p *Python) Execute(_ context.Context, request *trace.Request) (result trace.Result) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := errors.Join(json.NewEncoder(p.input).Encode(request), p.results.Decode(&result)); err != nil {
		return newFailure(trace.Unexpected, err)
	}
	return result
}

// Close ends the child process.
func (p *Python) Close() error { return errors.Join(p.input.Close(), p.process.Wait()) }
