package localcluster

import (
	"io"
	"testing"
)

func TestStoppedClusterKeepsItsPortsUntilTheirRelease(t *testing.T) {
	cluster := &Cluster{lock: io.NopCloser(nil)}
	port, err := cluster.ports.reserveFreePort()
	if err != nil {
		t.Fatal(err)
	}
	releasePorts, err := cluster.StopKeepingPorts()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := ReservePort(port); err == nil {
		t.Errorf("port %d could be reserved before its release", port)
	}
	if releasePorts(); len(cluster.ports) != 0 {
		t.Errorf("%d reservations remain after the release", len(cluster.ports))
	}
}
