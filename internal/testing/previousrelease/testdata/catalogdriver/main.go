// Command catalogdriver is compiled with an earlier release. It writes one JSON value with the fields of that
// release's commands, and then one for each random command that it applies to a catalog.
package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const seedCount, commandsPerSeed = 300, 1000

var progressKinds = regexp.MustCompile(`^(create_partition|put_move|freeze|commit_move|mark_delivered|release_source|begin_incoming|ingest|activate|set_atomic_prefix|split_partition|adjust_digest)$`)

var commandKinds = (&clusterpb.Command{}).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()

// versionKind is nil in the release of cluster version 4, which has no ranges either.
var versionKind = commandKinds.ByName("set_cluster_version")

// step is the result of the command at Index. Index 0 has no command, and starts a new catalog.
type step struct {
	Index   uint64
	Command []byte
	Reason  messagepb.Refusal_Reason
	Effect  catalog.Effect
	// State is absent after a refusal.
	State []byte
}

// generator draws the values of one command near those that the catalog has for one partition, so that many apply.
type generator struct {
	*rand.Rand
	catalog   *catalog.Catalog
	partition string
	id        uint64
	// split is the latest accepted split.
	split acceptedSplit
}

type acceptedSplit struct{ index, lowerStoreID, upperStoreID uint64 }

func (g generator) drawID(name string) uint64 {
	record := g.catalog.GetPartition(g.partition)
	switch {
	case g.IntN(8) == 0:
		return g.Uint64N(g.id + 3)
	case name == "provisional_index":
		return g.split.index
	case name == "counterpart_store_id":
		return g.split.lowerStoreID + g.split.upperStoreID - record.GetStoreId()
	case strings.Contains(name, "attempt"):
		return max(g.catalog.GetMove(g.id).GetAttempt(), record.GetIncoming().GetPreparedAttempt(), 1)
	case strings.HasSuffix(name, "store_id"):
		return record.GetStoreId() * g.Uint64N(2)
	case name == "id" || name == "move_id":
		return g.id
	case strings.HasPrefix(name, "max_") || strings.HasPrefix(name, "reverses_") && g.IntN(2) == 0:
		return 0
	case strings.Contains(name, "_id") && !strings.Contains(name, "node") && !strings.Contains(name, "replica"):
		return max(g.id, 2) - g.Uint64N(3)
	default:
		return g.Uint64N(4)
	}
}

func (g generator) drawValue(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.MessageKind:
		g.fillMessage(empty.Message())
		return empty
	case protoreflect.BytesKind:
		if name := string(field.Name()); versionKind != nil && (name == "key" || strings.HasSuffix(name, "_key") && g.IntN(4) == 0) {
			return protoreflect.ValueOfBytes([]byte{'a' + byte(g.IntN(8))})
		}
		return empty
	case protoreflect.Fixed64Kind:
		if versionKind != nil && strings.HasSuffix(string(field.Name()), "start_id") {
			return protoreflect.ValueOfUint64(g.Uint64N(3))
		}
		return empty
	case protoreflect.StringKind:
		if field.Name() == "upper_partition" {
			return protoreflect.ValueOfString(map[string]string{"p": "q", "q": "p"}[g.partition])
		}
		return protoreflect.ValueOfString(g.partition)
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(g.IntN(2) == 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(g.IntN(field.Enum().Values().Len())))
	case protoreflect.Uint64Kind:
		return protoreflect.ValueOfUint64(g.drawID(string(field.Name())))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(g.Int64N(3))
	default:
		return empty
	}
}

