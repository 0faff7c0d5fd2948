package loadgen

import (
	"runtime/metrics"
	"syscall"
	"time"
)

// GeneratorCost is what the generator's processes have used.
type GeneratorCost struct {
	// GeneratorCPU is the user and system time.
	GeneratorCPU             time.Duration `json:"generator_cpu_ns"`
	GeneratorAllocationCount int64         `json:"generator_allocation_count"`
	GeneratorGCCount         int64         `json:"generator_gc_count"`
}

// readProcessCost returns the cost of this process since its start.
func readProcessCost() GeneratorCost {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:objects"}, {Name: "/gc/heap/tiny/allocs:objects"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return GeneratorCost{
		GeneratorCPU:             time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
		GeneratorAllocationCount: int64(samples[0].Value.Uint64() + samples[1].Value.Uint64()),
		GeneratorGCCount:         int64(samples[2].Value.Uint64()),
	}
}

// addCost adds other, multiplied by sign.
func (c *GeneratorCost) addCost(other GeneratorCost, sign int64) {
	c.GeneratorCPU += time.Duration(sign) * other.GeneratorCPU
	c.GeneratorAllocationCount += sign * other.GeneratorAllocationCount
	c.GeneratorGCCount += sign * other.GeneratorGCCount
}
