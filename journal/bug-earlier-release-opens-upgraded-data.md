# An earlier release opened upgraded directories, and deleted a partition

**Found by** a model-run test of the operator's tools.

**Symptom.** After a rollback of the binary, every node ran, and a partition that had been moved back was gone from all replicas.

**Cause.** Only the catalog's version had risen, and it reaches the disk with the next truncation. The earlier binary replayed log entries without the fields that it did not know.

**Fix.** A node raises `node.json` to version 2 before it opens anything else. Both earlier releases refuse that version.

**Test.** `TestOpenedDirectoryLeavesFormatVersion1`. **Cost.** A way back needs a copy from before the first start.
