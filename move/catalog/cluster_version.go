package catalog

import (
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// NewAtVersion returns the catalog of a new group that starts at clusterVersion.
func NewAtVersion(members []*clusterpb.Member, clusterVersion uint32) (*Catalog, error) {
	created := New(members)
	return created, created.setClusterVersion(clusterVersion)
}

// GetClusterVersion returns the version that governs the group's commands and formats. It never falls along a log.
func (c *Catalog) GetClusterVersion() uint32 {
	return max(c.state.ClusterVersion, clusterpb.MinClusterVersion)
}

// CheckKnownCommand returns an error for a command of a later release. A replica that finds one in its log must stop,
// because the other replicas can apply it.
func CheckKnownCommand(command *clusterpb.Command) error {
	if version := command.GetSetClusterVersion().GetVersion(); version > clusterpb.MaxClusterVersion {
		return messagepb.NewInvalid("the command sets cluster version %d; this binary supports %d at most",
			version, clusterpb.MaxClusterVersion)
	}
	if command.GetKind() == nil && len(command.ProtoReflect().GetUnknown()) > 0 {
		return messagepb.NewInvalid("the command is from a later release; this binary supports cluster version %d at most",
			clusterpb.MaxClusterVersion)
	}
	return nil
}

// CheckCommandVersion returns a final refusal if the catalog's version does not permit command. Apply calls it. The
// proposer must call it too, because a member with the previous release would not refuse the command.
func (c *Catalog) CheckCommandVersion(command *clusterpb.Command) error {
	if err := CheckKnownCommand(command); err != nil {
		return err
	}
	version := GetIntroducingVersion(command)
	if version <= c.GetClusterVersion() || command.GetSetClusterVersion() != nil {
		return nil
	}
	message := command.ProtoReflect()
	kind := message.WhichOneof(message.Descriptor().Oneofs().ByName("kind")).Name()
	return clusterpb.CheckClusterVersion(c.GetClusterVersion(), version, fmt.Sprintf("this %s command", kind))
}

func (c *Catalog) setClusterVersion(version uint32) error {
	if version > clusterpb.MaxClusterVersion {
		return messagepb.NewInvalid("cannot set cluster version %d; this binary supports %d at most",
			version, clusterpb.MaxClusterVersion)
	}
	if version > c.GetClusterVersion() {
		c.state.ClusterVersion, c.state.FormatVersion = version, version
	}
	return nil
}

func checkFormatVersion(state *clusterpb.Catalog) error {
	switch format := state.FormatVersion; {
	case state.ClusterVersion == 0 && format >= minFormatVersion && format <= formatVersion,
		state.ClusterVersion == format && clusterpb.IsGatedVersion(format):
		return nil
	default:
		return fmt.Errorf("catalog has format version %d and cluster version %d; this binary supports cluster version %d at most",
			format, max(state.ClusterVersion, clusterpb.MinClusterVersion), clusterpb.MaxClusterVersion)
	}
}
