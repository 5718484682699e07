#!/usr/bin/env python3
"""Writes the data directories of a cluster that was killed with moves and a repair in progress.

Usage: scripts/make_upgrade_fixture.py BULKMOVER_BINARY OUTPUT.zip

Run it with the binary of a release, and put the output in internal/testing/scenario/testdata/upgrade. There,
TestDataOfEarlierReleaseOpensAndCompletes starts the current code on it. The archive has the directory of
`bulkmover dev`, backups/ with a full and an incremental backup of a split partition, and expected.json with the
acknowledged records and the IDs that the test needs.
"""

import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
import zipfile
from pathlib import Path

# Nodes store each other's addresses, so the test must use the same ports. No other test draws a port below 10000.
BASE_PORT = 6140
NODE_FLAGS = ["--chunk-size", "16KiB", "--log-retention", "256KiB", "--fixed-bulk-rate", "100KB"]
ONE_CENTURY = "876000h"
TIMEOUT_SECONDS = 120


def wait_until(description, is_reached):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_reached():
        if time.monotonic() > deadline:
            sys.exit(f"timeout after {TIMEOUT_SECONDS} s: expected {description}")
        time.sleep(0.02)


class Cluster:
    """A running `bulkmover dev`, and the records that it has acknowledged."""

    def __init__(self, binary, directory):
        self.binary, self.directory = binary, directory
        self.records, self.random = {}, random.Random(1)
        self.processes = [subprocess.Popen(
            [binary, "dev", "--dir", directory, "--base-port", str(BASE_PORT), "--", *NODE_FLAGS])]
        description_file = directory / "cluster.json"
        wait_until("a ready cluster", description_file.exists)
        description = json.loads(description_file.read_text())
        self.endpoints = ",".join(description["endpoints"])
        self.nodes = {node["id"]: node for node in description["nodes"]}

    def run_command(self, *arguments, standard_input=None):
        command = [self.binary, *map(str, arguments), "--json", "--endpoints", self.endpoints]
        result = subprocess.run(command, input=standard_input, stdout=subprocess.PIPE, text=True, check=True)
        return json.loads(result.stdout)

    def create_partition(self, name, group, record_count):
        self.run_command("partition", "create", name, "--group", group)
        self.records[name] = {}
        self.put_records(name, range(record_count))

    def put_records(self, name, key_indexes, value=None):
        records = {f"key/{index:06}": value or self.random.randbytes(100).hex() for index in key_indexes}
        lines = "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in records.items())
        self.run_command("import", name, "-", standard_input=lines)
        self.records[name].update(records)

    def change_records(self, name):
        """Overwrites, adds and deletes records throughout the partition."""
        self.put_records(name, self.random.sample(range(len(self.records[name]) + 20), 10))
        for key in self.random.sample(sorted(self.records[name]), 3):
            self.run_command("delete", name, key)
            del self.records[name][key]

    def start_move(self, name, group, *flags):
        return self.run_command("move", "start", name, "--to", group, "--detach", *flags)["id"]

    def get_move(self, move_id):
        return self.run_command("move", "status", move_id)

    def wait_for_state(self, move_id, state):
        wait_until(f"move {move_id} in state {state}", lambda: self.get_move(move_id)["state"] == state)

    def get_follower(self, group_id):
        group = next(group for group in self.run_command("status")["groups"] if group["id"] == group_id)
        return next(node["id"] for node in group["nodes"] if node["id"] != group["leader_node_id"])

    def read_metric(self, node_id, pattern):
        """Returns the value of the first metric that matches pattern, or 0 while the node does not report it."""
        try:
            with urllib.request.urlopen(f"http://{self.nodes[node_id]['http_address']}/metrics") as response:
                match = re.search(rf"^{pattern}\S* (\S+)$", response.read().decode(), re.MULTILINE)
        except OSError:
            return 0
        return float(match[1]) if match else 0

    def kill_node(self, node_id):
        os.kill(self.nodes[node_id].pop("pid"), signal.SIGKILL)

    def start_node(self, node_id):
        with open(self.nodes[node_id]["log_file"], "ab") as log:
            self.processes.append(subprocess.Popen(self.nodes[node_id]["command"], stdout=log, stderr=log))
        self.nodes[node_id]["pid"] = self.processes[-1].pid

    def kill_all_nodes(self):
        for node_id in [node_id for node_id, node in self.nodes.items() if "pid" in node]:
            self.kill_node(node_id)
        for process in self.processes:
            process.terminate()
            process.wait()


