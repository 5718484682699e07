package tcpdial

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestLookupOutlivesTheDialThatStartedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failoverDelay, dialTimeout = 5 * time.Second, 3 * time.Second
		var lookupCount atomic.Int64
		d := &dialer{lookUpHost: func(ctx context.Context, _ string) ([]string, error) {
			lookupCount.Add(1)
			time.Sleep(failoverDelay)
			return []string{"127.0.0.1"}, ctx.Err()
		}}
		resolveHost := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			defer cancel()
			_, err := d.resolveHost(ctx, "db1")
			return err
		}
		if err := resolveHost(); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("the first dial returned %v; expected a timeout", err)
		}
		time.Sleep(failoverDelay - dialTimeout + time.Second)
		if err := resolveHost(); err != nil || lookupCount.Load() != 1 {
			t.Fatalf("the second dial returned %v after %d lookups; expected the first lookup's answer",
				err, lookupCount.Load())
		}
		time.Sleep(answerLifetime)
		_ = resolveHost()
		time.Sleep(failoverDelay + answerLifetime)
		if lookupCount.Load() != 2 {
			t.Fatalf("there were %d lookups; expected 2, since the answer has expired", lookupCount.Load())
		}
	})
}

func TestDialRepeatsFailedLookupAndPassesOverRefusingAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	lookupError := errors.New("no such host")
	d := &dialer{lookUpHost: func(context.Context, string) ([]string, error) {
		return []string{"::1", "127.0.0.1"}, lookupError
	}}
	if _, err := d.dial(t.Context(), "db1:"+port); !errors.Is(err, lookupError) {
		t.Fatalf("the dial returned %v; expected %v", err, lookupError)
	}
	lookupError = nil
	socket, err := d.dial(t.Context(), "db1:"+port)
	if err != nil {
		t.Fatal(err)
	}
	socket.Close()
}

// listenOnTwoAddresses returns a port at which the kernel accepts connections to 127.0.0.1 and 127.0.0.2.
func listenOnTwoAddresses(t *testing.T) (port string) {
	first, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { first.Close() })
	_, port, _ = net.SplitHostPort(first.Addr().String())
	second, err := net.Listen("tcp", "127.0.0.2:"+port)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { second.Close() })
	return port
}

func dialTwice(t *testing.T, d *dialer, hostPort string) (sockets [2]net.Conn) {
	for index := range sockets {
		socket, err := d.dial(t.Context(), hostPort)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		sockets[index] = socket
	}
	return sockets
}

func TestAddressThatAcceptsHidesNoOtherAddress(t *testing.T) {
	d := &dialer{lookUpHost: func(context.Context, string) ([]string, error) { return []string{"127.0.0.1", "127.0.0.2"}, nil }}
	sockets := dialTwice(t, d, "db1:"+listenOnTwoAddresses(t))
	if address := sockets[0].RemoteAddr().String(); address == sockets[1].RemoteAddr().String() {
		t.Errorf("both dials reached %s; expected both addresses", address)
	}
}

func TestOnlySocketsToAFormerAddressAreClosed(t *testing.T) {
	addresses, hostPort := []string{"127.0.0.1", "127.0.0.2"}, "db1:"+listenOnTwoAddresses(t)
	d := &dialer{lookUpHost: func(context.Context, string) ([]string, error) { return addresses, nil }}
	sockets := dialTwice(t, d, hostPort)
	addresses = addresses[:1]
	d.lookups.Delete("db1")
	d.closeOutdatedSockets(hostPort)
	_ = sockets[1].SetReadDeadline(time.Now().Add(10 * time.Second))
	if _, err := sockets[1].Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read of the socket to the former address returned %v; expected %v", err, net.ErrClosed)
	}
	if _, err := sockets[0].Write([]byte{0}); err != nil {
		t.Errorf("a write to the present address returned %v", err)
	}
}
