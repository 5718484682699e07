package moves

import (
	"bytes"
	"errors"
	"math"
	"net/http"

	"github.com/dgraph-io/badger/v4"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"

	"example.com/embedded/kv"
)

// A store with a surplus (see checkRecords) can be neither moved nor repaired, because no copy of it matches its digest.
// An acceptance makes the leader's records the partition's. Only an operator can decide that, because another replica
// may have fewer reappeared keys. It is a write of two records without keys, whose values are the summary that it
// replaces and the new one.

func isAcceptance(records []kv.Record) bool { return len(records) == 2 && len(records[0].Key) == 0 }

// acceptRecords proposes acceptances until one has no surplus. A concurrent write voids any other.
func (h *host) acceptRecords(request *http.Request) ([]byte, error) {
	for ctx := request.Context(); ; {
		write := kv.Write{Partition: request.PathValue("partition")}
		err := h.node.ConfirmLeader(ctx)
		if err == nil {
			_, err = h.member.Read(ctx, write.Partition, math.MaxUint64, func(owned move.Store) (err error) {
				write.Records, err = owned.(*store).buildAcceptance()
				return err
			})
		}
		if err == nil {
			_, err = h.proposeEntry(ctx, write.Encode())
		}
		if err != nil || bytes.Equal(write.Records[0].Value, write.Records[1].Value) {
			return nil, convertRefusal(err)
		}
	}
}

func (s *store) buildAcceptance() ([]kv.Record, error) {
	snapshot, err := s.openView()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	surplus, _, err := readSurplus(snapshot.transaction, s.id)
	if err != nil {
		return nil, err
	}
	accepted := proto.CloneOf(snapshot.state.Summary)
	accepted.Add(surplus)
	encodedReplaced, replacedError := proto.Marshal(snapshot.state.Summary)
	encodedAccepted, acceptedError := proto.Marshal(accepted)
	return []kv.Record{{Value: encodedReplaced}, {Value: encodedAccepted}}, errors.Join(replacedError, acceptedError)
}

// applyAcceptance makes the library replace a store whose surplus is not the leader's.
func (m mutation) applyAcceptance(records []kv.Record) error {
	replaced, accepted := &clusterpb.Summary{}, &clusterpb.Summary{}
	surplus, _, err := readSurplus(m.snapshot, m.id)
	err = errors.Join(err, proto.Unmarshal(records[0].Value, replaced), proto.Unmarshal(records[1].Value, accepted))
	if err != nil || !m.next.Summary.HasSameRecords(replaced) && !accepted.HasSameRecords(replaced) {
		return err
	}
	if _, err := m.transaction.Get(newPrefix(m.id, surplusTag)); errors.Is(err, badger.ErrKeyNotFound) {
		surplus.Reset() // The snapshot still has a surplus that an earlier acceptance of this mutation has deleted.
	} else if err != nil {
		return err
	}
	leaderSurplus := subtractSummary(accepted, replaced)
	m.next.Summary.Add(leaderSurplus)
	m.next.HasWrongRecords = m.next.HasWrongRecords || !surplus.HasSameRecords(leaderSurplus)
	return m.transaction.Delete(newPrefix(m.id, surplusTag))
}
