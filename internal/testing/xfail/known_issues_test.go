package xfail

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/internal/harness/faulttest"
)

var (
	// markPatterns holds, by file extension, a pattern whose group is the name of a marked test.
	markPatterns = map[string]*regexp.Regexp{
		".go":   regexp.MustCompile(`(?m)^func (\w+)\(.*\n(?:(?:\t.*)?\n)*?\t.*\bxfail\.Mark`),
		".py":   regexp.MustCompile(`(?m)^@expected_failure.*\n(?:.+\n)*?def (\w+)`),
		".java": regexp.MustCompile(`(?m)^    void (\w+)\(.*\n(?:(?:     .*)?\n)*?     .*\bKnownIssue\.expectSymptom`),
	}
	testNamePattern = regexp.MustCompile("`(Test\\w+|test_\\w+|\\w+Test\\.\\w+|verify --scenario [\\w-]+)`")
)

func listMarkedTests(t *testing.T, repository fs.FS) (names []string) {
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if (name == "bin" || name == ".git") && entry.IsDir() {
			return fs.SkipDir
		}
		pattern := markPatterns[path.Ext(name)]
		if err != nil || pattern == nil || !strings.Contains(strings.ToLower(entry.Name()), "test") {
			return err
		}
		content, err := fs.ReadFile(repository, name)
		prefix := ""
		if class, isJava := strings.CutSuffix(entry.Name(), ".java"); isJava {
			prefix = class + "."
		}
		for _, match := range pattern.FindAllSubmatch(content, -1) {
			names = append(names, prefix+string(match[1]))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, scenario := range faulttest.ListScenarios() {
		if scenario.HasKnownIssue() {
			names = append(names, "verify --scenario "+scenario.Name)
		}
	}
	return names
}

func TestKnownIssuesPageListsExactlyTheMarkedTests(t *testing.T) {
	repository := os.DirFS("../../..")
	page, err := fs.ReadFile(repository, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	var listedNames []string
	markedNames := listMarkedTests(t, repository)
	for _, match := range testNamePattern.FindAllStringSubmatch(string(page), -1) {
		if listedNames = append(listedNames, match[1]); !slices.Contains(markedNames, match[1]) {
			t.Errorf("docs/known-issues.md lists %s, which is not marked as an expected failure", match[1])
		}
	}
	for _, name := range markedNames {
		if !slices.Contains(listedNames, name) {
			t.Errorf("%s is marked as an expected failure, but docs/known-issues.md has no known issue with it", name)
		}
	}
}