def prepare_backups(cluster):
    """Splits a partition across both groups, backs it up twice, and returns the records of the second backup."""
    cluster.create_partition("split", 1, 100)
    cluster.run_command("partition", "set", "split", "--atomic-prefix", "key")
    cluster.run_command("partition", "split", "split", "--at", "key/000050", "--to", 2)
    for _ in range(2):
        cluster.change_records("split")
        cluster.run_command("backup", "create", "split", cluster.directory / "backups")
    return dict(cluster.records["split"])


def prepare_state(cluster):
    """Starts the moves and the repair, and returns the content of expected.json."""
    backup_records = prepare_backups(cluster)
    for name, group, record_count in [("kept", 1, 300), ("copying", 1, 1000), ("paused", 1, 600), ("queued", 1, 100),
                                      ("ready", 2, 300), ("dropped", 2, 100)]:
        cluster.create_partition(name, group, record_count)
    cluster.run_command("partition", "drop", "dropped", "--yes")
    del cluster.records["dropped"]

    moves = {"kept": cluster.start_move("kept", 2, "--keep-source", ONE_CENTURY)}
    cluster.wait_for_state(moves["kept"], "completed")
    moves["ready"] = cluster.start_move("ready", 1, "--cutover", "manual")
    cluster.wait_for_state(moves["ready"], "ready")
    for name in "paused", "copying":
        moves[name] = cluster.start_move(name, 2, "--max-rate", "20KB/s")
        wait_until("a copied chunk", lambda: cluster.get_move(moves[name])["copied_bytes"] > 0)
        cluster.run_command("move", "pause", moves[name])
        cluster.wait_for_state(moves[name], "paused")

    # The follower misses a new partition, changes to the others, and so much of the log that it needs a repair.
    follower = cluster.get_follower(2)
    cluster.kill_node(follower)
    cluster.create_partition("repaired", 2, 1500)
    for name in cluster.records:
        cluster.change_records(name)
    for round_number in range(8):
        # Compressible values keep the archive small.
        cluster.put_records("repaired", range(1500, 2000), value=str(round_number) * 200)
        time.sleep(0.5)
    cluster.start_node(follower)
    wait_until("a repair that has received 100 KB",
               lambda: cluster.read_metric(follower, r'bulkmover_received_bytes_total\S*purpose="repair"') > 100_000)

    cluster.run_command("move", "resume", moves["copying"])
    moves["queued"] = cluster.start_move("queued", 2)
    # Only the Raft logs hold these writes.
    for name in cluster.records:
        cluster.change_records(name)
    for name in "copying", "paused", "queued", "ready":
        if (state := cluster.get_move(moves[name])["state"]) != name:
            sys.exit(f"the move of partition {name} is in state {state}")
    return {"move_ids": moves, "repairing_node_id": follower, "records": cluster.records,
            "backup_records": backup_records}


def main():
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory)
        cluster = Cluster(os.path.abspath(sys.argv[1]), directory)
        try:
            expected = prepare_state(cluster)
        finally:
            cluster.kill_all_nodes()
        with zipfile.ZipFile(sys.argv[2], "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
            archive.writestr("expected.json", json.dumps(expected))
            for path in [directory / "layout.json", *sorted(directory.glob("node-*/**/*")),
                         *sorted(directory.glob("backups/**/*"))]:
                archive.write(path, path.relative_to(directory))


if __name__ == "__main__":
    main()
