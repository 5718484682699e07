// Package previousrelease builds programs from the source of an earlier release, which it takes from the git history.
// Its own tests compare those releases' catalogs with the present one.
package previousrelease

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// Release is one that the present code must be able to run beside.
type Release struct {
	Commit string
	// ClusterVersion is the highest that the release supports.
	ClusterVersion uint32
}

// Third and Fourth are the releases from which a cluster upgrades node by node.
var (
	Third  = Release{"e38d108", clusterpb.ClusterVersion4}
	Fourth = Release{"d82e904a", clusterpb.ClusterVersion5}
	All    = []Release{Third, Fourth}
)

// ErrNoHistory means that git cannot supply a commit, as in a source archive or a shallow clone.
var ErrNoHistory = errors.New("the git history of an earlier release is not available")

// BuildProgram builds the main package at packagePath of r into outputDirectory, and returns the executable's
// path. Unless addedFiles is nil, it supplies that package's files. The working directory must be inside the repository.
func (r Release) BuildProgram(outputDirectory, packagePath string, addedFiles fs.FS) (string, error) {
	sourceDirectory := filepath.Join(outputDirectory, "source-"+r.Commit)
	defer os.RemoveAll(sourceDirectory)
	if err := r.extractSource(sourceDirectory); err != nil {
		return "", err
	}
	if addedFiles != nil {
		if err := os.CopyFS(filepath.Join(sourceDirectory, packagePath), addedFiles); err != nil {
			return "", err
		}
	}
	path := filepath.Join(outputDirectory, filepath.Base(packagePath)+"-"+r.Commit)
	build := exec.Command("go", "build", "-C", sourceDirectory, "-buildvcs=false", "-o", path, "./"+packagePath)
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s of commit %s: %w\n%s", packagePath, r.Commit, err, output)
	}
	return path, nil
}

func (r Release) extractSource(directory string) error {
	root, err := runGit("rev-parse", "--show-toplevel")
	if err != nil {
		return err
	}
	content, err := runGit("-C", strings.TrimSpace(string(root)), "archive", "--format=zip", "-0", r.Commit)
	if err != nil {
		return err
	}
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return err
	}
	return os.CopyFS(directory, archive)
}

func runGit(arguments ...string) ([]byte, error) {
	var messages bytes.Buffer
	command := exec.Command("git", arguments...)
	command.Stderr = &messages
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%w: git %s: %w: %s", ErrNoHistory, strings.Join(arguments, " "), err, &messages)
	}
	return output, nil
}

// RequireBuilt fails t after an error of BuildProgram. Outside CI, ErrNoHistory skips t instead.
func RequireBuilt(t testing.TB, buildError error) {
	t.Helper()
	if errors.Is(buildError, ErrNoHistory) && os.Getenv("CI") != "true" {
		t.Skip(buildError)
	} else if buildError != nil {
		t.Fatal(buildError)
	}
}
