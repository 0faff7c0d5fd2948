package cli_test

import (
	"strings"
	"testing"
)

func TestConditionFlagsAreEnforcedOrRejected(t *testing.T) {
	s := newShell(t)
	version := s.runJSON("put", "key", "first")["version"]
	for _, line := range []string{
		"put key second --if-version=",
		"put key second --if-version=999 --if-version=" + version,
		"put key second --if-absent --if-absent=false",
		"delete key --idempotency-key=",
		"txn --idempotency-key= put key second",
		"lease acquire lease --holder w1 --idempotency-key=",
		"watch key --cursor=",
	} {
		s.run(2, "", strings.Fields(line)...)
	}
	s.run(1, "", "put", "key", "second", "--lease-token=0")
	s.run(2, `put key "second"if-absent other`, "txn")
	expectText(t, s.run(0, "", "get", "key"), "first")
}

func TestTransactionScriptInUTF16(t *testing.T) {
	expectText(t, newShell(t).run(0, "\xff\xfeg\x00e\x00t\x00 \x00a\x00", "txn"), "a\t0\t\n")
}

func TestEmptyConditionVariableIsRejected(t *testing.T) {
	s := newShell(t)
	for _, name := range []string{"EPOCHKV_IF_VERSION", "EPOCHKV_LEASE_TOKEN", "EPOCHKV_IDEMPOTENCY_KEY"} {
		s.environment[name] = ""
		s.run(2, "", "put", "key", "value")
		delete(s.environment, name)
	}
	s.environment["EPOCHKV_OUTPUT"] = ""
	s.run(4, "", "get", "key")
}

func TestTransactionLiteralMustBeUTF8(t *testing.T) {
	if output := newShell(t).run(2, "if-absent \"caf\xe9\"", "txn"); !strings.Contains(output, "not UTF-8") {
		t.Errorf("output %q, expected that it names the encoding", output)
	}
}

func TestEndpointsFlagWinsOverTheControllersVariable(t *testing.T) {
	s := newShell(t)
	s.environment["EPOCHKV_CONTROLLERS"] = "127.0.0.1:1"
	s.run(4, "", "controller", "remove", "c9", "--endpoints", s.environment["EPOCHKV_ENDPOINTS"])
}

func TestVariablesAttachShareAndRestrictARevocation(t *testing.T) {
	s := newShell(t)
	token := s.runJSON("session", "open", "host", "--holder", "h", "--ttl", "1h")["token"]
	s.environment["EPOCHKV_SESSION"], s.environment["EPOCHKV_SESSION_TOKEN"] = "host", token
	s.run(0, "", "put", "member", "up")
	s.expectMatch(0, "session keys host", "^member\t")

	s.environment["EPOCHKV_PERMITS"] = "2"
	s.run(0, "", "lease", "acquire", "pool", "--holder", "a")
	s.run(0, "", "lease", "acquire", "pool", "--holder", "b")
	s.expectMatch(3, "lease acquire pool --holder c", "2 holders")
	s.run(0, "", "lease", "acquire", "schema", "--holder", "a", "--shared")

	s.environment["EPOCHKV_LEASE_TOKEN"] = token + "0"
	s.expectMatch(3, "lease revoke host", "lease lost")
	s.run(0, "", "lease", "get", "host")
}
