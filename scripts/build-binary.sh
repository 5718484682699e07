#!/usr/bin/env bash
# Builds the binary of a release archive or of the container image.
# Usage, in the repository's root: scripts/build-binary.sh static|dynamic OS/ARCH VERSION OUTPUT_FILE [GO_BUILD_FLAGS...]
# A Linux binary always uses cgo. Without it the block cache and the memtables are in the Go heap, and each garbage
# collection delays requests for hundreds of milliseconds. See journal/release-build.md.
set -euo pipefail

if (($# < 4)) || [[ $1 != static && $1 != dynamic ]]; then
  echo "usage: $0 static|dynamic OS/ARCH VERSION OUTPUT_FILE [GO_BUILD_FLAGS...]" >&2
  exit 2
fi
linkage=$1 platform=$2 version=$3 output_file=$4
build_flags=(-trimpath "${@:5}")
linker_flags="-s -w -X github.com/porchester-graph/bulkmover/internal/base/buildinfo.releaseVersion=$version"
export GOOS=${platform%/*} GOARCH=${platform#*/} CGO_ENABLED=1

if [[ $linkage == static && $GOOS != linux ]]; then
  CGO_ENABLED=0
elif [[ $linkage == static ]]; then
  packages="gcc libc6-dev"
  if [[ $platform == "$(go env GOHOSTOS)/$(go env GOHOSTARCH)" ]]; then
    CC=$(go env CC)
  else
    packages=crossbuild-essential-$GOARCH
    case $GOARCH in
    amd64) CC=x86_64-linux-gnu-gcc ;;
    arm64) CC=aarch64-linux-gnu-gcc ;;
    *) CC=${CC:?set it to a C compiler for $platform} ;;
    esac
  fi
  export CC
  # The node configures glibc's malloc, so the probe fails with another C library. $CC can include arguments.
  if ! $CC -static -x c -o /dev/null - <<<$'#include <malloc.h>\nint main(void) { return mallopt(M_ARENA_MAX, 1); }'; then
    echo "the $platform binary needs the C compiler '$CC' and a static glibc; on Debian: apt-get install $packages" >&2
    exit 1
  fi
  # A static glibc cannot resolve host or user names, so Go's own resolvers do.
  build_flags+=(-tags "netgo,osusergo")
  linker_flags+=" -linkmode external -extldflags -static"
fi

go build "${build_flags[@]}" -ldflags "$linker_flags" -o "$output_file" ./cmd/bulkmover
