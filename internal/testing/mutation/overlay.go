package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// substitution replaces a fragment that occurs exactly once in the production files of a package under internal.
type substitution struct {
	packageName, fragment, replacement string
}

// insertAfter returns a substitution that appends addition to fragment.
func insertAfter(packageName, fragment, addition string) substitution {
	return substitution{packageName, fragment, fragment + addition}
}

// applySubstitutions returns the changed files of the module in rootDirectory, by path.
func applySubstitutions(rootDirectory string, substitutions []substitution) (map[string]string, error) {
	changedFiles := map[string]string{}
	for _, s := range substitutions {
		paths, err := filepath.Glob(filepath.Join(rootDirectory, "internal", s.packageName, "*.go"))
		if err != nil {
			return nil, err
		}
		matchCount := 0
		for _, path := range paths {
			source, isChanged := changedFiles[path]
			if !isChanged {
				content, err := os.ReadFile(path)
				if err != nil {
					return nil, err
				}
				source = string(content)
			}
			if count := strings.Count(source, s.fragment); count > 0 && !strings.HasSuffix(path, "_test.go") {
				matchCount += count
				changedFiles[path] = strings.Replace(source, s.fragment, s.replacement, 1)
			}
		}
		if matchCount != 1 {
			return nil, fmt.Errorf("package %s contains %q %d times, expected once", s.packageName, s.fragment, matchCount)
		}
	}
	return changedFiles, nil
}

// checkSubstitutions returns an error for each of mutants that does not match the source. It builds nothing.
func checkSubstitutions(rootDirectory string, mutants []mutant) error {
	var failures []error
	for _, m := range mutants {
		if _, err := applySubstitutions(rootDirectory, m.substitutions); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", m.name, err))
		}
	}
	return errors.Join(failures...)
}

// writeOverlay writes changedFiles to outputDirectory, and returns the path of a file for the go command's -overlay flag.
func writeOverlay(outputDirectory string, changedFiles map[string]string) (string, error) {
	replacements := map[string]string{}
	for path, source := range changedFiles {
		replacement := filepath.Join(outputDirectory, fmt.Sprintf("%d-%s.txt", len(replacements), filepath.Base(path)))
		if err := os.WriteFile(replacement, []byte(source), 0o600); err != nil {
			return "", err
		}
		replacements[path] = replacement
	}
	content, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	path := filepath.Join(outputDirectory, "overlay.json")
	return path, os.WriteFile(path, content, 0o600)
}
