package cli_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
)

// expectMatch runs line, and requires that its output matches pattern.
func (s *shell) expectMatch(expectedStatus int, line, pattern string) {
	s.t.Helper()
	if output := s.run(expectedStatus, "", strings.Fields(line)...); !regexp.MustCompile(pattern).MatchString(output) {
		s.t.Fatalf("%s: output %.2000q, expected a match of %q", line, output, pattern)
	}
}

func TestLeaseHistoryShowsEachEndAfterAFailover(t *testing.T) {
	s := newShell(t)
	s.run(0, "", "lease", "release", "job", "--token", s.runJSON("lease", "acquire", "job", "--holder", "w1")["token"])
	cursor := s.runJSON("list", "job")["cursor"]
	s.run(0, "", "lease", "acquire", "job", "--holder", "w2")
	s.run(0, "", "lease", "revoke", "job", "--immediate")
	s.run(0, "", "lease", "acquire", "job", "--holder", "w3", "--ttl", "500ms")
	s.expectMatch(0, "watch job --prefix --count 4 --cursor "+cursor, `\nrelease\t.*\tw2\t\d+\trevoked\n.*\nexpire\t.*\d\n$`)
	s.run(0, "", "lease", "acquire", "job", "--holder", "w4", "--ttl", "1h")
	s.KillNode(s.GetOwner("job"))
	s.expectMatch(0, "lease history job", `\nw4 .*Z +- .* held\nw3 .*Z .*Z .* expired\nw2 .* revoked\nw1 .* released\n$`)
	s.expectMatch(0, "lease get job", `\nremaining (5\dm.*|1h0m0s)\nage \d.*s\n$`)
}

func TestBulkCommandsSelectByHolderAndPrefix(t *testing.T) {
	s := newShell(t)
	var operations []client.Operation
	for index := range 2500 {
		operations = append(operations, client.OpPut(fmt.Sprintf("jobs/%04d", index), nil))
	}
	for key, holder := range map[string]string{"jobs/a": "w1", "jobs/b": "w10", "jobs/c": "w1", "other": "w1"} {
		operations = append(operations, client.OpAcquire(key, holder, time.Hour, nil))
	}
	for index, result := range s.Client.Batch(t.Context(), append(operations, client.OpPut("plain", nil))...) {
		if result.Err != nil {
			t.Fatalf("operation %d: %v", index, result.Err)
		}
	}
	s.environment["EPOCHKV_HOLDER"], s.environment["EPOCHKV_PREFIX"] = "w1", "true"
	s.expectMatch(2, "lease revoke", "missing KEY")
	s.expectMatch(4, "delete jobs/", "not found")
	s.expectMatch(2, "lease revoke --holder=", "empty")
	s.expectMatch(2, "delete --prefix jobs/ --if-version 1", "if-version")
	s.run(2, "", "delete", "--prefix", "")

	s.expectMatch(0, "lease list --holder w1", `^jobs/a\tw1\t.*\njobs/c\t.*\nother\t.*\n$`)
	s.expectMatch(0, "lease revoke --holder w1 jobs/", `^revoked 2\n$`)
	s.expectMatch(3, "delete --prefix jobs/", `^deleted 2500\n.*1 leases remain`)
	expectText(t, strings.Split(s.run(3, "", "delete", "--prefix", "", "--allow-empty-prefix"), "\n")[0], "deleted 1")
	s.expectMatch(0, "lease list", `^jobs/b\t.*\nother\t.*\n$`)
}

func TestFenceRejectsLowerTokensAndOtherLeases(t *testing.T) {
	s := newShell(t)
	s.expectMatch(0, "txn if-fence job leader 7 put job v", "version")
	s.expectMatch(3, "txn if-fence job leader 6 delete job", "fenced at token 7")
	s.expectMatch(3, "txn if-fence job other 8 delete job", `of lease "leader"`)
	s.expectMatch(1, "txn if-fence job leader 8 if-fence job other 9", "both have a fence")
	s.expectMatch(0, "fence list", "^job\tleader\t7\n$")
	s.expectMatch(0, "fence reset job", "version")
	s.expectMatch(4, "fence reset job", "not found")
	s.expectMatch(0, "txn if-fence job other 1 delete job", "version")
}
