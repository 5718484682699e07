package scenario

import (
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

// reuseAddress makes the address of a stopped node lead to node targetID, as a new IP lease can. It returns the
// count of the connections that were accepted.
func (c *testCluster) reuseAddress(stoppedID, targetID uint64) *atomic.Int64 {
	listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", c.getNode(stoppedID).Address)
	c.requireNoError(err)
	c.t.Cleanup(func() { _ = listener.Close() })
	targetAddress, connectionCount := c.getNode(targetID).Address, &atomic.Int64{}
	copyBytes := func(destination, source net.Conn) {
		defer destination.Close()
		_, _ = io.Copy(destination, source)
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			connectionCount.Add(1)
			dialed, err := new(net.Dialer).DialContext(c.t.Context(), "tcp", targetAddress)
			if err != nil {
				_ = accepted.Close()
				continue
			}
			go copyBytes(accepted, dialed)
			go copyBytes(dialed, accepted)
		}
	}()
	return connectionCount
}

func TestReusedAddressReceivesNoCommandOfItsFormerGroup(t *testing.T) {
	c := startCluster(t)
	moving := c.loadPartition("moving", sourceGroup, partitionBytes/24)
	stopped := c.getLeader(destinationGroup)
	c.applyToNodes(c.KillNode, stopped)
	connectionCount := c.reuseAddress(stopped, c.getLeader(sourceGroup))
	// Both peers and the control group have dialed the address.
	c.waitUntil(func() error {
		return checkCondition(connectionCount.Load() >= 3, "the reused address has too few connections")
	})

	created := c.loadPartition("created", destinationGroup, partitionBytes/24)
	c.runMove(moving.Partition, destinationGroup)
	c.checkModel(moving, destinationGroup)
	c.checkModel(created, destinationGroup)
	for group, expected := range map[uint64]uint64{sourceGroup: 0, destinationGroup: 2} {
		if count := c.getGroupStatus(group).PartitionCount; count != expected {
			t.Errorf("group %d owns %d partitions; expected %d", group, count, expected)
		}
	}
}

func TestNodeOnANewAddressLogsTheRecordedOne(t *testing.T) {
	c := startCluster(t)
	node := c.getNode(c.getFollower(sourceGroup))
	c.applyToNodes(c.TerminateNode, node.ID)
	newAddress := strings.Replace(node.Address, "127.0.0.1", "localhost", 1)
	arguments := slices.Clone(node.Command[1:])
	peersIndex := slices.Index(arguments, "--peers") + 1
	arguments[peersIndex] = strings.Replace(arguments[peersIndex], node.Address, newAddress, 1)
	logFile, err := os.Create(filepath.Join(t.TempDir(), "node.log"))
	c.requireNoError(err)
	defer logFile.Close()
	command := exec.CommandContext(t.Context(), binaryPath, arguments...)
	command.Stderr = logFile
	c.requireNoError(command.Start())
	t.Cleanup(func() { _ = command.Wait() })

	expected := "recorded_address=" + node.Address + " configured_address=" + newAddress
	c.waitUntil(func() error {
		content, err := os.ReadFile(logFile.Name())
		return checkCondition(strings.Contains(string(content), expected), "the log lacks %q (error: %v):\n%s",
			expected, err, content)
	})
}
