package previousrelease

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// kindCounts has the number of kinds of command in each release.
var kindCounts = map[Release]int{Third: 24, Fourth: 31}

// step is as in testdata/catalogdriver.
type step struct {
	Index   uint64
	Command []byte
	Reason  messagepb.Refusal_Reason
	Effect  catalog.Effect
	State   []byte
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestCatalogIsCompatibleWithPreviousRelease(t *testing.T) {
	for _, release := range All {
		t.Run(release.Commit, func(t *testing.T) { checkCatalog(t, release) })
	}
}

func checkCatalog(t *testing.T, release Release) {
	testslot.Acquire(t)
	driverPath, err := release.BuildProgram(t.TempDir(), "cmd/catalogdriver", os.DirFS("testdata/catalogdriver"))
	RequireBuilt(t, err)
	output, err := exec.CommandContext(t.Context(), driverPath).Output()
	requireNoError(t, err)
	values := json.NewDecoder(bytes.NewReader(output))
	var previousFields map[string]bool
	requireNoError(t, values.Decode(&previousFields))

	t.Run("every new field of a command is gated", func(t *testing.T) {
		checkNewFields(t, release, previousFields, (&clusterpb.Command{}).ProtoReflect().Descriptor(), nil)
	})
	t.Run("every earlier command has the same result", func(t *testing.T) { checkResults(t, values, kindCounts[release]) })
}

// checkNewFields checks each field of message, which path leads to from a Command.
func checkNewFields(
	t *testing.T, release Release, previousFields map[string]bool, message protoreflect.MessageDescriptor,
	path []protoreflect.FieldDescriptor,
) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		fieldPath, child := append(slices.Clone(path), field), field.Message()
		if field.IsMap() {
			child = field.MapValue().Message()
		}
		switch {
		case !previousFields[formatPath(fieldPath)]:
			command := &clusterpb.Command{}
			populatePath(command.ProtoReflect(), fieldPath)
			if catalog.GetIntroducingVersion(command) <= release.ClusterVersion {
				t.Errorf("GetIntroducingVersion does not gate field %s in {%v}", field.FullName(), command)
			}
		case child != nil:
			checkNewFields(t, release, previousFields, child, fieldPath)
		}
	}
}

func formatPath(path []protoreflect.FieldDescriptor) (formatted string) {
	for _, field := range path {
		formatted += fmt.Sprintf("/%d", field.Number())
	}
	return formatted
}

// populatePath gives each field of path a value other than its default.
func populatePath(message protoreflect.Message, path []protoreflect.FieldDescriptor) {
	if len(path) == 0 {
		return
	}
	populate := func(empty protoreflect.Value) protoreflect.Value {
		switch value := empty.Interface().(type) {
		case protoreflect.Message:
			populatePath(value, path[1:])
			return empty
		case bool:
			return protoreflect.ValueOf(true)
		case string:
			return protoreflect.ValueOf("1")
		case []byte:
			return protoreflect.ValueOf([]byte{1})
		default:
			return protoreflect.ValueOf(reflect.ValueOf(1).Convert(reflect.TypeOf(value)).Interface())
		}
	}
	switch field := path[0]; {
	case field.IsMap():
		entries := message.Mutable(field).Map()
		entries.Set(field.MapKey().Default().MapKey(), populate(entries.NewValue()))
	case field.IsList():
		list := message.Mutable(field).List()
		list.Append(populate(list.NewElement()))
	default:
		message.Set(field, populate(message.NewField(field)))
	}
}

func checkResults(t *testing.T, values *json.Decoder, previousKindCount int) {
	var current *catalog.Catalog
	acceptedCounts := map[reflect.Type]int{}
	for values.More() {
		var expected step
		err := values.Decode(&expected)
		if requireNoError(t, err); expected.Index == 0 {
			current, err = catalog.Decode(expected.State)
			requireNoError(t, err)
			continue
		}
		command := &clusterpb.Command{}
		requireNoError(t, proto.Unmarshal(expected.Command, command))
		effect, refusal := current.Apply(expected.Index, proto.CloneOf(command))
		if messagepb.GetRefusal(refusal).GetReason() != expected.Reason || effect != expected.Effect {
			t.Fatalf("{%v} gave %+v and %v; the previous release gave %+v and %v",
				command, effect, refusal, expected.Effect, expected.Reason)
		}
		if refusal != nil {
			continue
		}
		acceptedCounts[reflect.TypeOf(command.Kind)]++
		encoded, err := current.Encode()
		if requireNoError(t, err); !bytes.Equal(encoded, expected.State) {
			actualState, expectedState := &clusterpb.Catalog{}, &clusterpb.Catalog{}
			requireNoError(t, proto.Unmarshal(encoded, actualState))
			requireNoError(t, proto.Unmarshal(expected.State, expectedState))
			t.Fatalf("{%v} left\n{%v}; the previous release has\n{%v}", command, actualState, expectedState)
		}
	}
	if t.Logf("accepted commands: %v", acceptedCounts); len(acceptedCounts) != previousKindCount {
		t.Errorf("%d kinds of command were accepted; expected %d", len(acceptedCounts), previousKindCount)
	}
}
