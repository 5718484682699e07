// Package repository is the format of backups. It writes, lists, reads and prunes them, and needs no cluster.
//
// A location has these objects. KEY derives from a partition's name, and ID identifies one run of a writer.
//
//	manifests/KEY/ID.manifest   a finished backup
//	unfinished/KEY/ID.manifest  the checkpoint of a run
//	files/KEY/ID/CHECKSUM.sst   a chunk or a change batch, as a move sends it
//	unreferenced/KEY/ID.txt     the files that a Prune found in no manifest
//
// A manifest lists all files of its backup, those of earlier runs included. No object is shared between two writers,
// and there is no index, so any number of processes can use a location. prune.go has the rules that keep that safe.
package repository

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// Manifest describes one backup.
type Manifest = clusterpb.BackupManifest

const (
	// FormatVersion covers the layout, the manifest and the format of tables.
	FormatVersion = 1
	// A manifest is manifestMagic, the format version and the size of the message as big-endian uint32, a BackupManifest,
	// and the SHA-256 of all that.
	manifestMagic       = "bulkmover backup"
	manifestHeaderBytes = len(manifestMagic) + 8
	maxManifestBytes    = 1 << 30
	// MaxFileBytes bounds a chunk or a change batch.
	MaxFileBytes = 128 << 20

	finishedDirectory, unfinishedDirectory, filesDirectory = "manifests", "unfinished", "files"
	orphansDirectory                                       = "unreferenced"
	manifestSuffix                                         = ".manifest"
)

// ErrDamaged marks the error for a backup that no repetition can read.
var ErrDamaged = errors.New("the backup is damaged")

// ErrPruned marks the error for a backup that was deleted after its manifest had been read.
var ErrPruned = errors.New("the backup has been pruned meanwhile")

var (
	idPattern         = regexp.MustCompile(`^[0-9]{8}-[0-9]{6}\.[0-9]{6}-[0-9a-f]{8}$`)
	unsafeNamePattern = regexp.MustCompile(`[^a-z0-9]+`)
)

func newDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, arguments...))
}

const idTimeLayout = "20060102-150405.000000"

// newID returns the ID of a run that begins at startedAt.
func newID(startedAt time.Time) string {
	var suffix [4]byte
	_, _ = rand.Read(suffix[:]) // It never fails.
	return fmt.Sprintf("%s-%x", startedAt.UTC().Format(idTimeLayout), suffix)
}

// formatPartitionKey returns a path element that is valid in any location, and that no other partition has.
func formatPartitionKey(partition string) string {
	readable := strings.Trim(unsafeNamePattern.ReplaceAllString(strings.ToLower(partition), "_"), "_")
	checksum := sha256.Sum256([]byte(partition))
	return fmt.Sprintf("%s.%x", "p_"+readable[max(len(readable)-32, 0):], checksum[:10])
}

func formatManifestName(directory, partition, id string) string {
	return directory + "/" + formatPartitionKey(partition) + "/" + id + manifestSuffix
}

func formatRunDirectory(partition, id string) string {
	return filesDirectory + "/" + formatPartitionKey(partition) + "/" + id
}

func formatFileName(partition string, file *clusterpb.BackupFile) string {
	return formatRunDirectory(partition, file.RunId) + "/" + file.File.FormatChecksum() + ".sst"
}

// GetSummary returns the summary of the whole partition. Its version is the sum of those of the ranges.
func GetSummary(manifest *Manifest) *clusterpb.Summary {
	total := &clusterpb.Summary{}
	for _, backedUp := range manifest.Ranges {
		total.Add(backedUp.Summary)
		total.Version += backedUp.Summary.GetVersion()
	}
	return total
}

// SumFileBytes returns the size of the chunks and of the change batches of ranges.
func SumFileBytes(ranges ...*clusterpb.BackupRange) (chunkBytes, changeBytes uint64) {
	for _, backedUp := range ranges {
		for _, file := range backedUp.Files {
			if file.ChunkRange != nil {
				chunkBytes += file.File.GetSize()
			} else {
				changeBytes += file.File.GetSize()
			}
		}
	}
	return chunkBytes, changeBytes
}

// GetCoverage returns the keys for which backedUp has a chunk.
func GetCoverage(backedUp *clusterpb.BackupRange) keyrange.Set {
	var chunkRanges []*clusterpb.KeyRange
	for _, file := range backedUp.Files {
		if file.ChunkRange != nil {
			chunkRanges = append(chunkRanges, file.ChunkRange)
		}
	}
	return keyrange.Add(nil, chunkRanges...)
}

func encodeManifest(manifest *Manifest) ([]byte, error) {
	message, err := proto.MarshalOptions{Deterministic: true}.Marshal(manifest)
	if err != nil {
		return nil, err
	}
	if len(message) > maxManifestBytes-manifestHeaderBytes-sha256.Size {
		return nil, fmt.Errorf("the manifest has %d bytes; the limit is %d", len(message), maxManifestBytes)
	}
	return frameManifest(FormatVersion, message), nil
}

