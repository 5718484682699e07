package replacement

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

const (
	// AnnouncementInterval separates a spare's announcements, and announcementLifetime is how long one offers it.
	AnnouncementInterval = 500 * time.Millisecond
	announcementLifetime = 3 * time.Second
	// silentSpareLifetime is how long the status lists a spare that has stopped.
	silentSpareLifetime = time.Hour
	maxSpareCount       = 1024
)

// Registry has the latest announcement of each spare. Its zero value is empty, and it is safe for concurrent use.
type Registry struct {
	mutex         sync.Mutex
	announcements map[uint64]announcement
}

type announcement struct {
	// spare is immutable.
	spare      *messagepb.SpareStatus
	receivedAt time.Time
}

// RecordAnnouncement refuses a second running spare with the same ID. It retains spare.
func (r *Registry) RecordAnnouncement(spare *messagepb.SpareStatus, now time.Time) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	known, isKnown := r.announcements[spare.Id]
	switch {
	case isKnown && known.spare.Address != spare.Address && now.Sub(known.receivedAt) < announcementLifetime:
		return messagepb.NewInvalid("node ID %d is in use by the spare at %s", spare.Id, known.spare.Address)
	case !isKnown && len(r.announcements) >= maxSpareCount:
		return messagepb.NewInvalid("the cluster has %d spares, which is the limit", maxSpareCount)
	case r.announcements == nil:
		r.announcements = map[uint64]announcement{}
	}
	r.announcements[spare.Id] = announcement{spare, now}
	return nil
}

// ExportAnnouncements returns the argument of another Registry's SetAnnouncements.
func (r *Registry) ExportAnnouncements(now time.Time) *clusterpb.SpareAnnouncements {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	exported := &clusterpb.SpareAnnouncements{}
	for _, known := range r.announcements {
		exported.Announcements = append(exported.Announcements,
			&clusterpb.SpareAnnouncements_Announcement{Spare: known.spare, AgeMs: uint64(max(0, now.Sub(known.receivedAt).Milliseconds()))})
	}
	return exported
}

// SetAnnouncements replaces all announcements. It retains the spares of exported.
func (r *Registry) SetAnnouncements(exported *clusterpb.SpareAnnouncements, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.announcements = map[uint64]announcement{}
	for _, each := range exported.Announcements {
		if each.Spare != nil && len(r.announcements) < maxSpareCount {
			r.announcements[each.Spare.Id] = announcement{each.Spare, now.Add(-time.Duration(each.AgeMs) * time.Millisecond)}
		}
	}
}

// ListSpares returns the spares in order of ID. It forgets those that are members of groups, or have long been silent.
func (r *Registry) ListSpares(groups []*messagepb.GroupStatus, now time.Time) (spares []*messagepb.SpareStatus) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, group := range groups {
		for _, node := range group.Nodes {
			delete(r.announcements, node.Id)
		}
	}
	maps.DeleteFunc(r.announcements, func(_ uint64, known announcement) bool { return now.Sub(known.receivedAt) > silentSpareLifetime })
	for _, known := range r.announcements {
		spare := known.spare
		if now.Sub(known.receivedAt) >= announcementLifetime {
			spare = proto.CloneOf(spare)
			spare.UnavailableReason = "it has stopped, or cannot reach the control group"
		}
		spares = append(spares, spare)
	}
	slices.SortFunc(spares, func(a, b *messagepb.SpareStatus) int { return cmp.Compare(a.Id, b.Id) })
	return spares
}
