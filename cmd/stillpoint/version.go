package main

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
	"golang.org/x/mod/module"
)

// version is set by release builds with -ldflags "-X main.version=...".
var version string

type buildInfo struct {
	Version   string `json:"version"`
	Commit    string `json:"commit,omitempty"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func init() { registerCommand("", newVersionCommand) }

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  stillpoint version --json",
		RunE: func(command *cobra.Command, _ []string) error {
			info := getBuildInfo()
			return printResult(command, info, func(output io.Writer) {
				_, _ = fmt.Fprintf(output, "stillpoint %s (commit %s, %s, %s)\n", info.Version, cmp.Or(info.Commit, "unknown"), info.GoVersion, info.Platform)
			})
		},
	}
}

func getBuildInfo() buildInfo {
	info := buildInfo{Version: version, GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if build, isAvailable := debug.ReadBuildInfo(); isAvailable {
		info.Version = cmp.Or(version, build.Main.Version)
		// A build by `go install MODULE@COMMIT` has no VCS settings, but its pseudo-version names the commit.
		info.Commit, _ = module.PseudoVersionRev(build.Main.Version)
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				info.Commit = setting.Value
			}
		}
	}
	info.Version = cmp.Or(info.Version, "(devel)")
	return info
}
