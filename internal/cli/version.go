package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

type buildInfo struct {
	Version string `json:"version"`
	// Build is the module version that Go derives from the commit, or "(devel)".
	Build           string `json:"build"`
	GoVersion       string `json:"go_version"`
	ProtocolVersion int    `json:"protocol_version"`
}

func getBuildInfo() buildInfo {
	result := buildInfo{Version: ids.Release, Build: "(devel)", GoVersion: runtime.Version(), ProtocolVersion: api.MaxProtocolVersion}
	if info, exists := debug.ReadBuildInfo(); exists && info.Main.Version != "" {
		result.Build = info.Main.Version
	}
	return result
}

func newVersionCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the versions of this binary and its protocol",
		Example: "  epochkv version --output json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			info := getBuildInfo()
			return g.printResult(command, info, func(output io.Writer) {
				fmt.Fprintf(output, "epochkv %s (protocol %d, %s, build %s)\n", info.Version, info.ProtocolVersion, info.GoVersion, info.Build)
			})
		},
	}
}
