package main

import (
	"strings"
	"testing"
)

func TestEverySubstitutionMatchesTheSource(t *testing.T) {
	if err := checkSubstitutions("../../..", listMutants()); err != nil {
		t.Error(err)
	}
}

func TestAbsentOrAmbiguousFragmentIsRejected(t *testing.T) {
	for _, fragment := range []string{"no such text", "package replication"} {
		err := checkSubstitutions("../../..", []mutant{{substitutions: []substitution{{"replication", fragment, ""}}}})
		if err == nil || !strings.Contains(err.Error(), "expected once") {
			t.Errorf("fragment %q: error %v, expected a wrong match count", fragment, err)
		}
	}
}
