package replica

import (
	"errors"
	"fmt"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
)

const metadataFormatVersion = 1

func (r *Replica) getLogDirectory() string { return r.config.FS.PathJoin(r.config.Directory, "log") }

// openLog opens the log and returns its metadata. An empty log, or one without a manifest, gets a new replica ID.
func (r *Replica) openLog() (metadata *clusterpb.ReplicaMetadata, proof admission.Proof, err error) {
	r.log, err = raftlog.Open(r.config.FS, r.getLogDirectory())
	if errors.Is(err, raftlog.ErrCorrupt) || errors.Is(err, syscall.EIO) {
		r.logger.Error("the Raft log is corrupt; the node will repair it, or join its group as a new replica", "error", err)
		err = r.openDamagedLog(err)
	}
	if err != nil {
		return nil, proof, err
	}
	metadata = &clusterpb.ReplicaMetadata{
		FormatVersion: metadataFormatVersion, ReplicaId: newReplicaID(r.config.NodeID),
	}
	data := r.log.GetMetadata()
	if r.isLogNew = data == nil; r.isLogNew {
		advanceLogGeneration(metadata)
		metadata.SyncMarkerPath = []byte(r.config.SyncMarker.GetPath())
		proof.IsProven = true
		err = writeMetadata(r.log, metadata)
	} else if err = proto.Unmarshal(data, metadata); err == nil && metadata.FormatVersion != metadataFormatVersion {
		err = fmt.Errorf("replica metadata has format version %d; this binary reads version %d",
			metadata.FormatVersion, metadataFormatVersion)
	} else if err == nil && r.logDamage == nil {
		proof, err = r.classifyOpenedLog(metadata)
	}
	if err != nil {
		return nil, proof, errors.Join(err, r.log.Close())
	}
	return metadata, proof, nil
}

// openDamagedLog opens the log read-only, or replaces it if not even its replica ID is left.
func (r *Replica) openDamagedLog(cause error) (err error) {
	r.log, err = raftlog.OpenDamaged(r.config.FS, r.getLogDirectory())
	switch {
	case errors.Is(err, raftlog.ErrCorrupt):
		return r.replaceLog()
	case err == nil && r.log.GetMetadata() == nil:
		return errors.Join(r.log.Close(), r.replaceLog())
	case err == nil && r.hasStorePastLog():
		cause = fmt.Errorf("%w; %w", cause, errStorePastDamage)
	}
	r.logDamage = cause
	return err
}

// replaceLog renames the closed log to log.discarded, for inspection, and opens an empty one.
func (r *Replica) replaceLog() (err error) {
	fs, discarded := r.config.FS, r.getLogDirectory()+".discarded"
	if err = fs.RemoveAll(discarded); err == nil {
		err = fs.Rename(r.getLogDirectory(), discarded)
	}
	if err == nil {
		err = durablefs.SyncDirectory(fs, r.config.Directory)
	}
	if err == nil {
		r.log, err = raftlog.Open(fs, r.getLogDirectory())
	}
	return err
}

// saveMetadata makes the current metadata durable, and with it every earlier append.
func (r *Replica) saveMetadata() error {
	r.metadataMutex.Lock()
	defer r.metadataMutex.Unlock()
	return writeMetadata(r.log, r.peers.getMetadata())
}

func writeMetadata(log *raftlog.Log, metadata *clusterpb.ReplicaMetadata) error {
	data, err := proto.Marshal(metadata)
	if err == nil {
		err = log.SetMetadata(data)
	}
	if err == nil {
		err = log.Sync()
	}
	return err
}

// discardObsoleteLog replaces the closed log with an empty one for the new replica ID.
func (r *Replica) discardObsoleteLog() error {
	if err := r.replaceLog(); err != nil {
		return err
	}
	return errors.Join(r.markLogProven(), r.log.Close())
}
