package cli_test

import (
	"bytes"
	"encoding/json"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/cli"
)

// shell runs command lines in the test's process, against its own cluster.
type shell struct {
	*epochkvtest.Cluster
	t           *testing.T
	environment map[string]string
}

func newShell(t *testing.T) *shell {
	t.Parallel()
	cluster := epochkvtest.Start(t)
	return &shell{cluster, t, map[string]string{"EPOCHKV_ENDPOINTS": strings.Join(cluster.ListEndpoints(), ",")}}
}

func (s *shell) lookupEnv(name string) (string, bool) {
	value, isSet := s.environment[name]
	return value, isSet
}

// run returns the standard output, followed by the standard error.
func (s *shell) run(expectedStatus int, input string, arguments ...string) string {
	s.t.Helper()
	var output bytes.Buffer
	if status := cli.Run(s.t.Context(), arguments, s.lookupEnv, strings.NewReader(input), &output, &output); status != expectedStatus {
		s.t.Fatalf("%q: exit status %d, expected %d; output:\n%s", arguments, status, expectedStatus, &output)
	}
	return output.String()
}

// runJSON returns the fields of a successful command's JSON output that are strings.
func (s *shell) runJSON(arguments ...string) map[string]string {
	s.t.Helper()
	var fields map[string]any
	if err := json.Unmarshal([]byte(s.run(0, "", append([]string{"--output", "json"}, arguments...)...)), &fields); err != nil {
		s.t.Fatalf("%q: %v", arguments, err)
	}
	result := map[string]string{}
	for name, value := range fields {
		result[name], _ = value.(string)
	}
	return result
}

func expectText(t *testing.T, actual, expected string) {
	t.Helper()
	if actual != expected {
		t.Fatalf("output %q, expected %q", actual, expected)
	}
}

func TestClientCommandsReportExitStatusAndReason(t *testing.T) {
	s := newShell(t)
	s.run(0, "", "put", "plain", "v")
	s.run(0, "", "lease", "acquire", "held", "--holder", "w1")
	for _, test := range []struct {
		line   string
		status int
		reason string
	}{
		{"get absent", 4, "not found"},
		{"delete absent", 4, "not found"},
		{"lease get plain", 4, "plain value"},
		{"put plain v --if-absent", 3, "condition failed"},
		{"delete plain --if-version 999", 3, "condition failed"},
		{"put held v", 3, `holder "w1"`},
		{"lease acquire held --holder w2", 3, `holder "w1"`},
		{"lease renew held --token 999", 3, "lease lost"},
		{"lease release absent --token 999", 3, "lease lost"},
		{"txn if-absent plain get plain", 3, "if-absent plain"},
		{"lock held --try -- true", 3, `holder "w1"`},
		{"lock held --wait 50ms -- true", 3, "--wait 50ms"},
		{"lock free -- ./absent-program", 127, "absent-program"},
		{"put plain v --if-version 0", 1, "version 0"},
		{"txn get a get b", 1, "{tag}"},
		{"put " + strings.Repeat("k", 4097) + " v", 1, "4097"},
		{"put plain", 2, "missing VALUE"},
		{"get a b", 2, `"b"`},
		{"get a --output yaml", 2, "yaml"},
		{"get a --timeout 0s", 2, "--timeout"},
		{"get a --endpoints host", 2, "host:port"},
		{"lease unknown", 2, "unknown"},
		{"lease acquire a", 2, "holder"},
		{"lease acquire a --holder w --ttl 1ms", 2, "--ttl"},
		{"watch a --cursor x", 2, "cursor"},
		{"txn put a", 2, "expected 2"},
		{"txn if-version a x", 2, "number"},
		{"lock a true", 2, "then --"},
	} {
		if output := s.run(test.status, "", strings.Fields(test.line)...); !strings.Contains(output, test.reason) {
			t.Errorf("%.50s: output %q, expected it to contain %q", test.line, output, test.reason)
		}
	}
}

