package kv

import (
	"errors"
	"io"
	"log"
	"os"
	"os/exec"
	"runtime/debug"
)

const crashMonitorVariable = "EMBEDDED_KV_IS_CRASH_MONITOR"

// StartCrashMonitor starts a child process that prints the recovery steps if this process crashes. Badger and Bolt
// panic or fault at some damage, in goroutines whose panics a program cannot recover. The child runs the same
// executable, so main must call this first. The child ends with its parent.
func StartCrashMonitor() error {
	if os.Getenv(crashMonitorVariable) != "" {
		if reportBytes, _ := io.Copy(io.Discard, os.Stdin); reportBytes > 0 {
			log.Printf("the node has crashed. If its disk is full, free space and start it again. Otherwise a file may be "+
				"damaged.\nIf the first stack names badger: %s.\nIf it names bbolt: %s.", restorationSteps, replacementSteps)
		}
		os.Exit(0)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	monitor := exec.Command(executable)
	monitor.Env, monitor.Stdin, monitor.Stderr = append(os.Environ(), crashMonitorVariable+"=1"), reader, os.Stderr
	return errors.Join(monitor.Start(), debug.SetCrashOutput(writer, debug.CrashOptions{}), reader.Close(), writer.Close())
}
