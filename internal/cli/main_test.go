package cli_test

import (
	"os"
	"testing"

	"github.com/epochkv/epochkv/internal/cli"
)

// runMainVariable makes the test binary act as epochkv, for the tests that need separate processes.
const runMainVariable = "EPOCHKV_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		os.Exit(cli.Main())
	}
	os.Exit(m.Run())
}
