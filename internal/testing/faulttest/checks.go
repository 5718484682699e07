package faulttest

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
)

const membersPerGroup = 3

// verifyPartition rescans the replicas, and ends the run if one that answers differs.
func (r *run) verifyPartition(ctx context.Context, partition *testPartition) (*bulkmoverpb.Verification, error) {
	verification, err := r.admin.VerifyPartition(ctx, &bulkmoverpb.PartitionRequest{Name: partition.name})
	parts := verification.GetRanges()
	if len(parts) == 0 {
		parts = []*bulkmoverpb.Verification{verification}
	}
	for _, part := range parts {
		for _, replica := range part.GetReplicas() {
			if replica.Error != "" {
				continue
			}
			r.addCount(sectionRequests, "replica rescans", 1)
			if replica.Digest != part.Digest {
				r.fail(fmt.Errorf("the replicas of partition %s differ: %v", partition.name, part))
			}
		}
	}
	return verification, err
}

func (r *run) checkReplicasCurrent(ctx context.Context) error {
	status, err := r.admin.GetStatus(ctx, &bulkmoverpb.GetStatusRequest{})
	if len(status.GetMoves()) > 0 {
		return fmt.Errorf("these moves have not ended: %v", status.Moves)
	}
	for _, group := range status.GetGroups() {
		for _, node := range group.Nodes {
			if !node.Voter || !node.Current || len(group.Nodes) != membersPerGroup {
				return fmt.Errorf("group %d has the members %v", group.Id, group.Nodes)
			}
		}
	}
	for _, node := range r.nodes.listAllMembers() {
		err = errors.Join(err, checkReady(ctx, node))
	}
	return err
}

// checkHistories saves the single-key operations to history.json, and checks them with Porcupine.
func (r *run) checkHistories() error {
	merged := &history.History{Version: history.FormatVersion}
	for _, partition := range r.partitions {
		merged.Operations = append(merged.Operations, partition.history.Operations...)
	}
	for outcome, count := range merged.CountOutcomes() {
		r.addCount(sectionRequests, "single-key "+string(outcome), count)
	}
	content, err := json.Marshal(merged)
	if err == nil {
		err = os.WriteFile(r.getPath("history.json"), content, 0o644)
	}
	if err != nil {
		return err
	}
	return merged.Check(progressTimeout, 0)
}

// checkFinalContent compares `bulkmover export` with the model, and the digest of the export with the
// rescan of every replica.
func (r *run) checkFinalContent(partition *testPartition) error {
	var verification *bulkmoverpb.Verification
	if err := r.waitUntil("every replica of "+partition.name+" is rescanned", func(ctx context.Context) (err error) {
		if verification, err = r.verifyPartition(ctx, partition); err == nil &&
			(!verification.Consistent || len(verification.Replicas) != membersPerGroup*len(partition.listRanges())) {
			err = fmt.Errorf("the result is {%v}", verification)
		}
		return err
	}); err != nil {
		return err
	}
	checkRecords := partition.model.beginRead(0, len(partition.model.rows))
	records, err := r.exportPartition(partition.name)
	if err != nil {
		return err
	}
	if digest := computeDigest(records); digest != verification.Digest {
		return fmt.Errorf("the export of %s has digest %s; its replicas have %s",
			partition.name, digest, verification.Digest)
	}
	if err := checkRecords(skipHistoryRecords(records)); err != nil {
		return fmt.Errorf("the export of %s differs from the model: %w", partition.name, err)
	}
	return nil
}

// skipHistoryRecords returns the model's part of a partition's records, which are in key order.
func skipHistoryRecords(records []*bulkmoverpb.Record) []*bulkmoverpb.Record {
	for len(records) > 0 && bytes.HasPrefix(records[0].Key, []byte(historyKeyPrefix)) {
		records = records[1:]
	}
	if last := len(records) - 1; last >= 0 && string(records[last].Key) == trailingCounterKey {
		return records[:last]
	}
	return records
}

// runCommand returns the standard output of the command line, which gets the cluster's endpoints.
func (r *run) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, r.config.Binary, arguments...)
	command.Env = append(os.Environ(), "BULKMOVER_ENDPOINTS="+strings.Join(r.cluster.GetEndpoints(), ","))
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%q: %w: %s", arguments, err, &stderr)
	}
	return output, nil
}

func (r *run) exportPartition(name string) (records []*bulkmoverpb.Record, err error) {
	output, err := r.runCommand(r.ctx, "export", name)
	if err != nil {
		return nil, err
	}
	for line := range bytes.Lines(output) {
		var record struct{ Key, Value string }
		if err := json.Unmarshal(line, &record); err != nil {
			return nil, fmt.Errorf("export %s: %w", name, err)
		}
		records = append(records, &bulkmoverpb.Record{Key: []byte(record.Key), Value: []byte(record.Value)})
	}
	return records, nil
}

// computeDigest implements the documented formula, and deliberately shares no code with the store.
func computeDigest(records []*bulkmoverpb.Record) string {
	var high, low, carry uint64
	for _, record := range records {
		hash := xxh3.Hash128(append(append(binary.BigEndian.AppendUint32(nil, uint32(len(record.Key))), record.Key...),
			record.Value...))
		low, carry = bits.Add64(low, hash.Lo, 0)
		high += hash.Hi + carry
	}
	return fmt.Sprintf("%016x%016x", high, low)
}

// checkDirectoriesClean requires no staged file, and one store for each range of a node's group.
func (r *run) checkDirectoriesClean(context.Context) error {
	storeCounts := map[uint64]int{0: 1}
	for _, partition := range r.partitions {
		for _, part := range partition.listRanges() {
			storeCounts[part.group.Load()]++
		}
	}
	for _, node := range r.nodes.listAllMembers() {
		if staged := listFiles(filepath.Join(node.DataDirectory, "staging")); len(staged) > 0 {
			return fmt.Errorf("node %d has %d staged files, such as %s", node.ID, len(staged), staged[0])
		}
		if stores, err := os.ReadDir(filepath.Join(node.DataDirectory, "stores")); err != nil ||
			len(stores) != storeCounts[node.Group] {
			return errors.Join(err,
				fmt.Errorf("node %d has the stores %v; expected %d", node.ID, stores, storeCounts[node.Group]))
		}
	}
	return nil
}

// checkLogs counts the recoveries in the nodes' logs, and requires that the faults caused each kind.
func (r *run) checkLogs() error {
	texts := []string{"repair finished", "restored a catalog snapshot", "will join its group"}
	for _, node := range r.cluster.GetNodes() {
		content, err := os.ReadFile(node.LogFile)
		if err != nil {
			return err
		}
		if bytes.Contains(content, []byte("WARNING: DATA RACE")) {
			return fmt.Errorf("%s reports a data race", node.LogFile)
		}
		for _, text := range texts {
			r.addCount(sectionRecoveries, text, bytes.Count(content, []byte(text)))
		}
	}
	if missing := r.listMissing(sectionRecoveries, texts); len(missing) > 0 {
		return fmt.Errorf("no node has logged %q", missing)
	}
	return nil
}
