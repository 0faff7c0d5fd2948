// Package imports checks the module's dependency rules.
package imports

import (
	"io/fs"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const (
	modulePrefix    = "github.com/epochkv/epochkv/"
	moduleDirectory = "../../.."
)

// Patterns match whole import paths, which lack modulePrefix.
var rules = []struct {
	name string
	// field is the field of go list that the rule restricts: Deps is transitive, and Imports is direct.
	field                       string
	packages, exempt, forbidden string
}{
	{
		name: "the client depends on no server package", field: "Deps", packages: `client|api`,
		forbidden: `internal/(node|replication|storage|controller|daemon|harness|testing)(/.*)?`,
	},
	{
		name: "the client and the node's core depend on no etcd type", field: "Deps", packages: `client|api|internal/node`,
		forbidden: `go.etcd.io/etcd/.*`,
	},
	{
		name: "the backend depends on no front end", field: "Deps", packages: `internal/daemon/backend`,
		forbidden: `internal/daemon(/.*)?`,
	},
	{
		name: "frames depend on no connection", field: "Deps", packages: `internal/(host|transport/frame)`,
		forbidden: `internal/transport(/eventloop)?`,
	},
	{
		name: "the binary links no test package", field: "Deps", packages: `cmd/epochkv`,
		forbidden: `internal/testing(/.*)?`,
	},
	{
		name: "only the commands import the harness", field: "Imports", packages: `(api|client|cmd|examples|internal)(/.*)?`,
		exempt: `internal/(cli|harness|testing)(/.*)?`, forbidden: `internal/(harness|testing)(/.*)?`,
	},
	{
		name: "the controller's replicated state depends on no report or decision", field: "Deps",
		packages: `internal/controller/(state|policy|placement)`, forbidden: `internal/controller(/(health|planner|fsm))?`,
	},
	{
		name: "the controller's health view depends on no decision", field: "Deps",
		packages: `internal/controller/health`, forbidden: `internal/controller(/(planner|fsm))?`,
	},
	{
		name: "only the controller's leader sends messages", field: "Imports",
		packages: `internal/controller/(state|health|planner)`, forbidden: `internal/(host|controller|controller/fsm)`,
	},
	{
		name: "the parts of a node depend on no node", field: "Deps", packages: `internal/(node/.*|replication)`,
		forbidden: `internal/(node|controller(/.*)?)`,
	},
	{
		name: "only clientcore exposes its parts", field: "Imports", packages: `.*`, exempt: `internal/clientcore(/.*)?`,
		forbidden: `internal/clientcore/.*`,
	},
	{
		name: "the client's scheduler and errors import no other part", field: "Imports",
		packages: `internal/clientcore/(scheduler|failure)`, forbidden: `internal/clientcore(/.*)?`,
	},
	{
		name: "the client's pool and budget know no routes or calls", field: "Imports",
		packages: `internal/clientcore/(pool|budget)`, forbidden: `internal/clientcore/(pool|routes|flow|calls|leases|watches)`,
	},
	{
		name: "the client's routes and flow control know no calls", field: "Imports",
		packages: `internal/clientcore/(routes|flow)`, forbidden: `internal/clientcore/(flow|calls|leases|watches)`,
	},
	{
		name: "the client's calls know no leases or watches", field: "Imports",
		packages: `internal/clientcore/calls`, forbidden: `internal/clientcore/(leases|watches)`,
	},
	{
		name: "the client's leases and watches send only through its calls", field: "Imports",
		packages: `internal/clientcore/(leases|watches)`, forbidden: `internal/clientcore/(budget|routes|flow|leases|watches)`,
	},
	{
		name: "the deterministic cores import no sockets", field: "Imports",
		packages: `internal/(clientcore|controller|node|replication|routing|validation)(/.*)?`,
		forbidden: `net|net/(http|rpc)(/.*)?|crypto/tls|syscall|golang.org/x/sys/.*|google.golang.org/grpc(/.*)?|` +
			`client|internal/(transport|host/reactor|daemon)(/.*)?`,
	},
}

func matchPath(pattern, path string) bool {
	return regexp.MustCompile("^(" + pattern + ")$").MatchString(path)
}

// listPackages returns the paths in field for each package of the module.
func listPackages(t *testing.T, field string) map[string][]string {
	command := exec.Command("go", "list", "-pgo=off", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, "./...")
	command.Dir, command.Stderr = moduleDirectory, t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v", command, err)
	}
	packages := make(map[string][]string)
	for line := range strings.Lines(strings.ReplaceAll(string(output), modulePrefix, "")) {
		paths := strings.Fields(line)
		packages[paths[0]] = paths[1:]
	}
	return packages
}

// statSources makes the test cache depend on the module's source files, which only go list reads.
func statSources() error {
	return filepath.WalkDir(moduleDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == ".go" {
			_, err = entry.Info()
		}
		return err
	})
}

func TestImportRules(t *testing.T) {
	if err := statSources(); err != nil {
		t.Fatal(err)
	}
	for _, rule := range rules {
		t.Run(rule.name, func(t *testing.T) {
			checkedCount := 0
			for path, dependencies := range listPackages(t, rule.field) {
				if !matchPath(rule.packages, path) || matchPath(rule.exempt, path) {
					continue
				}
				checkedCount++
				for _, dependency := range dependencies {
					if matchPath(rule.forbidden, dependency) {
						t.Errorf("%s has %s among its %s", path, dependency, rule.field)
					}
				}
			}
			if checkedCount == 0 {
				t.Errorf("no package matches %q", rule.packages)
			}
		})
	}
}
