package moves

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"

	"example.com/embedded/kv"
)

// An earlier release reads an entry with commandEntryTag as a command, and exits at any other that is no write.
func TestOnlyEntriesOfClusterVersion6StopAnEarlierRelease(t *testing.T) {
	for command, isReadable := range map[*clusterpb.Command]bool{
		{Kind: &clusterpb.Command_SampleDigests{SampleDigests: &clusterpb.SampleDigests{}}}: true,
		{Kind: &clusterpb.Command_HoldChanges{HoldChanges: &clusterpb.HoldChanges{}}}:       true,
		clusterpb.NewSetClusterVersion(clusterpb.MaxClusterVersion):                         false,
	} {
		entry, err := encodeCommand(command)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := kv.DecodeWrite(entry); (entry[0] == commandEntryTag || err == nil) != isReadable {
			t.Errorf("{%v} has the tag %d; expected that an earlier release reads it: %t", command, entry[0], isReadable)
		}
		if decoded, err := decodeCommand(entry); err != nil || !proto.Equal(decoded, command) {
			t.Errorf("{%v} decodes as {%v} (error: %v)", command, decoded, err)
		}
	}
}
