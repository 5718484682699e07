package faultinject

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
	"time"
)

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// connectTo returns both ends of a connection from caller, or from a client if that is nil.
func connectTo(t testing.TB, callee, caller *Injector) (dialed, accepted net.Conn) {
	listener := callee.WrapListener(listenOnLoopback(t))
	acceptErr := make(chan error)
	go func() {
		var err error
		accepted, err = listener.Accept()
		acceptErr <- err
	}()
	var err error
	if caller == nil {
		dialed, err = net.Dial("tcp", listener.Addr().String())
	} else {
		dialed, err = caller.Dial(t.Context(), listener.Addr().String())
	}
	requireNoError(t, err)
	requireNoError(t, <-acceptErr)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

// startTransfer writes a message to sender, and reports when receiver has read it.
func startTransfer(sender, receiver net.Conn) chan error {
	const message = "PRI * HTTP/2.0"
	result := make(chan error, 1)
	go func() {
		_, writeErr := io.WriteString(sender, message)
		received := make([]byte, len(message))
		_, err := io.ReadFull(receiver, received)
		if err == nil && string(received) != message {
			err = fmt.Errorf("received %q; expected %q", received, message)
		}
		result <- errors.Join(writeErr, err)
	}()
	return result
}

func TestConnectionDeliversEveryByteWrittenBeforeClose(t *testing.T) {
	for _, profile := range []string{"slow", "fast"} { // They differ in their segment size.
		t.Run(profile, func(t *testing.T) { checkDelivery(t, profile) })
	}
}

func checkDelivery(t *testing.T, profile string) {
	caller, callee := newTestInjector(t, Config{NodeID: 1, Profile: profile}), newTestInjector(t,
		Config{NodeID: 4, Group: 1, Profile: profile})
	dialed, accepted := connectTo(t, callee, caller)
	expected := make([]byte, 8<<20)
	source := rand.NewChaCha8([32]byte{1})
	_, _ = source.Read(expected)
	go func() {
		defer dialed.Close()
		for random, remaining := rand.New(source), expected; len(remaining) > 0; {
			byteCount, err := dialed.Write(remaining[:min(len(remaining), random.IntN(1<<random.IntN(20)))])
			if err != nil {
				return
			}
			remaining = remaining[byteCount:]
		}
	}()
	if received, err := io.ReadAll(accepted); err != nil || !bytes.Equal(received, expected) {
		t.Fatalf("received %d bytes, error %v; expected the %d bytes that were sent", len(received), err, len(expected))
	}
	for _, queue := range []*rateQueue{&caller.egress, &callee.ingress} {
		expectReservedBytes(t, queue, int64(len(expected)))
	}
}

func TestLinkDependsOnPeer(t *testing.T) {
	callee := newTestInjector(t, Config{NodeID: 4, Group: 1, Profile: "slow"})
	for name, test := range map[string]struct {
		caller        *Injector
		expectedDelay time.Duration
		isLimited     bool
	}{
		"client":      {nil, 0, true},
		"self":        {callee, 0, false},
		"same group":  {newTestInjector(t, Config{NodeID: 5, Group: 1, Profile: "slow"}), time.Millisecond, true},
		"other group": {newTestInjector(t, Config{NodeID: 7, Group: 2, Profile: "slow"}), 10 * time.Millisecond, true},
	} {
		dialed, accepted := connectTo(t, callee, test.caller)
		requireNoError(t, <-startTransfer(dialed, accepted))
		link := accepted.(*limitedConnection).link
		if isLimited := link.ingress == &callee.ingress; link.delay != test.expectedDelay ||
			isLimited != test.isLimited {
			t.Errorf("%s: delay %v, limited %t; expected %v, %t",
				name, link.delay, isLimited, test.expectedDelay, test.isLimited)
		}
		if limited, ok := dialed.(*limitedConnection); ok {
			if <-limited.identified; limited.link.delay != test.expectedDelay {
				t.Errorf("%s: the caller's delay is %v; expected %v", name, limited.link.delay, test.expectedDelay)
			}
		}
	}
}

func TestBlockedDirectionStallsUntilCleared(t *testing.T) {
	for name, faults := range map[string]Faults{
		"inbound": {BlockInbound: []uint64{2}}, "outbound": {BlockOutbound: []uint64{2}},
		"clients": {BlockClients: true},
	} {
		t.Run(name, func(t *testing.T) {
			node, peer := newTestInjector(t, Config{NodeID: 1}), newTestInjector(t, Config{NodeID: 2})
			setFaults(t, node, faults)
			peerEnd, nodeEnd := connectTo(t, node, peer)
			sender, receiver := peerEnd, nodeEnd
			switch name {
			case "outbound":
				sender, receiver = nodeEnd, peerEnd
			case "clients":
				sender, receiver = connectTo(t, node, nil)
			}
			blocked := startTransfer(sender, receiver)
			waitForStatus(t, node, func(status Status) bool { return status.StalledTransferCount > 0 })
			if name == "clients" {
				requireNoError(t, <-startTransfer(peerEnd, nodeEnd))
			} else {
				requireNoError(t, <-startTransfer(receiver, sender))
			}
			requireNoError(t, <-startTransfer(connectTo(t, node, newTestInjector(t, Config{NodeID: 3}))))
			if len(blocked) > 0 {
				t.Fatalf("the blocked transfer ended: %v", <-blocked)
			}
			setFaults(t, node, Faults{})
			requireNoError(t, <-blocked)
		})
	}
}

func TestCloseInterruptsBlockedReadAndWrite(t *testing.T) {
	node := newTestInjector(t, Config{NodeID: 1})
	setFaults(t, node, Faults{BlockInbound: []uint64{2}, BlockOutbound: []uint64{2}})
	peerEnd, nodeEnd := connectTo(t, node, newTestInjector(t, Config{NodeID: 2}))
	readResult, writtenBytes := startTransfer(peerEnd, nodeEnd), make(chan int)
	go func() {
		byteCount, _ := nodeEnd.Write(make([]byte, 8<<20))
		writtenBytes <- byteCount
	}()
	waitForStatus(t, node, func(status Status) bool { return status.StalledTransferCount == 2 })
	requireNoError(t, nodeEnd.Close())
	if err := <-readResult; !errors.Is(err, net.ErrClosed) {
		t.Errorf("Read error = %v; expected net.ErrClosed", err)
	}
	if byteCount := <-writtenBytes; byteCount > minConnectionQueueBytes+segmentBytes {
		t.Errorf("a blocked connection accepted %d bytes", byteCount)
	}
}

func TestDialEndsWithContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := newTestInjector(t, Config{}).Dial(ctx, listenOnLoopback(t).Addr().String()); !errors.Is(err,
		context.DeadlineExceeded) {
		t.Errorf("error = %v; expected DeadlineExceeded from a peer that does not answer", err)
	}
}

