package cli_test

import (
	"testing"

	"github.com/epochkv/epochkv/internal/cli/clitest"
)

func TestMain(m *testing.M) { clitest.Main(m) }
