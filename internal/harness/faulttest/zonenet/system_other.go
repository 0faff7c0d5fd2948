//go:build !linux

package zonenet

import (
	"errors"
	"os"
	"os/exec"
	"time"
)

var errNeedsLinux = errors.New("network namespaces need Linux")

// Isolate fails.
func Isolate(*exec.Cmd) error { return errNeedsLinux }

func openSite(Site) (namespace, tunnel *os.File, _ error) { return nil, nil, errNeedsLinux }
func pinThread(int)                                       {}
func sleepThread(time.Duration)                           {}
