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
rm -r "$source_directory/internal/testing/faultinject"
cp -R internal/testing/faultinject "$source_directory/internal/testing/"
go build -C "$source_directory" -trimpath -o "$output_file" ./cmd/bulkmover
