#!/usr/bin/env bash
# Copies everything that a release archive holds besides the binary: the manual, and the files that it links to.
# Usage: scripts/archive_documents.sh OUTPUT_DIRECTORY
set -euo pipefail
shopt -s globstar nullglob

output_directory=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."
tar -c --exclude journal/bugs README.md CHANGELOG.md LICENSE* docs deploy examples journal api/**/*.proto move/**/*.proto |
  tar -x -C "$output_directory"
# The bug notes stay in the repository, so a link to one keeps only its text.
sed -i -E 's#\[([^]]*)\]\(bugs/[^)]*\)#\1#g' "$output_directory"/journal/*.md
