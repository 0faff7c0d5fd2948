package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// maxArgumentBytes is Linux's limit on one argument of a command.
const maxArgumentBytes = 128 << 10

// getCommandLine returns the arguments and the standard input that perform c. It returns no arguments if none do.
func (c call) getCommandLine() (arguments []string, input []byte) {
	switch c.operation {
	case opPut:
		return []string{"put", c.key, "-"}, c.value
	case opGet, opList, opDelete:
		return []string{strings.ToLower(string(c.operation)), c.key}, nil
	case opCommit:
		return []string{"txn"}, fmt.Appendf(nil, "put %s %s", c.key, c.value)
	case opWatch:
		return []string{"watch", c.key, "--prefix", "--cursor", c.cursor, "--count=1"}, nil
	default:
		return c.getLeaseArguments(), nil
	}
}

func (c call) getLeaseArguments() []string {
	if len(c.value) >= maxArgumentBytes {
		return nil
	}
	token := fmt.Sprint("--token=", c.token)
	return map[operation][]string{
		opAcquire:   {"lease", "acquire", c.key, "--holder", holder, "--value", string(c.value)},
		opRenew:     {"lease", "renew", c.key, token, "--value", string(c.value)},
		opGetLeader: {"lease", "get", c.key},
		opRelease:   {"lease", "release", c.key, token},
		opRevoke:    {"lease", "revoke", "--immediate", c.key},
		opLock:      {"lock", c.key, "--", "sh", "-c", `printf '{"version":"%s"}' "$EPOCHKV_TOKEN"`},
	}[c.operation]
}

func (e *environment) runCommand(ctx context.Context, c call) (answer, error) {
	arguments, input := c.getCommandLine()
	if arguments == nil {
		return answer{}, errors.ErrUnsupported
	}
	arguments = slices.Concat([]string{"--output=json", "--endpoints", strings.Join(e.endpoints, ",")}, arguments)
	command := exec.CommandContext(ctx, e.executable, arguments...)
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	var result struct {
		answer
		Records []answer `json:"records"`
	}
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	if len(result.Records) == 1 {
		result.Value, result.Version = result.Records[0].Value, result.Records[0].Version
	}
	return result.answer, err
}
