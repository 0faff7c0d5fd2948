package ids

import (
	"strings"
	"testing"
)

func TestNameFollowsItsRule(t *testing.T) {
	for name, expected := range map[string]bool{
		"n": true, "7a.B_c-": true, strings.Repeat("n", 63): true,
		"": false, "-n": false, "a b": false, "a/b": false, "né": false, "n\n": false, strings.Repeat("n", 64): false,
	} {
		if actual := IsValidName(name); actual != expected {
			t.Errorf("IsValidName(%q): %t, expected %t", name, actual, expected)
		}
	}
}
