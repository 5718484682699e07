package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/internal/base/buildinfo"
)

type versionView struct {
	Version   string `json:"version"`
	Commit    string `json:"commit"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func getVersion() versionView {
	return versionView{
		Version: buildinfo.GetVersion(), Commit: buildinfo.GetCommit(),
		GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
	}
}

func newVersionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "version",
		Short:   "Show the version of this binary",
		Example: "  bulkmover version --json",
		Args:    requireArguments(),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			in := newInvocation(cmd, arguments)
			view := getVersion()
			return in.printResult(view, func(table *textTable) {
				table.addLine("bulkmover %s (%s, %s)", view.Version, view.GoVersion, view.Platform)
			})
		},
	}
	addJSONFlag(cmd)
	return cmd
}
