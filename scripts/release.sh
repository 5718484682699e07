#!/usr/bin/env bash
# Builds the release archives of the HEAD commit, and their checksums, in dist/.
# Usage: scripts/release.sh [VERSION [OS/ARCH...]]
# Each platform gets a static archive without cgo; this machine's platform also gets one with cgo.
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
  local platform=$1 cgo_enabled=$2 suffix=$3
  local name=bulkmover-$version-${platform/\//-}$suffix
  mkdir "$work_directory/$name"
  GOOS=${platform%/*} GOARCH=${platform#*/} CGO_ENABLED=$cgo_enabled go build -trimpath -buildvcs=true -o "$work_directory/$name/bulkmover" \
    -ldflags "-s -w -X github.com/porchester-graph/bulkmover/internal/base/buildinfo.releaseVersion=$version" ./cmd/bulkmover
  scripts/archive_documents.sh "$work_directory/$name"
  cp -R "$work_directory/completion" "$work_directory/$name"
  tar -czf "$output_directory/$name.tar.gz" -C "$work_directory" "$name"
  archives+=("$name.tar.gz")
}

for platform in "${platforms[@]}"; do
  build_archive "$platform" 0 ""
  if [[ $platform == "$(go env GOHOSTOS)/$(go env GOHOSTARCH)" ]]; then
    build_archive "$platform" 1 -cgo
  fi
done

cd "$output_directory"
sha256sum "${archives[@]}" | tee "bulkmover-$version.sha256"
