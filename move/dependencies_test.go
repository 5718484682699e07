package move_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const modulePath = "github.com/porchester-graph/bulkmover/"

func listDependencies(t *testing.T, directory string) []string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", directory).Output()
	requireNoError(t, err)
	return strings.Fields(string(output))
}

func TestLibraryDependsOnNoPartOfAHost(t *testing.T) {
	// The base packages are helpers without dependencies.
	const hostParts = `cockroachdb|(?i:raft)|^` + modulePath + `internal/(server|storage|rpc|cli|testing|bench)`
	const grpc = `|^google.golang.org/(grpc|genproto)`
	const inputOutput = `|^net$|^` + modulePath + `move/(bulk|staging|filesystem)`
	for directory, forbidden := range map[string]string{
		".":         hostParts + grpc + inputOutput,
		"./digest":  hostParts + grpc + inputOutput,
		"./bulk":    hostParts + grpc,
		"./staging": hostParts + grpc,
		"./member":  hostParts,
	} {
		for _, dependency := range listDependencies(t, directory) {
			if regexp.MustCompile(forbidden).MatchString(dependency) {
				t.Errorf("package %s depends on %s", directory, dependency)
			}
		}
	}
}

func TestNodeDependsOnNoTooling(t *testing.T) {
	tooling := regexp.MustCompile(`^` + modulePath + `internal/(testing|bench)/`)
	for _, dependency := range listDependencies(t, modulePath+"internal/server/node") {
		if tooling.MatchString(dependency) {
			t.Errorf("package node depends on %s", dependency)
		}
	}
}
