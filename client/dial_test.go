package client

import (
	"errors"
	"strings"
	"testing"
)

// The messages are gRPC's.
func TestOnlyConnectionClosedByNodeSuggestsCertificates(t *testing.T) {
	const socket = "tcp 127.0.0.1:5000->127.0.0.1:7001: "
	for message, isExpected := range map[string]bool{
		"error reading server preface: EOF":                                                    true,
		"error reading server preface: read " + socket + "read: connection reset by peer":      true,
		"failed to write client preface: write " + socket + "write: broken pipe":               true,
		"error reading server preface: read " + socket + "use of closed network connection":    false,
		"error reading server preface: read " + socket + "read: connection timed out":          false,
		"transport: Error while dialing: dial tcp 127.0.0.1:7001: connect: connection refused": false,
	} {
		description := (&node{settings: &settings{}}).describeDialFailure(errors.New(message))
		if strings.Contains(description, "certificates") != isExpected {
			t.Errorf("the description is %q; a mention of certificates is expected: %t", description, isExpected)
		}
	}
}
