package cli_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/internal/clientcore"
)

func readManualPage(t *testing.T, name string) string {
	page, err := os.ReadFile("../../docs/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(page)
}

// It reads the commands, because running them needs root and a second user.
func TestRenewalOfACertificateInTheManualKeepsTheOwnerOfTheKey(t *testing.T) {
	commands := regexp.MustCompile("(?s)epochkv certs issue n1\\.new .*?```").FindString(readManualPage(t, "operations/security.md"))
	if commands == "" {
		t.Fatal("security.md has no renewal of n1")
	}
	if !strings.Contains(commands, "-o epochkv") && !strings.Contains(commands, "chown") {
		t.Errorf("the commands %q leave tls.key to root, expected the user epochkv as in deployment.md", commands)
	}
}

func TestGettingStartedQuotesTheErrorOfAPausedHolder(t *testing.T) {
	page := readManualPage(t, "guide/getting-started.md")
	if unconfirmed := clientcore.ErrLeaseUnconfirmed.Error(); strings.Contains(page, "prints `lease lost`") && !strings.Contains(page, unconfirmed) {
		t.Errorf("the page quotes only `lease lost`, although lease.Err() is %q after a pause", unconfirmed)
	}
}
