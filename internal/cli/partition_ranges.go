package cli

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
)

// A command waits this long for the digests of ranges that were just split. Only a small range has them by then.
const exactDigestTimeout, exactDigestInterval = 500 * time.Millisecond, 25 * time.Millisecond

// boundsView has empty strings for no bound.
type boundsView struct {
	StartKeyBase64 string `json:"start_key_base64"`
	EndKeyBase64   string `json:"end_key_base64"`
}

// newBoundsView returns nil for nil.
func newBoundsView(bounds *bulkmoverpb.RangeBounds) *boundsView {
	if bounds == nil {
		return nil
	}
	return &boundsView{base64.StdEncoding.EncodeToString(bounds.StartKey), base64.StdEncoding.EncodeToString(bounds.EndKey)}
}

type rangeView struct {
	boundsView
	// Name is what logs, metrics and plans call the range.
	Name         string `json:"name"`
	Group        uint64 `json:"group"`
	Epoch        uint64 `json:"epoch"`
	Version      uint64 `json:"version"`
	KeyCount     uint64 `json:"key_count"`
	LogicalBytes uint64 `json:"logical_bytes"`
	// Digest is empty, and KeyCount and LogicalBytes are estimates, while IsDigestProvisional.
	Digest              string   `json:"digest"`
	IsDigestProvisional bool     `json:"is_digest_provisional"`
	StoredBytes         uint64   `json:"stored_bytes"`
	Load                loadView `json:"load"`
	UnavailableReason   string   `json:"unavailable_reason,omitempty"`

	bounds *bulkmoverpb.RangeBounds
}

func newRangeView(part *bulkmoverpb.Partition) rangeView {
	return rangeView{
		boundsView: *newBoundsView(cmp.Or(part.Bounds, &bulkmoverpb.RangeBounds{})), bounds: part.Bounds,
		Name: part.Name, Group: part.Group, Epoch: part.Epoch, Version: part.Version,
		KeyCount: part.KeyCount, LogicalBytes: part.LogicalBytes, Digest: part.Digest, StoredBytes: part.StoredBytes,
		Load: newLoadView(part.Load), UnavailableReason: part.UnavailableReason, IsDigestProvisional: part.IsDigestProvisional,
	}
}

// writeRanges adds nothing for a partition that is not split.
func (v partitionView) writeRanges(table *textTable) {
	if len(v.Ranges) < 2 {
		return
	}
	table.addRow()
	table.addRow("RANGE", "GROUP", "KEYS", "SIZE", "READS/S", "WRITES/S", "DIGEST")
	for _, part := range v.Ranges {
		if part.UnavailableReason != "" {
			table.addRow(part.bounds.Format(), part.Group, "-", "-", "-", "-", "unavailable: "+part.UnavailableReason)
			continue
		}
		table.addRow(part.bounds.Format(), part.Group, part.KeyCount, formatByteCount(part.LogicalBytes),
			textformat.FormatRequestRate(part.Load.ReadsPerSecond), textformat.FormatRequestRate(part.Load.WritesPerSecond),
			cmp.Or(part.Digest, "being computed; the sizes are estimates"))
	}
}

// formatGroups lists the groups that own a range, in order.
func (v partitionView) formatGroups() string {
	ids := []uint64{v.Group}
	for _, part := range v.Ranges {
		ids = append(ids, part.Group)
	}
	slices.Sort(ids)
	return strings.Join(mapSlice(slices.Compact(ids), func(id uint64) string { return fmt.Sprint(id) }), ",")
}

// fetchPartition describes a partition, after a short wait if the digest of one of its ranges is provisional.
func (in *invocation) fetchPartition(name string) (*bulkmoverpb.Partition, error) {
	return in.fetchPartitionUntil(name, time.Now().Add(exactDigestTimeout))
}

// fetchPartitionUntil is fetchPartition with a wait that ends at deadline.
func (in *invocation) fetchPartitionUntil(name string, deadline time.Time) (*bulkmoverpb.Partition, error) {
	for {
		partition, err := in.client.Admin().GetPartition(in.ctx, &bulkmoverpb.PartitionRequest{Name: name})
		if !slices.ContainsFunc(partition.GetRanges(), (*bulkmoverpb.Partition).GetIsDigestProvisional) ||
			time.Now().After(deadline) || notify.Sleep(in.ctx, exactDigestInterval) != nil {
			return partition, err
		}
	}
}

// atomicPrefixValue is the --atomic-prefix flag.
type atomicPrefixValue struct{ prefix *bulkmoverpb.AtomicPrefix }

func (v *atomicPrefixValue) String() string { return v.prefix.Format() }
func (v *atomicPrefixValue) Type() string   { return "prefix" }

func (v *atomicPrefixValue) Set(text string) (err error) {
	v.prefix, err = messagepb.ParseAtomicPrefix(text)
	return err
}

func (v *atomicPrefixValue) addFlag(cmd *cobra.Command) {
	cmd.Flags().Var(v, "atomic-prefix",
		"permit splits between prefixes, and refuse batches across them; `PREFIX` is bytes:N, until:C or key")
}

func (in *invocation) setAtomicPrefix(name string, prefix *bulkmoverpb.AtomicPrefix) (*bulkmoverpb.Partition, error) {
	partition, err := in.client.Admin().SetAtomicPrefix(in.ctx, &bulkmoverpb.SetAtomicPrefixRequest{Name: name, AtomicPrefix: prefix})
	return partition, in.explainUnsupported(clusterpb.ClusterVersion5, "an atomic prefix", err)
}

func newPartitionSetCommand() *cobra.Command {
	var value atomicPrefixValue
	cmd := newClientCommand(&cobra.Command{
		Use:   "set NAME --atomic-prefix PREFIX",
		Short: "Declare which keys of a partition stay together, which permits splits",
		Long: `Declare which keys of a partition stay in one range: those that share their first N bytes (bytes:N), or
their bytes through the first C (until:C). With "key", a split may fall anywhere.
From then on the partition refuses a batch whose keys have different prefixes, also before any split.
The prefix can be changed, but not removed.`,
		Example: `  bulkmover partition set follows --atomic-prefix until:/
  bulkmover partition set edges --atomic-prefix 'until:\x00'
  bulkmover partition set events --atomic-prefix bytes:8`,
		Args: requireArguments("NAME"),
	}, func(in *invocation) error {
		partition, err := in.setAtomicPrefix(in.arguments[0], value.prefix)
		if err != nil {
			return err
		}
		return in.printResult(newPartitionView(partition), func(table *textTable) {
			table.addLine("Partition %q has the atomic prefix %s.", partition.Name, partition.AtomicPrefix.Format())
		})
	})
	value.addFlag(cmd)
	requireFlags(cmd, "atomic-prefix")
	return cmd
}
