package scenario

import (
	"bytes"
	"strings"
	"testing"
)

func TestBackupReusesNoDamagedFile(t *testing.T) {
	c := startCluster(t)
	records, target := c.newRecordSet("p", sourceGroup), c.newBackupTarget()
	records.putRandomRecords(0, smallKeyCount, 1)
	target.createBackup("p")
	files, err := target.ListObjects(c.newContext(), "files")
	c.requireNoError(err)
	var content bytes.Buffer
	c.requireNoError(target.ReadObject(c.newContext(), files[0].Name, &content))
	content.Bytes()[content.Len()/2] ^= 1
	c.requireNoError(target.PutObject(c.newContext(), files[0].Name, bytes.NewReader(content.Bytes()), int64(content.Len())))

	records.putRecord("later", "value")
	result := target.createBackup("p")
	target.requireNotice("does not match its checksum")
	target.checkRestore(result.Manifest, "restored", destinationGroup, records)
}

func TestBackupRefusesNameOfRange(t *testing.T) {
	c := startCluster(t)
	c.runCommand("partition create p --group %d --atomic-prefix key", sourceGroup)
	c.runCommand("partition split p --at m")
	_, err := c.newBackupTarget().tryBackup(c.getPartition("p").Ranges[1].Name)
	if err == nil || !strings.Contains(err.Error(), `is one range of partition "p"`) {
		t.Fatalf("the backup of a range returned %v; expected a refusal that names its partition", err)
	}
}
