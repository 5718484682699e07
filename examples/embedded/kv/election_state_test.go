package kv

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

func TestElectionStateSurvivesAnUpgradeAndIsVerified(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	path, candidateKey := filepath.Join(config.Directory, "log"), []byte("LastVoteCand")
	earlierLog, err := raftboltdb.NewBoltStore(path)
	requireNoError(t, err)
	requireNoError(t, errors.Join(
		earlierLog.SetUint64(currentTermKey, 7), earlierLog.Set(candidateKey, []byte("peer")), earlierLog.Close()))
	for _, expectedTerm := range []uint64{7, 8} {
		node, err := OpenNode(config)
		requireNoError(t, err)
		term, termError := node.Log.GetUint64(currentTermKey)
		candidate, candidateError := node.Log.Get(candidateKey)
		if term != expectedTerm || string(candidate) != "peer" {
			t.Errorf("the log has term %d and a vote for %q, expected %d and peer", term, candidate, expectedTerm)
		}
		requireNoError(t, errors.Join(
			termError, candidateError, node.Log.SetUint64(currentTermKey, 8), node.Log.Close(), node.Database.Close()))
	}
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	for _, text := range []string{"ElectionState", "AAAAAAAAAAg=" /* term 8 in Base64 */} {
		requireNoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte(text), bytes.ToUpper([]byte(text))), 0o600))
		_, err := OpenNode(config)
		requireRecoverySteps(t, err, replacementSteps)
	}
}
