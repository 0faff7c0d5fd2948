package daemon

import (
	"testing"
	"testing/fstest"
)

func TestMemoryCapacityIsTheLowestCgroupLimit(t *testing.T) {
	const machineBytes, limitBytes = 8192, 4096
	for _, test := range []struct {
		memberships, limitFile string
		expected               int64
	}{
		{"0::/\n", "memory.max", limitBytes},
		{"0::/system.slice/node.service\n", "system.slice/node.service/memory.max", limitBytes},
		{"0::/system.slice/node.service\n", "system.slice/memory.max", limitBytes},
		{"0::/system.slice/node.service\n", "user.slice/memory.max", machineBytes},
		{"0::/\n", "memory.high", limitBytes},
		{"0::/system.slice/node.service\n", "system.slice/node.service/memory.high", limitBytes},
		{"5:cpu,cpuacct:/docker/1\n4:memory:/docker/1\n", "memory/memory.limit_in_bytes", limitBytes},
	} {
		root := fstest.MapFS{
			"proc/meminfo":              {Data: []byte("MemTotal:    8 kB\n")},
			"proc/self/cgroup":          {Data: []byte(test.memberships)},
			"sys/fs/cgroup/memory.max":  {Data: []byte("max\n")},
			"sys/fs/cgroup/memory.high": {Data: []byte("16384\n")},
		}
		root["sys/fs/cgroup/"+test.limitFile] = &fstest.MapFile{Data: []byte("4096\n")}
		if actual := readMemoryCapacity(root); actual != test.expected {
			t.Errorf("cgroups %q with a limit in %s: capacity %d, expected %d", test.memberships, test.limitFile, actual, test.expected)
		}
	}
}
