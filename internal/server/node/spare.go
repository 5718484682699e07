package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/buildinfo"
	"github.com/porchester-graph/bulkmover/internal/base/sharedport"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/internal/server/replacement"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

// A spare waits until a group has it among its members, and from then on is an ordinary node of that group.
//
// Invariant: spareFile names the group before the node sends anything as a member, and never names another. So a data
// directory joins one group, whatever two control leaders have decided.

const (
	spareFile          = "spare.json"
	spareFormatVersion = 1
	// spareCallTimeout covers a poll of the spare's group, and the control leader's call back.
	spareCallTimeout = 5 * time.Second
	// spareWarningDelay covers an election, and the start of a new cluster.
	spareWarningDelay = 5 * time.Second
)

// spareState is the content of spareFile.
type spareState struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	NodeID        uint64 `json:"node_id"`
	// ControlAddresses is the control group as the spare last saw it while it waited.
	ControlAddresses []string `json:"control_addresses"`
	// Group is nil while the spare waits. Peers are that group's members at the time.
	Group *uint64                    `json:"group,omitempty"`
	Peers []*bulkmoverpb.NodeAddress `json:"peers,omitempty"`
}

// readSpareState returns the zero state if directory has no spareFile.
func readSpareState(files vfs.FS, directory string) (state spareState, err error) {
	path := files.PathJoin(directory, spareFile)
	file, err := files.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return state, nil
	} else if err != nil {
		return state, err
	}
	defer file.Close()
	if err := json.NewDecoder(file).Decode(&state); err != nil {
		return state, fmt.Errorf("decode %s: %w", path, err)
	}
	if state.FormatVersion != spareFormatVersion {
		return state, fmt.Errorf("%s has format version %d; this binary reads version %d", path, state.FormatVersion, spareFormatVersion)
	}
	return state, nil
}

// ReadSpareGroup returns the group that the spare with dataDirectory has joined. It returns clusterpb.NoGroup if the spare
// waits, or if the directory cannot be read.
func ReadSpareGroup(dataDirectory string) uint64 {
	if state, err := readSpareState(vfs.Default, dataDirectory); err == nil && state.Group != nil {
		return *state.Group
	}
	return clusterpb.NoGroup
}

// loadSpareState refuses a data directory with anything that this node has not written as a spare.
func loadSpareState(config Config) (spareState, error) {
	files, directory := config.FS, config.DataDirectory
	state, err := readSpareState(files, directory)
	isOwn := state.ClusterID == config.ClusterID && state.NodeID == config.ID
	if err != nil || isOwn && state.Group != nil {
		return state, err
	}
	const format = "--spare needs an empty data directory, and %s holds %s; delete it if no group needs it"
	if stored, err := readIdentity(files, files.PathJoin(directory, identityFile)); err == nil {
		return state, fmt.Errorf(format, directory,
			fmt.Sprintf("the data of node %d of group %d in cluster %q", stored.NodeID, stored.Group, stored.ClusterID))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return state, err
	}
	// An empty subdirectory can be a link to another device.
	for _, name := range recordDirectories {
		if names, err := files.List(files.PathJoin(directory, name)); len(names) > 0 {
			return state, fmt.Errorf(format, directory, fmt.Sprintf("files in %s/", name))
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return state, fmt.Errorf("--data-directory: %w", err)
		}
	}
	if !isOwn {
		state = spareState{FormatVersion: spareFormatVersion, ClusterID: config.ClusterID, NodeID: config.ID}
	}
	return state, nil
}

// waitForGroup returns the configuration with which the spare runs as a member, or the error of ctx.
func waitForGroup(ctx context.Context, config Config, credentials *security.Credentials) (Config, error) {
	lock, err := lockDirectory(config.FS, config.DataDirectory)
	if err != nil {
		return config, err
	}
	defer lock.Close()
	state, err := loadSpareState(config)
	if err != nil {
		return config, err
	}
	waiting := &waitingSpare{
		node: &node{config: config, credentials: credentials, logger: config.Logger}, state: state,
		assignments: make(chan *clusterpb.GroupAddress, 1),
	}
	if state.Group == nil {
		if err := waiting.run(ctx); err != nil {
			return config, err
		}
	}
	otherPeers := slices.DeleteFunc(slices.Clone(waiting.state.Peers), func(peer *bulkmoverpb.NodeAddress) bool { return peer.GetId() == config.ID })
	config.Group, config.Peers = *waiting.state.Group, nodelist.SortNodes(append(otherPeers, config.Peers...))
	config.ControlAddresses = waiting.listControlAddresses()
	if config.OnSpareJoin != nil {
		config.OnSpareJoin(config.Group)
	}
	return config, nil
}

