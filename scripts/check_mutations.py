#!/usr/bin/env python3
"""Deletes each safety rule of a move in turn, and requires that a random seed of the simulation then fails.

Each edit is applied through the -overlay flag of go test, so the working tree is not modified. The exit code is 1
if a deleted rule fails no seed, or if a seed fails with every rule present.
"""

import argparse
import json
import pathlib
import re
import subprocess
import sys
import tempfile

REPOSITORY = pathlib.Path(__file__).resolve().parent.parent

# Each rule has its package under move/, a pattern that matches once in that package, and the replacement.
RULES = {
    "a chunk's range is not yet covered": (
        "storemachine", r"!keyrange\.Overlaps\(coverage, chunk\.Range\)", "true"),
    "a chunk's snapshot is recent enough": (
        "storemachine", r"chunk\.SnapshotIndex >= checkpoint\.ChangesThrough", "true"),
    "a batch starts at the checkpoint": (
        "storemachine", r"batch\.From == checkpoint\.ChangesThrough", "true"),
    "omitted writes are in the chunks": (
        "storemachine", r"containsOmittedWrites\(coverage, checkpoint, batch\)", "true"),
    "one majority holds every earlier file": (
        "mover", r"m\.hasEveryProposedFile\(replica\)", "true"),
    "a commit names the frozen attempt": (
        "catalog", r"(\) commitMove\(.*\n.*)command\.GetAttempt\(\)",
        r"\1c.state.Moves[command.GetMoveId()].GetAttempt()"),
}


def delete_rule(package: str, pattern: str, replacement: str) -> tuple[pathlib.Path, str]:
    """Returns the path of the only source file that matches pattern, and its text after the replacement."""
    paths = [path for path in (REPOSITORY / "move" / package).glob("*.go") if not path.name.endswith("_test.go")]
    matches = [path for path in paths for _ in re.finditer(pattern, path.read_text())]
    if len(matches) != 1:
        sys.exit(f"the pattern {pattern} has {len(matches)} matches in move/{package}, expected 1")
    return matches[0], re.sub(pattern, replacement, matches[0].read_text())


def run_seeds(seed_count: int, edit: tuple[pathlib.Path, str] | None = None) -> list[str]:
    """Returns the first line of each seed's violation, in order of seed. edit is a result of delete_rule."""
    with tempfile.TemporaryDirectory() as directory:
        edited_path, overlay_path = pathlib.Path(directory, "edited.go"), pathlib.Path(directory, "overlay.json")
        edited_path.write_text(edit[1] if edit else "")
        overlay_path.write_text(json.dumps({"Replace": {str(edit[0]): str(edited_path)} if edit else {}}))
        command = ["go", "test", f"-overlay={overlay_path}", "-vet=off", "-timeout=2h", "./internal/testing/simulation",
                   "-run=^TestRandomFaults$", f"-seeds={seed_count}"]
        result = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, errors="replace")
    violations = re.findall(r"_test\.go:\d+: (seed \d+ at .*)", result.stdout)
    if result.returncode != 0 and not violations:
        sys.exit(f"go test failed without a violation:\n{result.stdout[-4000:]}{result.stderr[-4000:]}")
    return sorted(violations, key=lambda violation: int(violation.split()[1]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=150, help="the number of seeds for each rule (default: 150)")
    seed_count = parser.parse_args().seeds
    if violations := run_seeds(seed_count):
        sys.exit(f"with every rule present: {violations[0]}")
    survivor_count = 0
    for name, rule in RULES.items():
        violations = run_seeds(seed_count, delete_rule(*rule))
        print(f"{len(violations):5} of {seed_count} seeds fail without the rule: {name}", flush=True)
        if violations:
            print(f"      {violations[0]:.200}")
        else:
            survivor_count += 1
    sys.exit(1 if survivor_count else 0)


if __name__ == "__main__":
    main()
