package strictjson

import (
	"strings"
	"testing"
	"time"
)

type document struct {
	Timeout time.Duration `json:"timeout_ns"`
}

func TestUnmarshalNamesRefusedField(t *testing.T) {
	for input, expected := range map[string]string{
		`{"timeout": 1}`:                     `"timeout"`,
		`{"Timeout_ns": 1}`:                  `"Timeout_ns"`,
		`{"timeout_ns": 1, "timeout_ns": 2}`: "duplicate",
		`{"timeout_ns": 1} {}`:               "after top-level value",
	} {
		if err := Unmarshal([]byte(input), &document{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Unmarshal(%s) returned %v; expected %s", input, err, expected)
		}
	}
}

func TestUnmarshalReadsDurationAfterByteOrderMark(t *testing.T) {
	var decoded document
	if err := Unmarshal([]byte("\uFEFF"+`{"timeout_ns": 1000}`), &decoded); err != nil ||
		decoded.Timeout != time.Microsecond {
		t.Errorf("Unmarshal returned %+v, %v; expected a timeout of 1µs", decoded, err)
	}
}
