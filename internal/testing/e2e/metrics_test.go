package e2e

import (
	"regexp"
	"strconv"
)

// sumNodeMetric adds up the series epochkv_NAME of the three nodes.
func (u tenant) sumNodeMetric(name string) (sum float64) {
	for _, id := range []string{"n1", "n2", "n3"} {
		page := u.callHTTP(id, "GET", "/metrics", "")
		match := regexp.MustCompile(`\nepochkv_` + name + ` (.*)`).FindStringSubmatch(page)
		if match == nil {
			u.cluster.t.Fatalf("%s does not export %s: %.300q", id, name, page)
		}
		value, err := strconv.ParseFloat(match[1], 64)
		check(u.cluster.t, err)
		sum += value
	}
	return sum
}