// waitingSpare is a node of which only config, credentials, logger, pool and router are set.
type waitingSpare struct {
	*node
	// state is durable, and only run uses it.
	state spareState
	// assignments receives a group whose leader has called the spare as a member.
	assignments chan *clusterpb.GroupAddress
	// isAccepted is set once the control leader has found the node in no group. Until then it can be a member that lacks its disk.
	isAccepted atomic.Bool
}

func (s *waitingSpare) listControlAddresses() []string {
	isStored := func(address string) bool { return slices.Contains(s.state.ControlAddresses, address) }
	return slices.Concat(s.state.ControlAddresses, slices.DeleteFunc(slices.Clone(s.config.ControlAddresses), isStored))
}

func (s *waitingSpare) saveState(state spareState) error {
	err := durablefs.WriteJSON(s.config.FS, s.config.FS.PathJoin(s.config.DataDirectory, spareFile), state)
	if err == nil {
		s.state = state
	}
	return err
}

// run returns nil once state has a group.
func (s *waitingSpare) run(ctx context.Context) (err error) {
	// A spare that cannot write must not offer itself.
	if err := s.saveState(s.state); err != nil {
		return fmt.Errorf("--data-directory: %w", err)
	}
	routerConfig := s.config
	routerConfig.Group, routerConfig.ControlAddresses = clusterpb.NoGroup, s.listControlAddresses()
	transportConfig := transport.Config{
		ClusterID: s.config.ClusterID, Address: clusterpb.NewPeerAddress(clusterpb.NoGroup, s.config.ID, s.config.getAddress()),
		Credentials: s.credentials, Dial: sharedport.AddPeerMarker(s.config.Dial),
	}
	s.pool = transport.NewPool(transportConfig)
	defer s.pool.Close()
	if s.router, err = newRouter(routerConfig, s.config.Dial); err != nil {
		return err
	}
	defer s.router.close()
	stopServers, err := s.startServers(ctx, transportConfig)
	if err != nil {
		return err
	}
	defer stopServers()
	s.logger.Info("spare started", "address", s.config.getAddress(), "zone", s.config.Zone, "tls", s.credentials != nil)
	group, err := s.waitForAssignment(ctx)
	if err != nil {
		return err
	}
	s.logger.Info("this spare joins a group", "group", group.Id, "nodes", nodelist.FormatNodes(group.Nodes))
	state := s.state
	state.Group, state.Peers = &group.Id, group.Nodes
	return s.saveState(state)
}

// waitForAssignment announces the spare until the control group or a group's leader names its group.
func (s *waitingSpare) waitForAssignment(ctx context.Context) (*clusterpb.GroupAddress, error) {
	warningTime := time.Now().Add(spareWarningDelay)
	for {
		group, err := s.announceSpare(ctx)
		switch {
		case group != nil:
			return group, nil
		case err == nil:
			s.isAccepted.Store(true)
			warningTime = time.Now().Add(spareWarningDelay)
		case time.Now().After(warningTime) && ctx.Err() == nil:
			warningTime = time.Now().Add(time.Minute)
			s.logger.Warn("the control group has not accepted this spare; retrying", "error", err)
		}
		select {
		case group := <-s.assignments:
			return group, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(replacement.AnnouncementInterval):
		}
	}
}

// announceSpare returns the spare's group, if it has one. It stores the control group's addresses.
func (s *waitingSpare) announceSpare(ctx context.Context) (*clusterpb.GroupAddress, error) {
	ctx, cancel := context.WithTimeout(ctx, spareCallTimeout)
	defer cancel()
	usage, usageError := s.config.FS.GetDiskUsage(s.config.DataDirectory)
	leader, route, err := s.newControlCaller(ctx)
	if err := cmp.Or(usageError, err); err != nil {
		return nil, err
	}
	response, err := clustergrpc.NewSpareRegistryClient(leader).AnnounceSpare(ctx, &bulkmoverpb.SpareStatus{
		Id: s.config.ID, Address: s.config.getAddress(), Zone: s.config.Zone, FreeDiskBytes: usage.AvailBytes,
		Version: buildinfo.GetVersion(), FileSystemId: durablefs.GetFileSystemID(s.config.FS, s.config.DataDirectory),
	})
	if err == nil && !slices.Equal(route.Addresses, s.state.ControlAddresses) {
		s.router.controlAddresses.Store(&route.Addresses)
		state := s.state
		state.ControlAddresses = route.Addresses
		err = s.saveState(state)
	}
	return response.GetGroup(), err
}
