package faulttest

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/harness/faulttest/zonenet"
)

const (
	// MaxZoneCoreCount is the highest Options.ZoneCoreCount, which gives each node a core.
	MaxZoneCoreCount = 4
	// DefaultZoneCoreCount leaves the generators of a 32-core machine enough CPU time for a storm of handshakes.
	// journal/peak-scenarios.md has the measurements.
	DefaultZoneCoreCount = 2
)

// peakLayout divides the cores of a scenario at peak.
type peakLayout struct {
	nodesPerZone                                int
	zoneCores                                   [][]int
	relayCores, controllerCores, generatorCores []int
}

func newPeakLayout(options Options) (peakLayout, error) {
	layout, zoneCoreCount := peakLayout{nodesPerZone: MaxZoneCoreCount}, cmp.Or(options.ZoneCoreCount, DefaultZoneCoreCount)
	relayCoreCount, controllerCoreCount, generatorCoreCount := 2, 1, 12
	if zoneCoreCount == 1 {
		// Half of the nodes' CPU time carries under half of the load. The checks of a run's validity are the same.
		relayCoreCount, generatorCoreCount = 1, 5
	}
	if options.IsShort {
		// The controller members share the generators' cores.
		layout.nodesPerZone, zoneCoreCount, relayCoreCount, controllerCoreCount, generatorCoreCount = 2, 1, 1, 0, 2
	}
	nodeCoreCount, cores := zonenet.ZoneCount*zoneCoreCount, options.Cores
	if minCount := nodeCoreCount + relayCoreCount + controllerCoreCount + generatorCoreCount; len(cores) < minCount {
		return peakLayout{}, fmt.Errorf("%d cores can be assigned to it, expected at least %d", len(cores), minCount)
	}
	layout.zoneCores, cores = slices.Collect(slices.Chunk(cores[:nodeCoreCount], zoneCoreCount)), cores[nodeCoreCount:]
	layout.relayCores, cores = cores[:relayCoreCount], cores[relayCoreCount:]
	layout.controllerCores, layout.generatorCores = cores[:cmp.Or(controllerCoreCount, len(cores))], cores[controllerCoreCount:]
	return layout, nil
}