func TestWriteWithoutQuorumIsUnknownAndWithoutClusterIsNotApplied(t *testing.T) {
	s := newShell(t)
	owner := s.GetOwner("k")
	for _, name := range slices.DeleteFunc(s.ListNodes(), func(name string) bool { return name == owner }) {
		s.KillNode(name)
	}
	// An idempotent write needs no seen version, and so is sent even though reads cannot be confirmed.
	s.run(5, "", "put", "k", "v", "--idempotency-key", "1", "--timeout", "1s")
	s.KillNode(owner)
	s.run(1, "", "put", "k", "v")
}

func TestAnyBytesRoundTrip(t *testing.T) {
	s := newShell(t)
	const key, value = "a/../{}% \xff\n", "\x00\xff\n"
	version := s.runJSON("put", "empty", "")["version"]
	expectText(t, s.run(0, "", "list", "empty"), "empty\t"+version+"\t\n")
	s.run(0, value, "put", key, "-")
	expectText(t, s.run(0, "", "get", key), value)
	expectText(t, s.run(0, "", "list", "a", "--keys-only"), `"a/../{}% \xff\n"`+"\n")
	fields := s.runJSON("get", key)
	expectText(t, fields["key_base64"]+" "+fields["value"], "YS8uLi97fSUg/wo= AP8K")
	s.run(1, strings.Repeat("v", 1<<20+1), "put", key, "-")
}

func TestLeaseCommandsPrintHolderAndToken(t *testing.T) {
	s := newShell(t)
	token := s.runJSON("lease", "acquire", "k", "--holder", "w1")["token"]
	s.environment["EPOCHKV_TOKEN"] = token
	s.run(0, "", "put", "other", "v")
	s.run(3, "", "lease", "renew", "k", "--token", "999")
	for _, verb := range []string{"renew", "get", "release"} {
		fields := s.runJSON("lease", verb, "k")
		expectText(t, verb+" "+fields["holder"]+" "+fields["token"], verb+" w1 "+token)
	}
	s.run(4, "", "lease", "get", "k")
}

func TestWatchResumesFromListCursor(t *testing.T) {
	s := newShell(t)
	s.run(0, "", "put", "{t}old", "v")
	cursor := s.runJSON("list", "{t}")["cursor"]
	output := s.run(0, "# comment\nif-absent {t}a\nput {t}a \"x y\"\nget {t}a\n", "txn")
	version := strings.Fields(output)[1]
	expectText(t, output, "version "+version+"\n{t}a\t"+version+"\tx y\n")
	expectText(t, s.run(0, "", "watch", "{t}", "--prefix", "--cursor", cursor, "--count", "1"), "put\t{t}a\t"+version+"\tx y\n")
}

func TestListFlagsAcceptSpacesAndATrailingComma(t *testing.T) {
	s, directory := newShell(t), t.TempDir()
	s.environment["EPOCHKV_ENDPOINTS"] = " " + strings.Join(s.ListEndpoints(), ", ") + ","
	s.run(0, "", "put", "k", "v")

	s.run(0, "", "certs", "create-ca", directory)
	issue := []string{"certs", "issue", directory + "/n1", "--ca-dir", directory, "--role", "member", "--hosts"}
	for _, hosts := range []string{"10.0.0.1:7400", "https://a.test", "a.test b.test", "10.0.0.0/24"} {
		s.run(2, "", append(issue, hosts)...)
	}
	issued := decodeOutput[struct{ Hosts []string }](s, append(issue, "*.a.test, 10.0.0.1, ::1")...)
	expectText(t, strings.Join(issued.Hosts, ","), "*.a.test,10.0.0.1,::1")
}

func TestAppliedWriteWhoseOutputFailsIsNotReportedAsNotApplied(t *testing.T) {
	s := newShell(t)
	_, closedOutput := io.Pipe()
	closedOutput.Close()
	for _, line := range []string{"put k v", "delete k", "txn put k v", "lease acquire lease --holder w1", "lease revoke lease"} {
		if status := cli.Run(t.Context(), strings.Fields(line), s.lookupEnv, nil, closedOutput, io.Discard); status != 5 {
			t.Errorf("%s: exit status %d, expected 5", line, status)
		}
	}
}
