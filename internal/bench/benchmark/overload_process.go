package benchmark

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"

	"github.com/porchester-graph/bulkmover/internal/rpc/security"
)

// overloadStep is a request to the process that sends an overload. The steps come once each, in this order.
type overloadStep string

const (
	stepCapacity overloadStep = "capacity" // loads the partition, and answers with its capacity
	stepStart    overloadStep = "start"
	stepMark     overloadStep = "mark" // begins the interval of the goodput
	stepStop     overloadStep = "stop" // answers with an OverloadResult
	stepVerify   overloadStep = "verify"
)

// The process reads an overloadGreeting and then the steps as JSON, and writes an overloadAnswer for each step.
type overloadGreeting struct {
	Config OverloadConfig
	Binary string
}

type overloadAnswer struct {
	Value any
	Error string
}

// overloadProcess is a child process that runs ServeOverload or ServeNeighbors.
type overloadProcess struct {
	command *exec.Cmd
	input   io.WriteCloser
	answers *json.Decoder
}

func startOverloadProcess(ctx context.Context, arguments []string, greeting any) (*overloadProcess, error) {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stderr, command.WaitDelay = os.Stderr, adminTimeout
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // It drops its partition.
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &overloadProcess{command: command, input: input, answers: json.NewDecoder(output)}
	if err := json.NewEncoder(input).Encode(greeting); err != nil {
		return nil, errors.Join(err, p.close())
	}
	return p, nil
}

// describeConnection returns config with the fields by which another process reaches the cluster.
func (e *environment) describeConnection(config ClusterConfig) ClusterConfig {
	if e.local != nil {
		config.Endpoints, config.ClusterID = e.local.GetEndpoints(), e.local.GetClusterID()
		config.CertificateDirectory = e.local.GetCertificateDirectory(security.RoleAdmin)
	}
	return config
}

// call performs a step, and decodes its answer into value, which may be nil.
func (p *overloadProcess) call(step overloadStep, value any) error {
	answer := overloadAnswer{Value: value}
	err := json.NewEncoder(p.input).Encode(step)
	if err == nil {
		err = p.answers.Decode(&answer)
	}
	if err == nil && answer.Error != "" {
		err = errors.New(answer.Error)
	}
	if err != nil {
		return fmt.Errorf("step %s of the second process: %w", step, err)
	}
	return nil
}

func (p *overloadProcess) close() error { return errors.Join(p.input.Close(), p.command.Wait()) }

// ServeOverload sends the overload of RunOverload in another process. It owns the overloaded partition until input ends.
func ServeOverload(ctx context.Context, input io.Reader, output io.Writer) (err error) {
	requests := json.NewDecoder(input)
	var greeting overloadGreeting
	if err := requests.Decode(&greeting); err != nil {
		return fmt.Errorf("read the configuration: %w", err)
	}
	config := greeting.Config
	config.Binary, config.TLS, config.NodeArguments = greeting.Binary, false, nil
	if err := config.Validate(); err != nil {
		return err
	}
	sender := &overloadSender{OverloadConfig: config}
	if sender.partition, err = config.defineOverloadedPartition(); err != nil {
		return err
	}
	if sender.environment, err = openEnvironment(ctx, config.ClusterConfig, config.Profile); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, sender.stopTraffic(), sender.environment.close()) }()
	return serveSteps(requests, output, []overloadStep{stepCapacity, stepStart, stepMark, stepStop, stepVerify},
		func(step overloadStep) (any, error) { return sender.performStep(ctx, step) })
}

// serveSteps answers each of steps as it is requested. It ends after the first that fails, or with requests.
func serveSteps(requests *json.Decoder, output io.Writer, steps []overloadStep, perform func(overloadStep) (any, error)) error {
	for _, expected := range steps {
		var step overloadStep
		if err := requests.Decode(&step); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || step != expected {
			return errors.Join(fmt.Errorf("the step is %q; expected %q", step, expected), err)
		}
		var answer overloadAnswer
		var stepError error
		if answer.Value, stepError = perform(step); stepError != nil {
			answer.Error = stepError.Error()
		}
		if err := json.NewEncoder(output).Encode(answer); err != nil || stepError != nil {
			return err
		}
	}
	return nil
}
