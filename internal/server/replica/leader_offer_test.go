package replica

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/leadership"
)

func TestOfferIsRefusedIfItWouldHarmTheGroupOrUndoARequest(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	leader := Leadership{NodeID: 1, Term: 2, IsLeader: true}
	r.leadership.Store(&leader)
	const slowNs = int64(100 * time.Millisecond)
	for name, edit := range map[string]func(*leadership.View){
		"":                         func(*leadership.View) {},
		"a requested leader":       func(view *leadership.View) { view.IsRequested = true },
		"a cutover":                func(view *leadership.View) { view.IsFrozen = true },
		"a lagging successor":      func(view *leadership.View) { view.Members[0].IsCaughtUp = false },
		"a successor that is down": func(view *leadership.View) { view.Members = nil },
		"a slower successor": func(view *leadership.View) {
			view.Members[0].Delay = &clusterpb.DelayReport{MeanNs: slowNs, SustainedNs: slowNs, LeastNs: slowNs}
		},
	} {
		latest := &decision{leader: leader, delay: &clusterpb.DelayReport{}}
		latest.view.Members = []leadership.Member{{NodeID: 2, IsCaughtUp: true, Delay: &clusterpb.DelayReport{}}}
		edit(&latest.view)
		r.succession.decision.Store(latest)
		if err := r.checkOffer(2); (err == nil) != (name == "") {
			t.Errorf("with the obstacle %q, the offer returned %v", name, err)
		}
	}
}
