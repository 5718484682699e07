package cli

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
	"github.com/porchester-graph/bulkmover/internal/server/keysample"
	"github.com/porchester-graph/bulkmover/internal/server/rebalance"
)

// sampledRangeCount is the number of the most requested ranges that "top --keys" watches.
const sampledRangeCount = keysample.MaxConcurrentSamples / 2

type topKeysView struct {
	Keys []hotKeyView `json:"keys"`
	// Prefixes covers the partitions whose atomic prefix can have several keys.
	Prefixes []hotKeyView `json:"prefixes"`
}

type hotKeyView struct {
	Partition string `json:"partition"`
	// Key is absent unless the key is UTF-8.
	Key               string  `json:"key,omitempty"`
	KeyBase64         string  `json:"key_base64"`
	RequestsPerSecond float64 `json:"requests_per_second"`
	// RangeShare is the fraction of the requests of the key's range.
	RangeShare float64 `json:"range_share"`

	key []byte
}

func (in *invocation) fetchTopKeysView(limit int) (view topKeysView, _ error) {
	cluster, err := in.client.Admin().GetStatus(in.ctx, &bulkmoverpb.GetStatusRequest{})
	if err != nil {
		return view, err
	}
	if err := clusterpb.CheckClusterVersion(cluster.Groups[0].GetActiveVersion(), clusterpb.ClusterVersion5, "key sampling"); err != nil {
		return view, err
	}
	var ranges []*bulkmoverpb.Partition
	for _, group := range cluster.Groups[1:] {
		ranges = append(ranges, group.HotPartitions...)
	}
	ranges = selectMostLoaded(ranges, rebalance.Requests, sampledRangeCount)
	samples := make([]*bulkmoverpb.KeySample, len(ranges))
	calls, ctx := errgroup.WithContext(in.ctx)
	for index, part := range ranges {
		calls.Go(func() (err error) {
			samples[index], err = in.client.Admin().SampleKeys(ctx, &bulkmoverpb.SampleKeysRequest{Name: part.Name})
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return view, err
	}
	for index, sample := range samples {
		view.Keys = append(view.Keys, newHotKeyViews(ranges[index].Name, sample.Keys)...)
		if prefix := sample.AtomicPrefix; prefix.GetLength() > 0 || len(prefix.GetDelimiter()) > 0 {
			view.Prefixes = append(view.Prefixes, newHotKeyViews(ranges[index].Name, keysample.SumByPrefix(sample.Keys, prefix))...)
		}
	}
	return topKeysView{selectHottestKeys(view.Keys, limit), selectHottestKeys(view.Prefixes, limit)}, nil
}

func newHotKeyViews(rangeName string, keys []*bulkmoverpb.KeySample_Key) []hotKeyView {
	total := keysample.SumRates(keys)
	return mapSlice(keys, func(key *bulkmoverpb.KeySample_Key) hotKeyView {
		view := hotKeyView{
			Partition: messagepb.GetPartitionName(rangeName), key: key.Key, KeyBase64: base64.StdEncoding.EncodeToString(key.Key),
			RequestsPerSecond: key.RequestsPerSecond, RangeShare: key.RequestsPerSecond / total,
		}
		if utf8.Valid(key.Key) {
			view.Key = string(key.Key)
		}
		return view
	})
}

func selectHottestKeys(keys []hotKeyView, limit int) []hotKeyView {
	slices.SortStableFunc(keys, func(a, b hotKeyView) int { return cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond) })
	return append([]hotKeyView{}, keys[:min(len(keys), cmp.Or(limit, len(keys)))]...)
}

func (v topKeysView) writeTables(table *textTable) {
	addRows := func(title string, keys []hotKeyView) {
		table.addRow("PARTITION", title, "REQUESTS/S", "OF RANGE")
		for _, key := range keys {
			table.addRow(key.Partition, fmt.Sprintf("%.64s", key.key), textformat.FormatRequestRate(key.RequestsPerSecond),
				fmt.Sprintf("%.1f%%", 100*key.RangeShare))
		}
	}
	if len(v.Keys) == 0 {
		table.addLine("No partition has load.")
		return
	}
	if addRows("KEY", v.Keys); len(v.Prefixes) > 0 {
		table.addRow()
		addRows("PREFIX", v.Prefixes)
	}
}
