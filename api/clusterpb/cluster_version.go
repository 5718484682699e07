package clusterpb

import "github.com/porchester-graph/bulkmover/api/messagepb"

// A cluster version names a set of commands and stored formats. A group uses only those of its catalog's version, so
// the previous release can run beside this one until the operator raises it. See journal/cluster-version.md.
const (
	// ClusterVersion4 is that of the first release. An absent version field means 4.
	ClusterVersion4 uint32 = 4
	// ClusterVersion5 is the first version that is stored.
	ClusterVersion5 uint32 = 5
	// ClusterVersion6 has everything that commit d82e904a, the release of version 5, cannot read or apply identically.
	ClusterVersion6 uint32 = 6

	// MinClusterVersion and MaxClusterVersion bound the versions that this binary supports.
	MinClusterVersion, MaxClusterVersion = ClusterVersion4, ClusterVersion6
)

// IsGatedVersion reports whether this binary supports version, and the first release does not.
func IsGatedVersion(version uint32) bool {
	return version > MinClusterVersion && version <= MaxClusterVersion
}

// CheckClusterVersion returns a final refusal if activeVersion is below requiredVersion. feature is the subject of
// the message, such as "a conditional batch".
func CheckClusterVersion(activeVersion, requiredVersion uint32, feature string) error {
	if activeVersion = max(activeVersion, MinClusterVersion); activeVersion >= requiredVersion {
		return nil
	}
	return messagepb.NewInvalid("%s is not active yet: it needs cluster version %d, and the active version is %d; "+
		"upgrade every node, and then run 'bulkmover cluster finalize-upgrade'", feature, requiredVersion, activeVersion)
}

// NewSetClusterVersion returns the command that raises a group to version.
func NewSetClusterVersion(version uint32) *Command {
	return &Command{Kind: &Command_SetClusterVersion{SetClusterVersion: &SetClusterVersion{Version: version}}}
}
