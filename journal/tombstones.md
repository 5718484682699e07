# Bounded work after a mass delete

## Problem

One step of a Pebble iterator passes any number of tombstones, and the code counted only the records that it was shown. A prefix
scan, and the scan that prefetches a batch's records, took 42 to 204 ms after a mass delete, against 1 to 2 ms. The same held for
a full page's search for its next key. Exports and verification passed tombstones unpaced, and could not be cancelled there.

## Options

| Option | Result |
| --- | --- |
| An upper bound for the prefix | Used. It fixes only the prefix scan. |
| `NextWithLimit` up to the batch's next key | Any number of tombstones can lie between two keys. |
| One seek for each key of the batch | Bounded, but serial, whereas sparse keys are read by 16 workers. |
| End every page after a number of tombstones | Rejected: a program that scans with a limit of 1 would take an empty first page for an empty range. |
| **Count keys in `SkipPoint`, and stop by lowering the iterator's limit** | Chosen (`keyGate`). It uses only Pebble's public API, and serves all four cases. |

A scan therefore still passes the tombstones inside the range that it asks for, while its page has room. It stops if its caller has gone.

## Results

A batch of 64 keys spread over a million flushed tombstones took 31 to 49 ms before, and 0.7 to 1.4 ms after.

The gate adds a call for each exported record. `BenchmarkExportChunk/edges`, which has the smallest records, took 8.3 to 9.2 CPU s/GB
without it and 8.6 to 9.8 with it, in five alternating runs on a shared machine. The means differ by 2%.
