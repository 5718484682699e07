package endtoend

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const memoryCapBytes = 512 << 20

// endlessReader repeats one byte.
type endlessReader byte

func (r endlessReader) Read(buffer []byte) (int, error) {
	for index := range buffer {
		buffer[index] = byte(r)
	}
	return len(buffer), nil
}

func TestCommandsRefuseEndlessInputUnderMemoryCap(t *testing.T) {
	u, name := useSharedCluster(t), t.Name()
	u.createPartition(name, 1, 0)
	shell, err := exec.LookPath("sh")
	requireNoError(t, err)
	newRecord := func(keyBytes, valueBytes int) io.Reader {
		return strings.NewReader(fmt.Sprintf(`{"key":"%s","value":"%s"}`,
			strings.Repeat("k", keyBytes), strings.Repeat("v", valueBytes)))
	}
	for _, test := range []struct {
		arguments     []any
		input         io.Reader
		expectedCause string
	}{
		{[]any{"put", name, "key", "--value-file", "-"}, endlessReader(0), "exceeds the value limit"},
		{[]any{"import", name, "-"}, io.MultiReader(strings.NewReader(`{"key":"`),
			endlessReader('k')), "line 1: the line is longer"},
		{[]any{"import", name, "-"}, newRecord(bulkmoverpb.MaxKeyBytes+1, 1), "line 1: key is 16385 bytes"},
		{[]any{"import", name, "-"}, newRecord(1, bulkmoverpb.MaxValueBytes+1), "line 1: value is 16777217 bytes"},
		{[]any{"rebalance", "apply", "-"}, endlessReader('['), "exceeds the limit"},
	} {
		command := u.newCommand(test.arguments...)
		command.Path, command.Stdin = shell, test.input
		command.Args = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -d %d && exec "$0" "$@"`, memoryCapBytes>>10)},
			command.Args...)
		// The stack of each thread counts toward the cap.
		command.Env = append(command.Env, "GOMAXPROCS=2")
		u.requireExit(command, 1, test.expectedCause)
	}
	u.requireExport(name, "")

	command := u.newCommand("import", name, "-")
	command.Stdin = newRecord(bulkmoverpb.MaxKeyBytes, bulkmoverpb.MaxValueBytes)
	u.requireExit(command, 0, "")
	u.runCommand("move", "start", name, "--to", 2)
	requireEqual(t, "the size of the largest value", len(u.runCommand("get", name,
		strings.Repeat("k", bulkmoverpb.MaxKeyBytes), "--raw")), bulkmoverpb.MaxValueBytes)
}

func readPeakResidentBytes(t *testing.T, pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	requireNoError(t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	requireNoError(t, err)
	return kibibytes << 10
}

// addEmptyElements fills request's repeated field to the message limit, without decoding the elements.
func addEmptyElements(request proto.Message) proto.Message {
	element := protowire.AppendBytes(protowire.AppendTag(nil, 2, protowire.BytesType), nil)
	elementCount := (bulkmoverpb.MaxMessageBytes - proto.Size(request)) / len(element)
	request.ProtoReflect().SetUnknown(bytes.Repeat(element, elementCount))
	return request
}

func TestNodeRefusesOversizedRequestsWithinMemoryCap(t *testing.T) {
	u, name := useSharedCluster(t), t.Name()
	u.createPartition(name, 1, 0)
	// A control node holds no data, so its memory does not depend on the other tests.
	node, key, largest := u.Nodes[0], []byte("key"), make([]byte, bulkmoverpb.MaxValueBytes)
	connection := dialPlainly(t, node.Address)
	for _, test := range []struct {
		method        string
		request       proto.Message
		expectedCause string
	}{
		{"Get", &bulkmoverpb.GetRequest{Partition: strings.Repeat("n", 256), Key: key}, "name is 256 bytes"},
		{"Put", &bulkmoverpb.PutRequest{
			Partition: name, Key: largest[:bulkmoverpb.MaxKeyBytes+1],
		}, "key is 16385 bytes"},
		{"Put", &bulkmoverpb.PutRequest{
			Partition: name, Key: key, Value: append(largest, 0),
		}, "value is 16777217 bytes"},
		{"Scan", &bulkmoverpb.ScanRequest{Partition: name, Prefix: largest}, "scan bound"},
		{"Batch", &bulkmoverpb.BatchRequest{
			Partition: name, Mutations: []*bulkmoverpb.Mutation{{Key: key, Value: largest}, {Key: key, Value: largest}},
		}, "batch is 33554438 bytes"},
		{"Batch", addEmptyElements(&bulkmoverpb.BatchRequest{Partition: name}), "131072"},
		{"MultiGet", addEmptyElements(&bulkmoverpb.MultiGetRequest{Partition: name}), "131072"},
	} {
		err := connection.Invoke(t.Context(), "/bulkmover.v1.KV/"+test.method, test.request, &bulkmoverpb.Empty{})
		requireEqual(t, "the reason", bulkmoverpb.GetRefusal(err).GetReason(), bulkmoverpb.Refusal_REASON_INVALID)
		requireContains(t, err.Error(), test.expectedCause)
	}
	if peakBytes := readPeakResidentBytes(t, node.PID); peakBytes > memoryCapBytes {
		t.Errorf("the node's peak resident memory is %d bytes; the cap is %d", peakBytes, memoryCapBytes)
	} else {
		t.Logf("the node's peak resident memory is %d bytes", peakBytes)
	}
	u.requireExport(name, "")
}