func frameManifest(version uint32, message []byte) []byte {
	encoded := binary.BigEndian.AppendUint32([]byte(manifestMagic), version)
	encoded = append(binary.BigEndian.AppendUint32(encoded, uint32(len(message))), message...)
	checksum := sha256.Sum256(encoded)
	return append(encoded, checksum[:]...)
}

// decodeManifest returns only a manifest that checkManifest accepts.
func decodeManifest(encoded []byte, isFinished bool) (*Manifest, error) {
	if len(encoded) < manifestHeaderBytes {
		return nil, newDamageError("the manifest is truncated: it has %d bytes", len(encoded))
	}
	if !bytes.HasPrefix(encoded, []byte(manifestMagic)) {
		return nil, newDamageError("the manifest does not begin with %q", manifestMagic)
	}
	if version := binary.BigEndian.Uint32(encoded[len(manifestMagic):]); version > FormatVersion {
		return nil, fmt.Errorf("the backup has format version %d, and needs a newer release; this one reads up to version %d",
			version, FormatVersion)
	}
	checkedBytes := uint64(manifestHeaderBytes) + uint64(binary.BigEndian.Uint32(encoded[len(manifestMagic)+4:]))
	if expectedBytes := checkedBytes + sha256.Size; uint64(len(encoded)) < expectedBytes {
		return nil, newDamageError("the manifest is truncated: it has %d of %d bytes", len(encoded), expectedBytes)
	}
	if checksum := sha256.Sum256(encoded[:checkedBytes]); !bytes.Equal(checksum[:], encoded[checkedBytes:]) {
		return nil, newDamageError("the manifest does not match its checksum")
	}
	manifest := &Manifest{}
	err := proto.Unmarshal(encoded[manifestHeaderBytes:checkedBytes], manifest)
	if err == nil {
		err = checkManifest(manifest, isFinished)
	}
	if err != nil {
		return nil, newDamageError("the manifest is invalid: %w", err)
	}
	return manifest, nil
}

// checkManifest returns an error unless the chunks of each range are disjoint and within its bounds, and the ranges
// are disjoint. In a finished backup, each key must be in exactly one chunk.
func checkManifest(manifest *Manifest, isFinished bool) error {
	if !idPattern.MatchString(manifest.Id) {
		return fmt.Errorf("its ID is %.64q", manifest.Id)
	}
	if err := bulkmoverpb.ValidatePartitionName(manifest.Partition); err != nil {
		return err
	}
	if err := manifest.AtomicPrefix.Validate(); err != nil && manifest.AtomicPrefix != nil {
		return err
	}
	var bounds []*clusterpb.KeyRange
	for _, backedUp := range manifest.Ranges {
		if backedUp.Bounds == nil || isFinished && backedUp.Summary == nil {
			return errors.New("a range lacks its bounds or its summary")
		}
		var chunkRanges []*clusterpb.KeyRange
		for _, file := range backedUp.Files {
			if size := file.File.GetSize(); file.File == nil && file.ChunkRange == nil ||
				file.File != nil && (size == 0 || size > MaxFileBytes || !idPattern.MatchString(file.RunId)) {
				return fmt.Errorf("a file has %d bytes and the run ID %.64q", size, file.RunId)
			}
			if len(file.File.GetInlineData()) > 0 {
				return errors.New("a file has inline data")
			}
			if file.ChunkRange != nil {
				chunkRanges = append(chunkRanges, file.ChunkRange)
			}
		}
		if err := checkDivision(backedUp.Bounds, chunkRanges, backedUp.Summary != nil); err != nil {
			return fmt.Errorf("its chunks %w", err)
		}
		bounds = append(bounds, backedUp.Bounds)
	}
	if err := checkDivision(&clusterpb.KeyRange{}, bounds, isFinished); err != nil {
		return fmt.Errorf("its ranges %w", err)
	}
	return nil
}

// checkDivision sorts parts, and returns an error unless they are disjoint and within whole, and cover it if isComplete.
func checkDivision(whole *clusterpb.KeyRange, parts []*clusterpb.KeyRange, isComplete bool) error {
	sortByStart(parts, func(part *clusterpb.KeyRange) *clusterpb.KeyRange { return part })
	for index, part := range parts {
		if keyrange.IsEmpty(part) || !keyrange.Contains(keyrange.Set{whole}, part) || keyrange.Overlaps(parts[max(index-1, 0):index], part) {
			return fmt.Errorf("include [%.64q, %.64q), which is empty, out of bounds or covered twice", part.Start, part.End)
		}
	}
	if gaps := keyrange.Subtract(keyrange.Set{whole}, keyrange.Add(nil, parts...)...); isComplete && len(gaps) > 0 {
		return fmt.Errorf("lack the keys [%.64q, %.64q)", gaps[0].Start, gaps[0].End)
	}
	return nil
}
