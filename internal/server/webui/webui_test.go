package webui

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const markup = `<script>"`

// fakeAdmin has markup in every string, and leaves out the optional messages.
type fakeAdmin struct {
	bulkmoverpb.AdminClient
	err error
}

func (a fakeAdmin) ListMoves(
	context.Context, *bulkmoverpb.ListMovesRequest, ...grpc.CallOption,
) (*bulkmoverpb.ListMovesResponse, error) {
	return &bulkmoverpb.ListMovesResponse{Moves: []*bulkmoverpb.Move{
		{Id: 1, EndedUnixMs: 2000, Progress: &bulkmoverpb.MoveProgress{
			State: bulkmoverpb.MoveState_MOVE_STATE_COMPLETED,
		}},
		{Partition: markup, DestinationGroup: 1, Progress: &bulkmoverpb.MoveProgress{
			State: bulkmoverpb.MoveState_MOVE_STATE_ABORTED, AbortReason: markup,
		}},
		{Partition: markup, DestinationGroup: 2, Progress: &bulkmoverpb.MoveProgress{
			State: bulkmoverpb.MoveState_MOVE_STATE_COPYING, LimitedBy: markup, CopiedBytes: 1e9,
			TotalBytes: 4e9, Rate: 200e6,
			Replicas: []*bulkmoverpb.MoveProgress_Replica{{NodeId: 7, CopiedBytes: 2e9}},
		}},
		{Id: 4, Progress: &bulkmoverpb.MoveProgress{State: bulkmoverpb.MoveState_MOVE_STATE_QUEUED}},
	}}, a.err
}

func (a fakeAdmin) GetStatus(
	context.Context, *bulkmoverpb.GetStatusRequest, ...grpc.CallOption,
) (*bulkmoverpb.ClusterStatus, error) {
	return &bulkmoverpb.ClusterStatus{ClusterId: markup, Groups: []*bulkmoverpb.GroupStatus{
		{
			Id: 1,
		}, {Id: 2, LeaderNodeId: 7, Nodes: []*bulkmoverpb.NodeStatus{
			{Id: 7, Address: markup},
		}, HotPartitions: []*bulkmoverpb.Partition{{Name: markup}}},
	}}, nil
}

func (a fakeAdmin) GetBalancerStatus(context.Context, *bulkmoverpb.Empty, ...grpc.CallOption) (*bulkmoverpb.BalancerStatus, error) {
	return &bulkmoverpb.BalancerStatus{
		Settings: &bulkmoverpb.BalancerSettings{}, PauseReason: markup, Notes: []string{markup},
		RecentActions: []*bulkmoverpb.BalancerAction{{Partition: markup, Reason: markup, Failure: markup, UnixMs: 1}},
	}, nil
}

// ListPartitions returns a full page from the start, and fails for any later one.
func (a fakeAdmin) ListPartitions(
	_ context.Context, request *bulkmoverpb.ListPartitionsRequest, _ ...grpc.CallOption,
) (*bulkmoverpb.ListPartitionsResponse, error) {
	if request.StartName != "" {
		return nil, errors.New(request.StartName)
	}
	partitions := []*bulkmoverpb.Partition{{Name: markup, UnavailableReason: markup}}
	for len(partitions) < int(request.MaxCount) {
		partitions = append(partitions, &bulkmoverpb.Partition{Name: "a&b" + markup, KeyCount: 1234})
	}
	return &bulkmoverpb.ListPartitionsResponse{Partitions: partitions}, nil
}

func TestLatestEndedMoveIsFirst(t *testing.T) {
	content, err := fetchPage(t.Context(), fakeAdmin{}, 0, "")
	if err != nil || content.EndedMoves[0].Id != 1 {
		t.Fatalf("the page is %+v, %v; expected move 1 first", content, err)
	}
}

func TestPageResponses(t *testing.T) {
	for _, test := range []struct {
		method, path  string
		err           error
		expectedCode  int
		expectedParts []string
	}{
		{"GET", "/", nil, http.StatusOK, []string{
			"Group 2: move rate", "15s", "7: 50% down", "no leader", "&lt;script&gt;&#34;",
			"the limit on running moves", "Node 7 of group 2 does not answer", "Updated 2",
			"1,234", ">unavailable<", "from=a%26b%3cscript%3e%22#partitions",
		}},
		{"GET", "/?from=%3Cscript%3E", nil, http.StatusOK, []string{
			"The list is unavailable", "7: 50% down", ">First<",
		}},
		{"GET", "/?group=1", nil, http.StatusOK, []string{"Group 1: move rate", "no samples"}},
		{"GET", "/", errors.New(markup), http.StatusServiceUnavailable, []string{"The control group does not answer"}},
		{"GET", "/?group=%3Cscript%3E", nil, http.StatusBadRequest, nil},
		{"GET", "/static/refresh.js", nil, http.StatusOK, []string{"refreshPage"}},
		{"GET", "/page.html", nil, http.StatusNotFound, nil},
		{"POST", "/", nil, http.StatusMethodNotAllowed, nil},
	} {
		mux, response := http.NewServeMux(), httptest.NewRecorder()
		Register(mux, fakeAdmin{err: test.err})
		mux.ServeHTTP(response, httptest.NewRequest(test.method, test.path, nil))
		body := response.Body.String()
		if response.Code != test.expectedCode || strings.Contains(body, "<script>") || strings.Contains(body, "://") {
			t.Errorf("%s %s returned %d; expected %d, without injected markup or an external URL:\n%s",
				test.method, test.path, response.Code, test.expectedCode, body)
		}
		for _, expected := range test.expectedParts {
			if !strings.Contains(body, expected) {
				t.Errorf("%s lacks %q:\n%s", test.path, expected, body)
			}
		}
	}
}

func TestChartScalesSamplesAndLeavesGaps(t *testing.T) {
	drawn := newChart([]*bulkmoverpb.LoadSample{
		{UnixMs: 0, WriteP99Ms: 2}, {UnixMs: 60_000, IncomingRate: 100e6, OutgoingRate: 50e6},
		{UnixMs: 120_000, WriteP99Ms: 3},
	})
	for actual, expected := range map[string]string{
		drawn.IncomingRatePath: "M0.0 220L0.0 220.0L450.0 110.0L900.0 220.0V220Z",
		drawn.TotalRatePath:    "M0.0 220L0.0 220.0L450.0 55.0L900.0 220.0V220Z",
		drawn.WritePath:        "M0.0 110.0h0M900.0 55.0h0",
		drawn.ReadPath:         "",
		drawn.Ticks[2].Rate + ", " + drawn.Ticks[2].Latency + ", " + drawn.Ticks[2].Time: "100 MB/s, 2 ms, 00:01:00",
	} {
		if actual != expected {
			t.Errorf("the chart has %q; expected %q", actual, expected)
		}
	}
}

func TestChartClipsRareSpike(t *testing.T) {
	samples := []*bulkmoverpb.LoadSample{{ReadP99Ms: 700}}
	for range 50 {
		samples = append(samples, &bulkmoverpb.LoadSample{ReadP99Ms: 3})
	}
	if drawn := newChart(samples); drawn.ClippedLatencyMs != 700 || drawn.Ticks[tickCount].Latency != "10 ms" {
		t.Fatalf("the axis ends at %s with %v ms clipped; expected 10 ms and 700 ms",
			drawn.Ticks[tickCount].Latency, drawn.ClippedLatencyMs)
	}
}