func (g generator) fillMessage(message protoreflect.Message) {
	// Summaries must often be equal.
	if message.Descriptor().Name() == "Summary" && g.IntN(8) != 0 {
		return
	}
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case g.IntN(8) == 0, field.Cardinality() == protoreflect.Repeated && g.IntN(2) == 0:
		case field.IsMap():
			entries := message.Mutable(field).Map()
			entries.Set(g.drawValue(field.MapKey(), protoreflect.Value{}).MapKey(), g.drawValue(field.MapValue(), entries.NewValue()))
		case field.IsList():
			list := message.Mutable(field).List()
			list.Append(g.drawValue(field, list.NewElement()))
		default:
			message.Set(field, g.drawValue(field, message.NewField(field)))
		}
	}
}

func drawCommand(random *rand.Rand, state *catalog.Catalog, kinds []protoreflect.FieldDescriptor, split acceptedSplit) *clusterpb.Command {
	g := generator{Rand: random, catalog: state, partition: []string{"p", "q"}[random.IntN(2)], split: split}
	g.id = max(state.GetPartition(g.partition).GetHighestId(), state.GetInventory().HighestOperationId*random.Uint64N(2))
	g.id += random.Uint64N(4) / 3
	command := &clusterpb.Command{}
	g.fillMessage(command.ProtoReflect().Mutable(kinds[random.IntN(len(kinds))]).Message())
	return command
}

// addFieldPaths identifies a field by the numbers that lead to it from a Command, such as "/1/2".
func addFieldPaths(paths map[string]bool, message protoreflect.MessageDescriptor, prefix string) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		path := fmt.Sprintf("%s/%d", prefix, field.Number())
		if paths[path] = true; field.IsMap() {
			field = field.MapValue()
		}
		if field.Message() != nil {
			addFieldPaths(paths, field.Message(), path)
		}
	}
}

// drawKinds favors other kinds for each seed. With equal weights, an abort or a drop would end nearly every move.
func drawKinds(random *rand.Rand) (kinds []protoreflect.FieldDescriptor) {
	for index := range commandKinds.Len() {
		field, weight := commandKinds.Get(index), []int{1, 1, 20}[random.IntN(3)]
		if progressKinds.MatchString(string(field.Name())) {
			weight *= 10
		}
		kinds = append(kinds, slices.Repeat([]protoreflect.FieldDescriptor{field}, weight)...)
	}
	return kinds
}

func newVersion5Command() *clusterpb.Command {
	command := &clusterpb.Command{}
	kind := command.ProtoReflect().Mutable(versionKind).Message()
	kind.Set(kind.Descriptor().Fields().ByName("version"), protoreflect.ValueOfUint32(5))
	return command
}

func getValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	output := bufio.NewWriter(os.Stdout)
	defer output.Flush()
	writeValue := func(value any) { getValue(0, json.NewEncoder(output).Encode(value)) }
	fieldPaths := map[string]bool{}
	addFieldPaths(fieldPaths, (&clusterpb.Command{}).ProtoReflect().Descriptor(), "")
	writeValue(fieldPaths)
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		kinds := drawKinds(random)
		state := catalog.New([]*clusterpb.Member{
			{NodeId: 1, Address: "a", ReplicaId: 1, Voter: true}, {NodeId: 2, Address: "b", ReplicaId: 2, Voter: true},
		})
		writeValue(step{State: getValue(state.Encode())})
		var split acceptedSplit
		for index := uint64(1); index <= commandsPerSeed; index++ {
			command := drawCommand(random, state, kinds, split)
			if index == 1 && versionKind != nil {
				command = newVersion5Command()
			}
			next := step{Index: index, Command: getValue(proto.Marshal(command))}
			var err error
			next.Effect, err = state.Apply(index, command)
			if next.Reason = messagepb.GetRefusal(err).GetReason(); err == nil {
				next.State = getValue(state.Encode())
			}
			if kind := command.ProtoReflect().WhichOneof(commandKinds.Get(0).ContainingOneof()); kind.Name() == "split_partition" && err == nil {
				split = acceptedSplit{index, state.GetPartition("p").GetStoreId(), state.GetPartition("q").GetStoreId()}
			}
			writeValue(next)
		}
	}
}
