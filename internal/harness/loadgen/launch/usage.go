package launch

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is the total CPU time of some processes, and the largest peak resident set of any of them.
type Usage struct {
	CPU          time.Duration
	PeakRSSBytes int64
}

// ReadUsage returns the Usage of the local processes pids. It needs Linux.
func ReadUsage(pids []int) (Usage, error) {
	var total Usage
	for _, pid := range pids {
		if err := total.addProcess(pid); err != nil {
			return Usage{}, fmt.Errorf("server process %d: %w", pid, err)
		}
	}
	return total, nil
}

// ReadMachineStat returns the content of /proc/stat.
func ReadMachineStat() (procfs.Stat, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.Stat{}, err
	}
	return files.Stat()
}

func (u *Usage) addProcess(pid int) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	stat, err := process.Stat()
	if err != nil {
		return err
	}
	status, err := process.NewStatus()
	u.CPU += time.Duration(stat.CPUTime() * float64(time.Second))
	u.PeakRSSBytes = max(u.PeakRSSBytes, int64(status.VmHWM))
	return err
}
