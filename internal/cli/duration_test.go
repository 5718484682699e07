package cli

import (
	"testing"
	"time"

	"github.com/spf13/cobra"
)

func TestKeepSourceAcceptsDays(t *testing.T) {
	const day = 24 * time.Hour
	// A duration of 0 stands for a refusal.
	for text, expected := range map[string]time.Duration{
		"7d": 7 * day, "1d12h": 36 * time.Hour, "2w": 14 * day, "24h": day, "1.5h": 90 * time.Minute,
		"7": 0, "d": 0, "": 0, "-1h": 0, "-1d": 0, "999999d": 0,
	} {
		var flags moveOptionFlags
		var actual time.Duration
		if flags.addFlags(&cobra.Command{}).Flags().Set("keep-source", text) == nil {
			options, err := flags.getOptions()
			if actual = time.Duration(options.GetKeepSourceMs()) * time.Millisecond; err == nil && expected == 0 {
				t.Errorf("--keep-source %q is accepted", text)
			}
		}
		if actual != expected {
			t.Errorf("--keep-source %q is %v; expected %v", text, actual, expected)
		}
	}
}
