package endtoend

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// computeDigest follows the documented formula, independently of the product's code.
func computeDigest(records map[string]string) string {
	sum := new(big.Int)
	for key, value := range records {
		hash := xxh3.Hash128(append(binary.BigEndian.AppendUint32(nil, uint32(len(key))), key+value...)).Bytes()
		sum.Add(sum, new(big.Int).SetBytes(hash[:]))
	}
	return fmt.Sprintf("%032x", sum.Mod(sum, new(big.Int).Lsh(big.NewInt(1), 128)))
}

func TestRecordAndPartitionCommands(t *testing.T) {
	u, name := useSharedCluster(t), t.Name()
	u.requireFields(u.fetchObject("partition", "create", name, "--group", 2),
		object{"name": name, "group": 2, "epoch": 1, "key_count": 0})
	for _, key := range []string{"b/2", "a", "b/1", "deleted"} {
		u.runCommand("put", name, key, "value of "+key)
	}
	u.requireFields(u.fetchObject("delete", name, "deleted"), object{"version": 5})
	requireEqual(t, "get", u.runCommand("get", name, "a"), "value of a\n")
	u.requireFields(u.fetchObject("get", name, "a"), object{"key": "a", "value": "value of a"})
	u.requireFailure(`key "deleted" not found`, "get", name, "deleted")
	requireEqual(t, "scan", u.runCommand("scan", name, "--prefix", "b/"), "b/1\tvalue of b/1\nb/2\tvalue of b/2\n")
	requireEqual(t, "scan", u.runCommand("scan", name, "--start", "b", "--limit", 1), "b/1\tvalue of b/1\n")

	digest := computeDigest(map[string]string{"a": "value of a", "b/1": "value of b/1", "b/2": "value of b/2"})
	u.requireFields(u.fetchObject("partition", "show", name),
		object{
			"name": name, "group": 2, "epoch": 1, "version": 5, "key_count": 3, "logical_bytes": 41, "digest": digest,
		})
	requireContains(t, u.runCommand("partition", "list", "--json"), digest)
	replicas := u.fetchObject("partition", "verify", name).getList("replicas")
	requireEqual(t, "the replica count", len(replicas), 3)
	for index, replica := range replicas {
		u.requireFields(replica, object{"node_id": 7 + index, "digest": digest})
	}
	waitUntil(t, "status shows each group's leader", func() bool {
		for id, group := range u.fetchObject("status").getList("groups") {
			if leader := group.getInteger("leader_node_id"); group.getInteger("id") != id ||
				leader <= 3*id || leader > 3*id+3 {
				return false
			}
		}
		return true
	})
	u.requireExit(u.newCommand("partition", "drop", name), 2, "--yes")
	u.runCommand("partition", "drop", name, "--yes")
	u.requireFailure("does not exist", "get", name, "a")
	u.requireExport(name, u.createPartition(name, 1, 0))
}

func TestImportReadsFilesAsPeopleSaveThem(t *testing.T) {
	u, name := useSharedCluster(t), t.Name()
	u.createPartition(name, 1, 0)
	input := "\uFEFF" + `{"key": "é", "value": "old"}` + "\r\n\r\n \n" +
		`{"value_base64": "/wA=", "key_base64": "/w=="}` + "\r\n" + `{"key": "\u00e9", "value": ""}`
	u.requireFields(decodeJSON[object](t, u.runWithInput(input, "import", name, "-", "--json")),
		object{"record_count": 3})
	expected := `{"key":"é","value":""}` + "\n" + `{"key_base64":"/w==","value_base64":"/wA="}` + "\n"
	u.requireExport(name, expected)

	command := u.newCommand("import", name, "-")
	command.Stdin = strings.NewReader(`{"key":"a","value":"before"}` + "\n\n" + `{"key":"b","value":1}` + "\n" +
		`{"key":"c","value":"after"}`)
	u.requireExit(command, 1, `line 3: "value" is a number`)
	u.requireExport(name, `{"key":"a","value":"before"}`+"\n"+expected)
}

func TestBadInputNamesCauseAndChangesNothing(t *testing.T) {
	u, name := useSharedCluster(t), t.Name()
	u.createPartition(name, 1, 3)
	before := u.fetchObject("partition", "show", name)
	for _, commandLine := range []string{
		"get absent k", "put absent k v", "delete absent k", "scan absent", "export absent", "import absent -",
		"partition show absent", "partition verify absent", "partition drop absent --yes", "move start absent --to 2",
	} {
		command := u.newCommand()
		command.Args = append(command.Args, strings.Fields(commandLine)...)
		requireEqual(t, "the output of "+commandLine,
			u.requireExit(command, 1, `partition "absent" does not exist`).stdout, "")
	}
	for _, subcommand := range []string{
		"status", "wait", "pause", "resume", "cancel", "cutover", "reverse", "finalize",
	} {
		u.requireFailure("move 99999 does not exist", "move", subcommand, 99999)
	}
	u.requireFailure("group 9 does not exist", "partition", "create", "absent", "--group", 9)
	u.requireFailure("is the control group", "partition", "create", "absent", "--group", 0)
	u.requireFailure("already exists in group 1", "partition", "create", name, "--group", 2)
	u.requireFailure("name is 256 bytes", "partition", "create", strings.Repeat("n", 256), "--group", 1)
	u.requireFailure("not valid UTF-8", "partition", "create", "\xff", "--group", 1)
	u.requireFailure("group 9 does not exist", "move", "start", name, "--to", 9)
	u.requireFailure("group 1 already owns", "move", "start", name, "--to", 1)
	u.requireFailure("group 9 does not exist", "group", "drain", 9, "--window", 0)
	u.requireFailure("key is 16385 bytes", "put", name, strings.Repeat("k", 16385), "v")
	u.requireFailure("key is 0 bytes", "put", name, "", "v")
	u.requireFailure("no such file", "import", name, t.TempDir()+"/absent.jsonl")

	delete(before, "load")
	delete(before, "stored_bytes")
	delete(before, "ranges") // Its one element repeats the partition's figures, with these two.
	u.requireFields(u.fetchObject("partition", "show", name), before)
	for _, listed := range append(u.fetchList("move", "list"), u.fetchList("partition", "list")...) {
		if listed["partition"] == name || listed["name"] == "absent" {
			t.Errorf("a refused command created %v", listed)
		}
	}
}

// dialPlainly connects as a third-party gRPC client does, without the Go client's routing.
func dialPlainly(t *testing.T, address string) *grpc.ClientConn {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestAnyNodeServesPlainGRPCClient(t *testing.T) {
	u, name := useSharedCluster(t), t.Name()
	u.createPartition(name, 1, 0)
	for _, node := range u.Nodes {
		connection, key := dialPlainly(t, node.Address), []byte(node.Address)
		stream, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(t.Context())
		requireNoError(t, err)
		requireNoError(t, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{
			MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{
				FileContainingSymbol: "bulkmover.v1.KV",
			},
		}))
		described, err := stream.Recv()
		requireNoError(t, err)
		requireContains(t, described.GetFileDescriptorResponse().String(), "CompareAndSwap")

		_, err = bulkmoverpb.NewKVClient(connection).Put(t.Context(),
			&bulkmoverpb.PutRequest{Partition: name, Key: key, Value: key})
		requireNoError(t, err)
		read, err := bulkmoverpb.NewKVClient(connection).Get(t.Context(),
			&bulkmoverpb.GetRequest{Partition: name, Key: key})
		requireNoError(t, err)
		requireEqual(t, "the value", string(read.Value), node.Address)
	}
}
