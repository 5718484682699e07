package localcluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// terminateTimeout is how long a node may take to exit after SIGTERM before it is killed.
	terminateTimeout = 15 * time.Second
	logTailBytes     = 2048
)

// process is one run of a node.
type process struct {
	node    Node
	command *exec.Cmd
	// logOffset is where this run's output begins in the log file.
	logOffset int64
	// isExitExpected is set before a signal that ends the process.
	isExitExpected atomic.Bool
	isPaused       atomic.Bool
	// exited is closed once the process has been reaped; command.ProcessState is then set.
	exited chan struct{}
}

// startProcess adds variables to the environment. It calls onUnexpectedExit if the process exits other than by kill or terminate.
func startProcess(node Node, variables []string, onUnexpectedExit func(error)) (*process, error) {
	logFile, err := os.OpenFile(node.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	p := &process{node: node, command: exec.Command(node.Command[0], node.Command[1:]...), exited: make(chan struct{})}
	if p.logOffset, err = logFile.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	p.command.Stdout, p.command.Stderr, p.command.SysProcAttr = logFile, logFile, newProcessAttributes()
	p.command.Env = append(os.Environ(), variables...)
	started := make(chan error)
	go func() {
		// The parent-death signal is sent when the thread that started the child exits.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := p.command.Start()
		if started <- err; err != nil {
			return
		}
		_ = p.command.Wait() // ProcessState has the result.
		close(p.exited)
		if !p.isExitExpected.Load() {
			onUnexpectedExit(p.newExitError())
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start node %d: %w", node.ID, err)
	}
	return p, nil
}

// isRunning is false for a nil process.
func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// newExitError describes a process that has exited.
func (p *process) newExitError() error {
	return fmt.Errorf("node %d exited (%s); %s ends with:\n%s",
		p.node.ID, p.command.ProcessState, p.node.LogFile, p.readLogTail())
}

func (p *process) readLogTail() []byte {
	file, err := os.Open(p.node.LogFile)
	if err != nil {
		return []byte(err.Error())
	}
	defer file.Close()
	size, _ := file.Seek(0, io.SeekEnd)
	offset := max(p.logOffset, size-logTailBytes)
	tail, _ := io.ReadAll(io.NewSectionReader(file, offset, logTailBytes))
	if _, wholeLines, _ := bytes.Cut(tail, []byte("\n")); offset > p.logOffset && len(wholeLines) > 0 {
		tail = wholeLines
	}
	return bytes.TrimSpace(tail)
}

func (p *process) setPaused(isPaused bool) error {
	p.isPaused.Store(isPaused)
	if isPaused {
		return p.command.Process.Signal(syscall.SIGSTOP)
	}
	return p.command.Process.Signal(syscall.SIGCONT)
}

func (p *process) kill() {
	p.isExitExpected.Store(true)
	_ = p.command.Process.Kill() // Fails only if the process has exited.
	<-p.exited
}

// terminate ends the process, paused or not, and reports an exit that was not clean. It does nothing
// if the process has exited.
func (p *process) terminate() error {
	p.isExitExpected.Store(true)
	if p.command.Process.Signal(syscall.SIGTERM) != nil {
		<-p.exited
		return nil
	}
	_ = p.setPaused(false)
	select {
	case <-p.exited:
	case <-time.After(terminateTimeout):
		p.kill()
		return fmt.Errorf("killed %v after SIGTERM: %w", terminateTimeout, p.newExitError())
	}
	// The exit code is -1 if the signal arrived before the node had installed its handler.
	if p.command.ProcessState.ExitCode() > 0 {
		return p.newExitError()
	}
	return nil
}
