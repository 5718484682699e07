#!/bin/sh
# Builds another commit with this checkout's profiles, so that `bench --variant` applies one emulation to both.
set -eu
if [ $# -ne 2 ]; then
  echo "usage: $0 COMMIT OUTPUT_FILE" >&2
  exit 2
fi
output_file=$(realpath "$2")
cd "$(dirname "$0")/.."
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
git archive "$1" | tar -x -C "$source_directory"
# The two excluded files emulate a power loss, and depend on the commit's own storage code.
tar -c --exclude image.go --exclude power.go internal/testing/faultinject | tar -x -C "$source_directory"
go build -C "$source_directory" -o "$output_file" ./cmd/bulkmover
