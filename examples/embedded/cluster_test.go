// Package embedded_test runs both commands as real processes.
package embedded_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/embedded/kv"
)

const (
	groupSize = 3
	// portsPerNode counts those of HTTP, Raft and the mover.
	portsPerNode  = 3
	retryInterval = 20 * time.Millisecond
	testTimeout   = 3 * time.Minute
	logTailBytes  = 4 << 10
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// blockForks must enclose each use of a node's database by the test process. A child that a parallel test forks
// meanwhile shares the database's file lock until its exec, and so can hold it after Close.
func blockForks() (unblock func()) {
	syscall.ForkLock.RLock()
	return syscall.ForkLock.RUnlock
}

type testNode struct {
	kv.Member
	group     uint64
	arguments []string
	logPath   string
	// process is nil while the node is killed.
	process *exec.Cmd
}

// testCluster is groups of node processes, and their client.
type testCluster struct {
	t               *testing.T
	binaryPath      string
	markerDirectory string
	nodes           []*testNode
	client          *http.Client
	// preferredPosition is that of the node that has answered last.
	preferredPosition atomic.Int64
}

// findFreePorts returns the first of portCount consecutive free ports. Those of a killed node appear free, so each cluster
// has a random loopback IP address of its own, which no other test and no outgoing connection uses.
func findFreePorts(t *testing.T, portCount int) netip.AddrPort {
	address := netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(254)), byte(rand.IntN(256)), byte(rand.IntN(256))})
	for range 100 {
		firstPort, isFree := uint16(10000+rand.IntN(10000)), true
		for offset := range uint16(portCount) {
			listener, err := net.Listen("tcp", netip.AddrPortFrom(address, firstPort+offset).String())
			isFree = isFree && err == nil && listener.Close() == nil
		}
		if isFree {
			return netip.AddrPortFrom(address, firstPort)
		}
	}
	t.Fatalf("found no %d consecutive free ports", portCount)
	return netip.AddrPort{}
}

func buildCommand(t *testing.T, command string) (binaryPath string) {
	binaryPath = filepath.Join(t.TempDir(), command)
	if output, err := exec.Command("go", "build", "-o", binaryPath, "./cmd/"+command).CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%s", command, err, output)
	}
	return binaryPath
}

// startCluster builds command, and starts the groups from 1 to groupCount. getArguments returns a group's own flags.
func startCluster(t *testing.T, command string, groupCount int, getArguments func(group uint64) []string) *testCluster {
	directory, transport := t.TempDir(), &http.Transport{MaxIdleConnsPerHost: 32}
	c := &testCluster{t: t, binaryPath: buildCommand(t, command), client: &http.Client{Transport: transport}}
	first, members := findFreePorts(t, groupCount*groupSize*portsPerNode), map[uint64][]string{}
	for position := range uint64(groupCount * groupSize) {
		address := netip.AddrPortFrom(first.Addr(), first.Port()+uint16(position*portsPerNode))
		node := &testNode{Member: kv.Member{ID: position + 1, Address: address}, group: position/groupSize + 1}
		c.nodes = append(c.nodes, node)
		members[node.group] = append(members[node.group], fmt.Sprintf("%d=%s", node.ID, address))
	}
	c.markerDirectory = directory
	t.Cleanup(c.stopNodes)
	for _, node := range c.nodes {
		nodeDirectory := filepath.Join(directory, fmt.Sprint("node", node.ID))
		node.logPath = nodeDirectory + ".log"
		node.arguments = append(getArguments(node.group), fmt.Sprint("-id=", node.ID), "-directory="+nodeDirectory,
			"-members="+strings.Join(members[node.group], ","), "-marker-directory="+c.markerDirectory)
		requireNoError(t, c.startNode(node))
	}
	return c
}

