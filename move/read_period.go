package move

import (
	"context"
	"errors"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// ReadPeriod tells a host how long it may serve a snapshot that it took during one Replica.Read. It needs neither the
// leadership nor the ownership, because that read has fixed the snapshot's version. It ends when the copy is removed,
// repaired or under suspicion.
type ReadPeriod struct {
	name   string
	local  *StoreReplica
	period *usablePeriod
}

// GetReadPeriod must be called within the Read of partition name that has passed store.
func (r *Replica) GetReadPeriod(name string, store Store) (*ReadPeriod, error) {
	var owned catalog.Ownership
	var err error
	r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { owned, err = current.ResolveRead(name) })
	if err != nil {
		return nil, err
	}
	if local := r.GetCopy(owned.StoreID); local != nil {
		if period := local.usable.Load(); period != nil && period.store == store {
			return &ReadPeriod{name: name, local: local, period: period}, nil
		}
	}
	return nil, messagepb.NewUnavailable("this replica's copy of partition %q changed during the read", name)
}

// CheckValid returns the reason if the period has ended. The host must then discard the snapshot.
func (p *ReadPeriod) CheckValid() error {
	switch local := p.local; {
	case local.ctx.Err() != nil:
		return p.describeRemoval()
	case local.usable.Load() != p.period || local.isFoundDamaged(p.period.store):
		return errors.New("the replica's copy of the partition needed a repair")
	case local.IsDisputed() || local.isAwaitingVerification():
		return errors.New("the replica's copy of the partition may differ from those of the other replicas")
	}
	return nil
}

func (p *ReadPeriod) describeRemoval() error {
	var owned catalog.Ownership
	var err error
	p.local.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) { owned, err = current.ResolveRead(p.name) })
	switch route := messagepb.GetRefusal(err).GetRoute(); {
	case route != nil:
		return fmt.Errorf("the partition moved to group %d, and the source's copy was deleted", route.Group)
	case err == nil && owned.StoreID == p.local.id:
		return errors.New("the replica has closed its copy of the partition, to stop or to repair it")
	}
	return errors.New("the partition was dropped, or the replica's copy of it was deleted")
}

// Read calls read, which reads the snapshot, and reports any damage that it finds. The caller must discard what it
// read unless Read returns nil, and so does CheckValid afterwards.
func (p *ReadPeriod) Read(ctx context.Context, read func() error) error {
	return p.local.Read(ctx, 0, func(Store) error { return read() })
}
