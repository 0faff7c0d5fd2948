//go:build !linux

package launch

import "os/exec"

// startOnOwnCores starts command. Only Linux lets it choose the cores.
func startOnOwnCores(command *exec.Cmd, _, _ int) error { return command.Start() }
