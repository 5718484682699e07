// Package webui serves the read-only status page. The server renders it with html/template, which
// escapes every value, and a short script fetches it again every 2 seconds. It uses no external asset.
package webui

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"fmt"
	"html/template"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/base/statustext"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
	"github.com/porchester-graph/bulkmover/internal/server/balancer"
)

const (
	statusTimeout = 4 * time.Second
	// The page lists at most this many open moves, and ended ones.
	maxOpenMoves  = 200
	maxEndedMoves = 10
	// It lists at most this many proposals of the balancer, and of its recent actions.
	maxBalancerActions = 10
	// partitionsPerPage bounds the calls to the data groups that one refresh causes.
	partitionsPerPage = 50

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; " +
		"img-src data:; frame-ancestors 'none'"
)

//go:embed page.html static
var files embed.FS

var pageTemplate = template.Must(template.New("page.html").Funcs(template.FuncMap{
	"describeAction":     balancer.DescribeAction,
	"describeBalancer":   balancer.DescribeStatus,
	"describeSettings":   balancer.DescribeSettings,
	"formatActionState":  balancer.FormatState,
	"describeHealth":     statustext.DescribeHealth,
	"describeLimit":      statustext.DescribeLimit,
	"describeRole":       statustext.DescribeRole,
	"listProblems":       statustext.ListClusterProblems,
	"formatInteger":      func(value uint64) string { return humanize.Comma(int64(value)) },
	"escapeText":         textformat.EscapeText,
	"formatBytes":        humanize.Bytes,
	"formatByteRate":     textformat.FormatByteRate,
	"formatLatency":      textformat.FormatLatency,
	"formatMilliseconds": textformat.FormatMilliseconds,
	"formatCount":        formatCount,
	"formatRangeLabel":   messagepb.FormatRangeLabel,
	"formatName":         formatName,
	"formatPercent":      func(fraction float64) string { return fmt.Sprintf("%d%%", int(100*fraction)) },
	"formatTime": func(unixMs int64) string {
		return time.UnixMilli(unixMs).UTC().Format("2006-01-02 15:04:05 UTC")
	},
}).ParseFS(files, "page.html"))

func formatCount(perSecond float64) string {
	if perSecond < 1 {
		return textformat.FormatRequestRate(perSecond)
	}
	return humanize.Comma(int64(perSecond))
}

// formatName quotes a name whose spaces a browser would hide, and keeps those from collapsing.
func formatName(name string) string {
	if name != strings.Trim(name, " ") || strings.Contains(name, "  ") {
		return strings.ReplaceAll(strconv.Quote(name), " ", "\u00a0")
	}
	return textformat.EscapeText(name)
}

type page struct {
	// Error is set in place of the other fields if the control group did not answer.
	Error                 error
	Cluster               *bulkmoverpb.ClusterStatus
	UpdatedUnixMs         int64
	OpenMoves, EndedMoves []*bulkmoverpb.Move
	// Partitions begins at StartName. NextStartName is "" on the last page.
	Partitions               []*bulkmoverpb.Partition
	StartName, NextStartName string
	PartitionError           error
	// Balancer is nil if BalancerError is set. BalancerActions has its first proposals, and its recent actions.
	Balancer        *bulkmoverpb.BalancerStatus
	BalancerActions []*bulkmoverpb.BalancerAction
	BalancerError   error
	// Chart is nil until the group has two samples.
	ChartGroupID  uint64
	Chart         *chart
	HasChartGroup bool
}

// Register adds the page and its files to mux.
func Register(mux *http.ServeMux, admin bulkmoverpb.AdminClient) {
	mux.Handle("GET /static/{file}", http.FileServerFS(files))
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		groupID, err := strconv.ParseUint(cmp.Or(request.FormValue("group"), "0"), 10, 64)
		if err != nil {
			http.Error(writer, "the group parameter is not a group ID", http.StatusBadRequest)
			return
		}
		content, err := fetchPage(request.Context(), admin, groupID, request.FormValue("from"))
		statusCode := http.StatusOK
		if err != nil {
			content, statusCode = &page{Error: err}, http.StatusServiceUnavailable
		}
		var body bytes.Buffer
		if err := pageTemplate.Execute(&body, content); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		writer.Header().Set("Content-Type", "text/html; charset=utf-8")
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("Cache-Control", "no-store")
		writer.WriteHeader(statusCode)
		_, _ = body.WriteTo(writer)
	})
}

// fetchPage charts the group with groupID or, if that is 0, the destination of the first move on the page.
func fetchPage(ctx context.Context, admin bulkmoverpb.AdminClient, groupID uint64, startName string) (*page, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	listed, err := admin.ListMoves(ctx, &bulkmoverpb.ListMovesRequest{MaxEndedCount: maxEndedMoves})
	if err != nil {
		return nil, err
	}
	content := &page{StartName: startName, UpdatedUnixMs: time.Now().UnixMilli()}
	var listing sync.WaitGroup
	defer listing.Wait()
	listing.Go(func() { content.fetchPartitions(ctx, admin) })
	listing.Go(func() { content.fetchBalancer(ctx, admin) })
	for _, move := range listed.Moves {
		if client.HasEnded(move) {
			content.EndedMoves = append(content.EndedMoves, move)
		} else if len(content.OpenMoves) < maxOpenMoves {
			content.OpenMoves = append(content.OpenMoves, move)
		}
	}
	slices.Reverse(content.EndedMoves)
	slices.SortStableFunc(content.EndedMoves, func(a, b *bulkmoverpb.Move) int {
		return cmp.Compare(b.EndedUnixMs, a.EndedUnixMs)
	})
	for _, move := range slices.Concat(content.OpenMoves, content.EndedMoves) {
		groupID = cmp.Or(groupID, move.DestinationGroup)
	}
	content.ChartGroupID = cmp.Or(groupID, 1)
	if content.Cluster, err = admin.GetStatus(ctx,
		&bulkmoverpb.GetStatusRequest{HistoryGroup: content.ChartGroupID}); err != nil {
		return nil, err
	}
	content.HasChartGroup = slices.ContainsFunc(content.Cluster.Groups,
		func(group *bulkmoverpb.GroupStatus) bool { return group.Id == content.ChartGroupID })
	content.Chart = newChart(content.Cluster.LoadHistory)
	return content, nil
}

// fetchPartitions records a failure in the page, so that a slow group does not hide the rest of the status.
func (p *page) fetchPartitions(ctx context.Context, admin bulkmoverpb.AdminClient) {
	listed, err := admin.ListPartitions(ctx, &bulkmoverpb.ListPartitionsRequest{
		AllowUnavailable: true, StartName: strings.ToValidUTF8(p.StartName, ""), MaxCount: partitionsPerPage + 1,
	})
	p.Partitions, p.PartitionError = listed.GetPartitions(), err
	if len(p.Partitions) > partitionsPerPage {
		p.Partitions, p.NextStartName = p.Partitions[:partitionsPerPage], p.Partitions[partitionsPerPage].Name
	}
}

// fetchBalancer records a failure in the page, as fetchPartitions does.
func (p *page) fetchBalancer(ctx context.Context, admin bulkmoverpb.AdminClient) {
	p.Balancer, p.BalancerError = admin.GetBalancerStatus(ctx, &bulkmoverpb.Empty{})
	for _, actions := range [][]*bulkmoverpb.BalancerAction{p.Balancer.GetProposedActions(), p.Balancer.GetRecentActions()} {
		p.BalancerActions = append(p.BalancerActions, actions[:min(len(actions), maxBalancerActions)]...)
	}
}
