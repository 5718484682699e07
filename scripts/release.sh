#!/usr/bin/env bash
# Builds the release archives of the HEAD commit, and their checksums, in dist/.
# Usage: scripts/release.sh [VERSION [OS/ARCH...]]
# Each platform gets a static archive; this machine's platform also gets a dynamically linked one, with the suffix -cgo.
set -euo pipefail

cd "$(dirname "$0")/.."
version=${1:-$(git describe --tags --always)}
platforms=("${@:2}")
if ((${#platforms[@]} == 0)); then
  platforms=(linux/amd64 linux/arm64 darwin/arm64)
fi
if [[ ! $version =~ ^[A-Za-z0-9][A-Za-z0-9.+_-]*$ ]]; then
  echo "version '$version' may hold only letters, digits and . + _ -" >&2
  exit 2
fi

output_directory=$PWD/dist
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
mkdir -p "$output_directory"
git clone --quiet . "$work_directory/source"
cd "$work_directory/source"

mkdir "$work_directory/completion"
for shell in bash fish zsh; do
  CGO_ENABLED=0 go run -trimpath ./cmd/bulkmover completion "$shell" >"$work_directory/completion/bulkmover.$shell"
done

archives=()
build_archive() {
  local platform=$1 linkage=$2 suffix=$3
  local name=bulkmover-$version-${platform/\//-}$suffix
  mkdir "$work_directory/$name"
  scripts/build-binary.sh "$linkage" "$platform" "$version" "$work_directory/$name/bulkmover" -buildvcs=true
  scripts/archive_documents.sh "$work_directory/$name"
  cp -R "$work_directory/completion" "$work_directory/$name"
  tar -czf "$output_directory/$name.tar.gz" -C "$work_directory" "$name"
  archives+=("$name.tar.gz")
}

for platform in "${platforms[@]}"; do
  build_archive "$platform" static ""
  if [[ $platform == "$(go env GOHOSTOS)/$(go env GOHOSTARCH)" ]]; then
    build_archive "$platform" dynamic -cgo
  fi
done

cd "$output_directory"
sha256sum "${archives[@]}" | tee "bulkmover-$version.sha256"
