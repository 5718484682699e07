package cli

import (
	"cmp"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func init() { registerCommand(newVersionCommand) }

// releaseVersion is set by a release build, with -ldflags "-X".
var releaseVersion string

type versionView struct {
	Version   string `json:"version"`
	Commit    string `json:"commit"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func getVersion() versionView {
	view := versionView{Version: releaseVersion, GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if info, ok := debug.ReadBuildInfo(); ok {
		view.Version = cmp.Or(view.Version, info.Main.Version)
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				view.Commit = setting.Value
			}
		}
	}
	view.Version = cmp.Or(view.Version, "(devel)")
	return view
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
