package cli

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestManualListsEachFlagWithoutAVariable(t *testing.T) {
	manual, err := os.ReadFile("../../docs/reference/cli.md")
	if err != nil {
		t.Fatal(err)
	}
	_, exceptions, _ := strings.Cut(string(manual), "have no variable:")
	exceptions, _, _ = strings.Cut(exceptions, ". ")
	for commands := newRootCommand(&globals{}, os.LookupEnv).Commands(); len(commands) > 0; {
		var command *cobra.Command
		command, commands = commands[0], slices.Concat(commands[1:], commands[0].Commands())
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if flag.Annotations[noEnvironmentAnnotation] != nil && !strings.Contains(exceptions, "`--"+flag.Name+"`") {
				t.Errorf("%s ignores the variable of --%s, but the manual lists only%s", command.CommandPath(), flag.Name, exceptions)
			}
		})
	}
}
