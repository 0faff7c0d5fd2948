package sim

import (
	"reflect"
	"strings"

	"github.com/epochkv/epochkv/api"
)

// Counters counts events by name. It shows which rare paths a set of runs reached.
type Counters map[string]uint64

// sentCounterNames and receivedCounterNames save a concatenation for each request and response.
var (
	sentCounterNames     = addPrefix("client.sent.", api.Operation_name)
	receivedCounterNames = addPrefix("client.received.", api.Status_name)
)

func addPrefix(prefix string, names map[int32]string) map[int32]string {
	prefixed := map[int32]string{}
	for number, name := range names {
		prefixed[number] = prefix + name
	}
	return prefixed
}

func (c Counters) add(name string, count uint64) {
	c[name] += count
}

// getIncreases returns the increase since earlier of each counter with prefix, by the rest of its name.
func (c Counters) getIncreases(earlier Counters, prefix string) Counters {
	increases := Counters{}
	for name, count := range c {
		if suffix, hasPrefix := strings.CutPrefix(name, prefix); hasPrefix && count > earlier[name] {
			increases[suffix] = count - earlier[name]
		}
	}
	return increases
}

// Merge adds other to c.
func (c Counters) Merge(other Counters) {
	for name, count := range other {
		c.add(name, count)
	}
}

// addProcess adds the counters of a process that has ended.
func (c Counters) addProcess(p *process) {
	if p.node != nil {
		stats := p.node.GetStats()
		c.addFields("node.", "", stats.Counters)
		c.addFields("replication.", "", stats.Replication)
	} else {
		c.addFields("controller.", "Count", p.member.GetStats())
	}
}

// addFields adds the uint64 fields of a struct whose names end in suffix.
func (c Counters) addFields(prefix, suffix string, counters any) {
	for field, value := range reflect.ValueOf(counters).Fields() {
		if value.Kind() == reflect.Uint64 && strings.HasSuffix(field.Name, suffix) {
			c.add(prefix+field.Name, value.Uint())
		}
	}
}
