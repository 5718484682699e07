package cli

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// nearbyBoundaryCount is the number of boundaries that an error lists on each side of a key.
const nearbyBoundaryCount = 2

// decodeRangeKey is decode for a key that selects a range or a boundary. It refuses text with the escapes that tables
// print, because its literal bytes would select another range without any error.
func (e *argumentEncoding) decodeRangeKey(flagName, text string) ([]byte, error) {
	if !e.isBase64 && strings.Contains(text, `\`) {
		for _, quoted := range []string{text, `"` + text + `"`} {
			if unescaped, err := strconv.Unquote(quoted); err == nil && quoted[0] == '"' {
				return nil, newUsageError("%s does not interpret escapes; for the key %q, use %s, and for the literal text, %s",
					flagName, unescaped, formatKeyFlag(flagName, []byte(unescaped)), formatKeyFlag(flagName, []byte(text)))
			}
		}
	}
	return e.decode(flagName, text)
}

// formatKeyFlag returns the arguments that pass key to decodeRangeKey through a POSIX shell.
func formatKeyFlag(flagName string, key []byte) string {
	if text := string(key); strconv.Quote(text) == `"`+text+`"` {
		return flagName + " " + quoteForShell(text)
	}
	return fmt.Sprintf("--base64 %s %s", flagName, base64.StdEncoding.EncodeToString(key))
}

// newMissingBoundaryError lists the boundaries of partition that are nearest to key, which is not one.
func newMissingBoundaryError(partition *bulkmoverpb.Partition, key []byte) error {
	text := fmt.Sprintf("no range of partition %q starts at key %q, so nothing was changed; "+
		"--if-exists accepts that, as when a finished merge is repeated", partition.Name, key)
	if len(partition.Ranges) < 2 {
		return fmt.Errorf("%s. The partition has only one range", text)
	}
	boundaries := mapSlice(partition.Ranges[1:], func(part *bulkmoverpb.Partition) []byte { return part.Bounds.GetStartKey() })
	index, _ := slices.BinarySearchFunc(boundaries, key, bytes.Compare)
	nearby := mapSlice(boundaries[max(0, index-nearbyBoundaryCount):min(len(boundaries), index+nearbyBoundaryCount)], func(boundary []byte) string {
		return fmt.Sprintf("\n  %s    # %.48q", formatKeyFlag("--at", boundary), boundary)
	})
	return fmt.Errorf("%s. The nearest boundaries are:%s", text, strings.Join(nearby, ""))
}
