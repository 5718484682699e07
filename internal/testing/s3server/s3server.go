// Package s3server runs SeaweedFS on loopback, for the tests of backups in S3.
package s3server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// Bucket exists in every server.
	Bucket = "backups"
	// AccessKey and SecretKey are the only credentials that a server accepts.
	AccessKey, SecretKey = "test-access-key", "test-secret-key"
	region               = "us-east-1"
	startTimeout         = 2 * time.Minute
)

// SetEnvironment makes the process and its children use only endpoint, with AccessKey and SecretKey, until t ends. They then
// read no file of the user, and ask no metadata service. Tests that call it may not run in parallel with each other.
func SetEnvironment(t testing.TB, endpoint string) {
	absentPath := filepath.Join(t.TempDir(), "absent")
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": endpoint, "AWS_ENDPOINT_URL_S3": "", "AWS_REGION": region, "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": AccessKey, "AWS_SECRET_ACCESS_KEY": SecretKey, "AWS_ACCESS_KEY": "", "AWS_SECRET_KEY": "",
		"AWS_SESSION_TOKEN": "", "AWS_PROFILE": "", "AWS_CONFIG_FILE": absentPath, "AWS_SHARED_CREDENTIALS_FILE": absentPath,
	} {
		// t.Setenv would keep t from running beside the tests that do not use S3.
		previous := os.Getenv(name)
		t.Cleanup(func() { _ = os.Setenv(name, previous) })
		if err := os.Setenv(name, value); err != nil {
			t.Fatal(err)
		}
	}
}

// Start runs a server until t ends, and calls SetEnvironment for it. It skips t unless weed is in PATH or CI is "true".
func Start(t testing.TB) {
	binaryPath, err := exec.LookPath("weed")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("the test needs SeaweedFS: put its program, weed, in PATH")
	} else if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`,
		AccessKey, SecretKey)
	if err := os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600); err != nil {
		t.Fatal(err)
	}
	command := exec.Command(binaryPath, "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=32", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock")
	portFlags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	ports := findFreePorts(t, len(portFlags))
	for index, name := range portFlags {
		command.Args = append(command.Args, "-"+name+"="+ports[index])
	}
	var log strings.Builder
	command.Dir, command.Stderr, command.Env = directory, &log, []string{"HOME=" + directory, "TMPDIR=" + directory}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_, _ = command.Process.Kill(), command.Wait()
		for index, name := range portFlags {
			// The server has no flag for the paths of these sockets.
			if service, isGRPC := strings.CutSuffix(name, ".port.grpc"); isGRPC {
				_ = os.Remove("/tmp/seaweedfs-" + service + "-grpc-" + ports[index] + ".sock")
			}
		}
		if t.Failed() {
			t.Logf("the log of SeaweedFS ends with:\n%s", log.String()[max(log.Len()-4000, 0):])
		}
	})
	address := net.JoinHostPort("127.0.0.1", ports[0])
	if err := createBucket(t.Context(), address); err != nil {
		t.Fatalf("SeaweedFS has not started: %v", err)
	}
	SetEnvironment(t, "http://"+address)
}

// findFreePorts avoids the kernel's ephemeral range, in which another test's connection can take a port before the
// server binds it, and the ports of local clusters.
func findFreePorts(t testing.TB, count int) (ports []string) {
	const firstPort, portCount = 2000, 4000
	for _, offset := range rand.Perm(portCount) {
		port := strconv.Itoa(firstPort + offset)
		if listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", port)); err == nil {
			_ = listener.Close()
			if ports = append(ports, port); len(ports) == count {
				return ports
			}
		}
	}
	t.Fatalf("fewer than %d ports from %d to %d are free", count, firstPort, firstPort+portCount-1)
	return nil
}

// createBucket returns once the server at address can store an object in Bucket.
func createBucket(ctx context.Context, address string) error {
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: region, MaxRetries: 1})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for ; ; time.Sleep(100 * time.Millisecond) {
		_ = client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{})
		if _, err := client.PutObject(ctx, Bucket, "ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{}); err == nil || ctx.Err() != nil {
			return err
		}
	}
}
