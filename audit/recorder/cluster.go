package recorder

import (
	"context"
	"time"

	"github.com/epochkv/epochkv/audit/access"
	"github.com/epochkv/epochkv/audit/trace"
)

const (
	statusInterval  = time.Second
	statusTimeout   = 3 * time.Second
	recoveryTimeout = 2 * time.Minute
)

func (r *recorder) startClusterWorkers() {
	r.startWorkers(1, statusInterval, func() { r.recordStatus() })
	if r.config.IsOperator {
		r.startWorkers(1, 4*time.Second, r.changePartitions)
		r.workers.Go(r.runBursts)
	}
}

func (r *recorder) getAdministrator() access.Command {
	return access.Command{Binary: r.config.Binary, Endpoints: r.config.Controllers}
}

// recordStatus records the controller's view, if it answers, and reports whether the cluster is healthy.
func (r *recorder) recordStatus() bool {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	var summary struct {
		Healthy     bool
		Controllers []struct{}
		Problems    []struct{ Code string }
	}
	status := &trace.Status{}
	if r.getAdministrator().Run(ctx, &summary, "status") != nil || r.getAdministrator().Run(ctx, &status.Partitions, "partition", "list") != nil {
		return false
	}
	status.Time, status.IsHealthy, status.ControllerCount = r.getTime(), summary.Healthy, len(summary.Controllers)
	for _, problem := range summary.Problems {
		status.Problems = append(status.Problems, problem.Code)
	}
	r.writer.Append(trace.Entry{Status: status})
	return status.IsHealthy
}

func (r *recorder) waitUntilHealthy() {
	for deadline := r.getTime() + recoveryTimeout; !r.recordStatus() && r.getTime() < deadline; {
		time.Sleep(statusInterval)
	}
}
