package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/internal/recordfile"
)

const recordFormatHelp = `A file is JSON Lines, CSV or TSV, and can be gzipped; - is standard input. Each record, or the header of a CSV or TSV
file, has "key" or "key_base64", and "value" or "value_base64". --key-column and --value-column select other columns of
a header. The last record of a key wins.`

// recordFormatFlags are the flags of every command that reads files of records.
type recordFormatFlags struct {
	format, keyColumn, valueColumn string
}

func (f *recordFormatFlags) addFlags(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringVar(&f.format, "format", "", "the input's `FORMAT`: jsonl, csv or tsv (default: by the file's extension)")
	cmd.Flags().StringVar(&f.keyColumn, "key-column", "", "CSV and TSV: take the keys from the column `NAME`, and ignore unused columns")
	cmd.Flags().StringVar(&f.valueColumn, "value-column", "", "CSV and TSV: take the values from the column `NAME`, and ignore unused columns")
	return cmd
}

// getLayout returns the layout of the file at path. defaultFormat is for an unknown extension, which is an error without one.
func (f *recordFormatFlags) getLayout(path string, defaultFormat recordfile.Format) (_ recordfile.Layout, err error) {
	layout := recordfile.Layout{
		IsFormatInferred: f.format == "", HasGzipExtension: recordfile.HasGzipExtension(path), KeyColumn: f.keyColumn, ValueColumn: f.valueColumn,
	}
	if f.format != "" {
		if layout.Format, err = recordfile.ParseFormat(f.format); err != nil {
			return layout, usageError{err}
		}
	} else if layout.Format, err = recordfile.GetPathFormat(path); err != nil {
		layout.Format = defaultFormat
	}
	switch {
	case layout.Format == "":
		return layout, newUsageError("the extension of %q is not .jsonl, .csv or .tsv; give its --format", path)
	case layout.Format == recordfile.JSONLines && layout.HasNamedColumns():
		return layout, newUsageError("--key-column and --value-column need CSV or TSV, and %q is read as JSON Lines; see --format", path)
	case f.keyColumn != "" && strings.EqualFold(f.keyColumn, f.valueColumn):
		return layout, newUsageError("--key-column and --value-column are both %q; they must differ", f.keyColumn)
	}
	return layout, nil
}
