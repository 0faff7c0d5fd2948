package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"time"

	"github.com/epochkv/epochkv/internal/testing/mutation/kill"
)

// commandTimeout ends a build or a search that hangs.
const commandTimeout = 30 * time.Minute

// variant is the module with the substitutions of one mutant, or with none.
type variant struct {
	rootDirectory, overlayPath, searchPath string
}

// buildVariant builds the search command with substitutions, in a new subdirectory of outputDirectory.
func buildVariant(ctx context.Context, rootDirectory, outputDirectory string, substitutions []substitution) (*variant, error) {
	changedFiles, err := applySubstitutions(rootDirectory, substitutions)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(outputDirectory, "")
	if err != nil {
		return nil, err
	}
	v := &variant{rootDirectory: rootDirectory, searchPath: filepath.Join(directory, "search")}
	if v.overlayPath, err = writeOverlay(directory, changedFiles); err != nil {
		return nil, err
	}
	_, err = v.runCommand(ctx, "go", "build", "-overlay", v.overlayPath, "-o", v.searchPath, "./internal/testing/mutation/search")
	return v, err
}

// runCommand runs a program on one core.
func (v *variant) runCommand(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir, command.Env = v.rootDirectory, append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%v: %w\n%s", command, err, output)
	}
	return output, err
}

// runSimulator does every shardCount-th of the first runCount runs, from shardIndex, until one breaks a promise.
// An empty scenario selects the sequence of all.
func (v *variant) runSimulator(ctx context.Context, scenario string, runCount, shardIndex, shardCount int) (result kill.Result, err error) {
	output, err := v.runCommand(ctx, v.searchPath, "-scenario="+scenario,
		fmt.Sprint("-runs=", runCount), fmt.Sprint("-shard=", shardIndex), fmt.Sprint("-shards=", shardCount))
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	return result, err
}

// runScripts runs the scripted scenarios whose names match pattern, and returns the violation that their harness
// reports, or "" if they pass. It rewrites nothing, and ignores output that merely differs from the recorded one.
func (v *variant) runScripts(ctx context.Context, pattern string) (string, error) {
	output, err := v.runCommand(ctx, "go", "test", "-overlay", v.overlayPath, "-vet=off", "./internal/node",
		"-run", "^TestScripts$/^("+pattern+")$", "-ignore-output")
	if match := regexp.MustCompile(`violation: ([a-z ]+):`).FindSubmatch(output); match != nil {
		return string(match[1]), nil
	}
	return "", err
}