func (c *testCluster) startNode(node *testNode) error {
	output, err := os.OpenFile(node.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	process := exec.Command(c.binaryPath, node.arguments...)
	process.Stdout, process.Stderr = output, output
	if err := process.Start(); err != nil {
		return err
	}
	node.process = process
	return nil
}

// killNode fails the test if the node has exited by itself.
func (c *testCluster) killNode(node *testNode) {
	_ = node.process.Process.Kill() // Wait reports how the process ended.
	if err := node.process.Wait(); node.process.ProcessState.Exited() {
		c.t.Errorf("node %d exited by itself: %v", node.ID, err)
	}
	node.process = nil
}

func (c *testCluster) stopNodes() {
	for _, node := range c.nodes {
		if node.process != nil {
			c.killNode(node)
		}
		requireNoError(c.t, os.RemoveAll(node.GetMarkerPath()))
	}
	for _, node := range c.nodes {
		if content, _ := os.ReadFile(node.logPath); c.t.Failed() {
			c.t.Logf("the end of node %d's log:\n%s", node.ID, content[max(0, len(content)-logTailBytes):])
		}
	}
}

func (c *testCluster) listNodes(group uint64) []*testNode {
	return c.nodes[(group-1)*groupSize : group*groupSize]
}

type response struct {
	node   *testNode
	status int
	body   []byte
}

func (c *testCluster) sendOnce(
	ctx context.Context, node *testNode, method, path string, body []byte,
) (response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+node.Address.String()+path, bytes.NewReader(body))
	if err != nil {
		return response{}, err
	}
	received, err := c.client.Do(request)
	if err != nil {
		return response{}, err
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	return response{node, received.StatusCode, content}, err
}

// sendRequest tries nodes in turn until one answers. It returns an error unless the status is 200.
func (c *testCluster) sendRequest(
	ctx context.Context, nodes []*testNode, method, path string, body []byte,
) (answer response, err error) {
	for attempt, first := 0, int(c.preferredPosition.Load()); ; attempt++ {
		position := (first + attempt) % len(nodes)
		answer, err = c.sendOnce(ctx, nodes[position], method, path, body)
		isRetryable := err != nil || answer.status == http.StatusServiceUnavailable ||
			answer.status == http.StatusMisdirectedRequest
		if err == nil && answer.status != http.StatusOK {
			err = fmt.Errorf("%s at node %d: status %d: %s", path, answer.node.ID, answer.status, answer.body)
		}
		if !isRetryable || ctx.Err() != nil {
			c.preferredPosition.Store(int64(nodes[position].ID - 1))
			return answer, err
		}
		if (attempt+1)%len(nodes) == 0 {
			time.Sleep(retryInterval)
		}
	}
}

func (c *testCluster) writeRecords(ctx context.Context, partition string, records ...kv.Record) error {
	var body []byte
	for _, record := range records {
		body = kv.AppendRecord(body, record)
	}
	_, err := c.sendRequest(ctx, c.nodes, http.MethodPost, "/partitions/"+partition+"/records", body)
	return err
}

func (c *testCluster) Get(ctx context.Context, partition string, key []byte) ([]byte, bool, error) {
	path := "/partitions/" + partition + "/keys/" + url.PathEscape(string(key))
	answer, err := c.sendRequest(ctx, c.nodes, http.MethodGet, path, nil)
	if answer.status == http.StatusNotFound {
		return nil, false, nil
	}
	return answer.body, true, err
}

func (c *testCluster) Scan(ctx context.Context, partition string, visit func(key, value []byte)) error {
	for start := ""; ; {
		path := "/partitions/" + partition + "/records?start=" + url.QueryEscape(start)
		answer, err := c.sendRequest(ctx, c.nodes, http.MethodGet, path, nil)
		if err != nil {
			return err
		}
		records, err := kv.DecodeRecords(answer.body)
		if err != nil || len(records) == 0 {
			return err
		}
		for _, record := range records {
			visit(record.Key, record.Value)
		}
		start = string(records[len(records)-1].Key) + "\x00"
	}
}

func (c *testCluster) KillLeader(ctx context.Context, group uint64) (restart func() error, err error) {
	answer, err := c.sendRequest(ctx, c.listNodes(group), http.MethodGet, "/leader", nil)
	if err != nil {
		return nil, err
	}
	c.killNode(answer.node)
	return func() error { return c.startNode(answer.node) }, nil
}
