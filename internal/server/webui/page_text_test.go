package webui

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestPageDistinguishesSmallAndAbsentValues(t *testing.T) {
	for expected, content := range map[string]*page{
		"This group does not exist":           {ChartGroupID: 99},
		"There are none from <bdi>z</bdi> on": {StartName: "z"},
		">0.8":                                {Partitions: []*bulkmoverpb.Partition{{Load: &bulkmoverpb.Load{ReadsPerSecond: 0.8}}}},
		"&#34;a\u00a0\u00a0b&#34;":            {Partitions: []*bulkmoverpb.Partition{{Name: "a  b"}}},
		"unknown, of":                         {OpenMoves: []*bulkmoverpb.Move{{Progress: &bulkmoverpb.MoveProgress{CopiedBytesUnknown: true}}}},
	} {
		var body strings.Builder
		content.Cluster = &bulkmoverpb.ClusterStatus{}
		if err := pageTemplate.Execute(&body, content); err != nil || !strings.Contains(body.String(), expected) {
			t.Errorf("the page lacks %q (error %v):\n%s", expected, err, body.String())
		}
	}
}
