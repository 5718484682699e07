package endtoend

import (
	"cmp"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codePattern        = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]*))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
)

func readProse(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return codePattern.ReplaceAllString(string(content), "")
}

// listAnchors returns the fragments that GitHub derives from the headings of a Markdown file.
func listAnchors(t *testing.T, path string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(t, path), -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func TestReleaseArchiveHasNoBrokenLink(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	output, err := exec.Command(filepath.Join(repositoryRoot, "scripts/archive_documents.sh"),
		directory).CombinedOutput()
	if err != nil {
		t.Fatalf("the script failed: %v\n%s", err, output)
	}
	requireValidLinks(t, directory)
}

// The archive lacks the bug notes.
func TestJournalHasNoBrokenLink(t *testing.T) {
	t.Parallel()
	requireValidLinks(t, filepath.Join(repositoryRoot, "journal"))
}

func requireValidLinks(t *testing.T, directory string) {
	linkCount := 0
	requireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		for _, link := range linkPattern.FindAllStringSubmatch(readProse(t, path), -1) {
			linkCount++
			target, anchor := filepath.Join(filepath.Dir(path), cmp.Or(link[1], filepath.Base(path))), link[2]
			if _, err := os.Stat(target); err != nil ||
				anchor != "" && !slices.Contains(listAnchors(t, target), anchor) {
				t.Errorf("%s has the broken link %s", strings.TrimPrefix(path, directory), link[0][1:])
			}
		}
		return nil
	}))
	requireEqual(t, directory+" has links", linkCount > 0, true)
}
