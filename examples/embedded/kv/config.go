package kv

import (
	"cmp"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

const defaultMarkerDirectory = "/var/tmp"

// Member is one node of a group. It serves HTTP at Address, and Raft at the next port.
type Member struct {
	ID      uint64
	Address netip.AddrPort
}

// GetAddress returns the address whose port is portOffset above that of Address.
func (m Member) GetAddress(portOffset uint16) string {
	return netip.AddrPortFrom(m.Address.Addr(), m.Address.Port()+portOffset).String()
}

// GetMarkerPath returns the path of the member's syncMarker. It must be in memory, where no backup includes it.
func (m Member) GetMarkerPath() string {
	return fmt.Sprintf("/dev/shm/embedded-kv-%d-%s", os.Geteuid(), m.Address)
}

// ParseMembers parses ID=IP:PORT,ID=IP:PORT,...
func ParseMembers(text string) ([]Member, error) {
	var members []Member
	for element := range strings.SplitSeq(text, ",") {
		idText, addressText, _ := strings.Cut(element, "=")
		id, idError := strconv.ParseUint(idText, 10, 64)
		address, addressError := netip.ParseAddrPort(addressText)
		if idError != nil || addressError != nil || id == 0 {
			return nil, fmt.Errorf("the member %q is not ID=IP:PORT with an ID above 0", element)
		}
		members = append(members, Member{ID: id, Address: address})
	}
	return members, nil
}

// Config describes one node. The members of a group never change.
type Config struct {
	Self      Member
	Members   []Member
	Directory string
	// MarkerDirectory holds the persistent marker. A restore of Directory must leave it unchanged.
	MarkerDirectory string
	// SnapshotEntries is the number of log entries between snapshots, and the number that a snapshot leaves in the log.
	SnapshotEntries uint64
	ElectionTimeout time.Duration
	// NewGroupToken, unless 0, asks for SetGroupToken instead of a start of the node.
	NewGroupToken uint64
}

func (c Config) getPersistentMarkerPath() string {
	return filepath.Join(cmp.Or(c.MarkerDirectory, defaultMarkerDirectory), filepath.Base(c.Self.GetMarkerPath())+".persistent")
}

func (c Config) getBirthMarkerPath() string { return filepath.Join(c.Directory, logFileName+".birth") }

// ListMarkerPaths returns the files that can show the node's log to be an old copy. An operator who accepts the loss of
// later writes deletes them.
func (c Config) ListMarkerPaths() []string {
	return []string{c.Self.GetMarkerPath(), c.getPersistentMarkerPath(), c.getBirthMarkerPath()}
}

// ParseConfig adds the node's flags to flags, and parses arguments.
func ParseConfig(flags *flag.FlagSet, arguments []string) (config Config, err error) {
	id := flags.Uint64("id", 0, "this node's ID, unique among all groups")
	members := flags.String("members", "", "the group, as ID=IP:PORT,...; a node also uses the ports after PORT")
	flags.StringVar(&config.Directory, "directory", "", "the data directory")
	flags.StringVar(&config.MarkerDirectory, "marker-directory", defaultMarkerDirectory,
		"a directory that survives a reboot, and is not restored together with -directory")
	flags.Uint64Var(&config.SnapshotEntries, "snapshot-entries", 8192, "the log entries between snapshots")
	flags.DurationVar(&config.ElectionTimeout, "election-timeout", time.Second, "the Raft election timeout")
	flags.Uint64Var(&config.NewGroupToken, "set-group-token", 0, "stores this group token in a log that has none, and exits")
	if err := flags.Parse(arguments); err != nil {
		return config, err
	}
	if config.Members, err = ParseMembers(*members); err != nil {
		return config, fmt.Errorf("-members: %w", err)
	}
	position := slices.IndexFunc(config.Members, func(member Member) bool { return member.ID == *id })
	if position < 0 || config.Directory == "" {
		return config, fmt.Errorf("-directory must be set, and -id (%d) must be one of -members", *id)
	}
	config.Self = config.Members[position]
	return config, nil
}