func FuzzReadPreamble(f *testing.F) {
	f.Add(append(preambleMagic[:], make([]byte, 16)...))
	f.Add([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		if peer, err := readPreamble(bytes.NewReader(input)); err == nil {
			var encoded bytes.Buffer
			requireNoError(t,
				(&Injector{config: Config{NodeID: peer.NodeID, Group: peer.Group}}).writePreamble(&encoded))
			if !bytes.HasPrefix(input, encoded.Bytes()) {
				t.Errorf("%x decodes as %+v, which encodes as %x", input, peer, encoded.Bytes())
			}
		}
	})
}

func runNetworkBenchmark(b *testing.B, run func(b *testing.B, dialed, accepted net.Conn)) {
	for _, name := range []string{"native", "reference", "slow", "fast"} {
		b.Run(name, func(b *testing.B) {
			dialed, accepted := connectTo(b, newTestInjector(b, Config{NodeID: 1, Profile: name}),
				newTestInjector(b, Config{NodeID: 4, Group: 1, Profile: name}))
			run(b, dialed, accepted)
		})
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	runNetworkBenchmark(b, func(b *testing.B, dialed, accepted net.Conn) {
		go func() { _, _ = io.Copy(accepted, accepted) }()
		var latencies []time.Duration
		for b.Loop() {
			start := time.Now()
			requireNoError(b, <-startTransfer(dialed, dialed))
			latencies = append(latencies, time.Since(start))
		}
		reportPercentiles(b, latencies)
	})
}

// BenchmarkThroughput reports the CPU time of both ends together.
func BenchmarkThroughput(b *testing.B) {
	getCPUNanoseconds := func() int64 {
		var usage syscall.Rusage
		requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	runNetworkBenchmark(b, func(b *testing.B, dialed, accepted net.Conn) {
		go func() {
			for data, err := make([]byte, 256<<10), error(nil); err == nil; {
				_, err = dialed.Write(data)
			}
		}()
		buffer, start := make([]byte, 256<<10), getCPUNanoseconds()
		b.SetBytes(int64(len(buffer)))
		for b.Loop() {
			_, err := io.ReadFull(accepted, buffer)
			requireNoError(b, err)
		}
		b.ReportMetric(float64(getCPUNanoseconds()-start)/float64(b.N*len(buffer)), "cpu-s/GB")
	})
}
