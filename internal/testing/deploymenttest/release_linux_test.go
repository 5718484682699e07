package deploymenttest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// goStub is a go command on linux/amd64 that prints the settings of a build.
const goStub = `case $2 in
GOHOSTOS) echo linux ;;
GOHOSTARCH) echo amd64 ;;
CC) echo gcc ;;
*) echo "build CGO_ENABLED=$CGO_ENABLED CC=$CC $*" ;;
esac`

// runStaticBuild runs scripts/build-binary.sh for platform with goStub, and with compilerScript as the command compiler.
func runStaticBuild(t *testing.T, platform, compiler, compilerScript string) (string, error) {
	t.Helper()
	// Bash reads functions from its environment, and prefers them to programs.
	command := exec.CommandContext(t.Context(), filepath.Join(repositoryRoot, "scripts/build-binary.sh"), "static", platform, "1", "unused")
	command.Env = append(os.Environ(), "BASH_FUNC_go%%=() { "+goStub+"; }", "BASH_FUNC_"+compiler+"%%=() { "+compilerScript+"; }")
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestLinuxReleaseIsStaticWithCgoOrFails(t *testing.T) {
	for platform, compiler := range map[string]string{"linux/amd64": "gcc", "linux/arm64": "aarch64-linux-gnu-gcc"} {
		output, err := runStaticBuild(t, platform, compiler, "true")
		for _, expected := range []string{"CGO_ENABLED=1 CC=" + compiler, "netgo,osusergo", "-extldflags -static"} {
			if err != nil || !strings.Contains(output, expected) {
				t.Errorf("the build for %s printed %q, with error %v; expected %q", platform, output, err, expected)
			}
		}
		output, err = runStaticBuild(t, platform, compiler, "false")
		if err == nil || !strings.Contains(output, "needs the C compiler '"+compiler+"'") || strings.Contains(output, "CGO_ENABLED") {
			t.Errorf("without a compiler, the build for %s printed %q, with error %v; expected a failure that names %s",
				platform, output, err, compiler)
		}
	}
	for _, path := range []string{"deploy/Dockerfile", "scripts/release.sh"} {
		if content := readFile(t, filepath.Join(repositoryRoot, path)); !strings.Contains(content, "scripts/build-binary.sh ") {
			t.Errorf("%s does not build with scripts/build-binary.sh", path)
		}
	}
}
