// Package strictjson decodes the JSON files that a user can edit. A misspelled, repeated or unknown
// field is an error, because ignoring it would silently change what the user asked for.
package strictjson

import (
	"bytes"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// Unmarshal decodes data into value. Field names are case-sensitive, and a byte order mark is permitted.
func Unmarshal(data []byte, value any) error {
	return json.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), value,
		json.RejectUnknownMembers(true), jsonv1.FormatDurationAsNano(true))
}
