package cli

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"iter"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
	"github.com/porchester-graph/bulkmover/internal/recordfile"
)

// argumentEncoding is the --base64 flag: how keys and values are spelled on the command line.
type argumentEncoding struct{ isBase64 bool }

func (e *argumentEncoding) addFlag(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().BoolVar(&e.isBase64, "base64", false, "keys and values on the command line are base64")
	return cmd
}

func (e *argumentEncoding) decode(name, text string) ([]byte, error) {
	if !e.isBase64 {
		return []byte(text), nil
	}
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, newUsageError("%s is not base64: %w", name, err)
	}
	return data, nil
}

func newPutCommand() *cobra.Command {
	var encoding argumentEncoding
	var valuePath string
	cmd := newClientCommand(&cobra.Command{
		Use:   "put PARTITION KEY VALUE",
		Short: "Set a key's value",
		Example: `  bulkmover put users alice '{"age": 30}'
  bulkmover put photos alice --value-file alice.jpg
  bulkmover put balances -- alice -5`,
		Args: func(cmd *cobra.Command, arguments []string) error {
			if valuePath != "" {
				return requireArguments("PARTITION", "KEY")(cmd, arguments)
			}
			return requireArguments("PARTITION", "KEY", "VALUE")(cmd, arguments)
		},
	}, func(in *invocation) (err error) {
		request := &bulkmoverpb.PutRequest{Partition: in.arguments[0]}
		if request.Key, err = encoding.decode("KEY", in.arguments[1]); err != nil {
			return err
		}
		if valuePath != "" {
			request.Value, err = in.readValueFile(valuePath)
		} else {
			request.Value, err = encoding.decode("VALUE", in.arguments[2])
		}
		if err != nil {
			return err
		}
		return in.printWrite(bulkmoverpb.NewKVClient(in.client).Put(in.ctx, request))
	})
	cmd.Flags().StringVar(&valuePath, "value-file", "", "read the value from `FILE`, or from standard input if it is -")
	return encoding.addFlag(cmd)
}

func (in *invocation) readValueFile(path string) ([]byte, error) {
	value, err := readInput(in, path, func(input io.Reader) ([]byte, error) {
		return io.ReadAll(io.LimitReader(input, bulkmoverpb.MaxValueBytes+1))
	})
	if len(value) > bulkmoverpb.MaxValueBytes {
		return nil, fmt.Errorf("--value-file %q exceeds the value limit of %d bytes", path, bulkmoverpb.MaxValueBytes)
	}
	return value, err
}

// printWrite prints the result of a write, which is nothing without --json, or returns its error.
func (in *invocation) printWrite(response *bulkmoverpb.WriteResponse, err error) error {
	if err != nil {
		return err
	}
	return in.printResult(map[string]uint64{"version": response.Version}, func(*textTable) {})
}

func newGetCommand() *cobra.Command {
	var encoding argumentEncoding
	var isRaw bool
	cmd := newClientCommand(&cobra.Command{
		Use:   "get PARTITION KEY",
		Short: "Print a key's value",
		Long: `Print a key's value and a newline. On a terminal an unprintable value is escaped.
The exit code is 1 if the key does not exist.`,
		Example: "  bulkmover get users alice\n  bulkmover get photos alice --raw > alice.jpg",
		Args:    requireArguments("PARTITION", "KEY"),
	}, func(in *invocation) error {
		key, err := encoding.decode("KEY", in.arguments[1])
		if err != nil {
			return err
		}
		value, found, err := in.client.Get(in.ctx, in.arguments[0], key)
		switch {
		case err != nil:
			return err
		case !found:
			return fmt.Errorf("key %q not found in partition %q", key, in.arguments[0])
		case in.json:
			value = recordfile.AppendRecordLine(nil, key, value)
		case isRaw:
		case getTerminalWidth(in.stdout) > 0:
			value = []byte(textformat.EscapeText(string(value)) + "\n")
		default:
			value = append(value, '\n')
		}
		_, err = in.stdout.Write(value)
		return err
	})
	cmd.Flags().BoolVar(&isRaw, "raw", false, "print the value's exact bytes, without a newline")
	cmd.MarkFlagsMutuallyExclusive("raw", "json")
	return encoding.addFlag(cmd)
}

func newDeleteCommand() *cobra.Command {
	var encoding argumentEncoding
	return encoding.addFlag(newClientCommand(&cobra.Command{
		Use:     "delete PARTITION KEY",
		Short:   "Delete a key",
		Example: "  bulkmover delete users alice",
		Args:    requireArguments("PARTITION", "KEY"),
	}, func(in *invocation) error {
		key, err := encoding.decode("KEY", in.arguments[1])
		if err != nil {
			return err
		}
		return in.printWrite(bulkmoverpb.NewKVClient(in.client).Delete(in.ctx,
			&bulkmoverpb.DeleteRequest{Partition: in.arguments[0], Key: key}))
	}))
}

func newScanCommand() *cobra.Command {
	var encoding argumentEncoding
	var prefix, start, end string
	var limit uint32
	var usesSnapshot bool
	cmd := newClientCommand(&cobra.Command{
		Use:     "scan PARTITION",
		Short:   "Print records in key order",
		Long:    "Print records in key order: an escaped key, a tab and an escaped value, or JSON Lines with --json.",
		Example: "  bulkmover scan depends --prefix curl/\n  bulkmover scan users --start a --end n --limit 10 --json",
		Args:    requireArguments("PARTITION"),
	}, func(in *invocation) (err error) {
		request := &bulkmoverpb.ScanRequest{Partition: in.arguments[0], Limit: limit}
		if request.Prefix, err = encoding.decode("--prefix", prefix); err != nil {
			return err
		}
		if request.StartKey, err = encoding.decode("--start", start); err != nil {
			return err
		}
		if request.EndKey, err = encoding.decode("--end", end); err != nil {
			return err
		}
		if !usesSnapshot {
			return in.printRecords(in.client.ScanAll(in.ctx, request))
		}
		snapshot, err := in.client.OpenSnapshot(in.ctx, request.Partition)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		return in.printRecords(snapshot.ScanAll(in.ctx, request))
	})
	cmd.Flags().BoolVar(&usesSnapshot, "snapshot", false,
		"read each range at one version, instead of each page of about 2 MiB at its own")
	cmd.Flags().StringVar(&prefix, "prefix", "", "only keys that begin with `PREFIX`")
	cmd.Flags().StringVar(&start, "start", "", "only keys at or after `KEY`")
	cmd.Flags().StringVar(&end, "end", "", "only keys before `KEY`")
	cmd.Flags().Uint32Var(&limit, "limit", 0, "at most `N` records (default all)")
	return encoding.addFlag(cmd)
}

func (in *invocation) printRecords(records iter.Seq2[*bulkmoverpb.Record, error]) error {
	output := bufio.NewWriterSize(in.stdout, 64<<10)
	var line []byte
	for record, err := range records {
		if err != nil {
			_ = output.Flush()
			return err
		}
		if in.json {
			line = recordfile.AppendRecordLine(line[:0], record.Key, record.Value)
		} else {
			line = append(textformat.AppendEscapedText(line[:0], record.Key), '\t')
			line = append(textformat.AppendEscapedText(line, record.Value), '\n')
		}
		if _, err := output.Write(line); err != nil {
			return err
		}
	}
	return output.Flush()
}
