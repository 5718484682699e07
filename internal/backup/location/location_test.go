package location

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/porchester-graph/bulkmover/internal/testing/s3server"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustOpen(t *testing.T, text string) Location {
	t.Helper()
	opened, err := Open(text)
	requireNoError(t, err)
	return opened
}

func newContent(sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func putAndRead(t *testing.T, target Location, name string, content []byte) {
	t.Helper()
	requireNoError(t, target.PutObject(t.Context(), name, bytes.NewReader(content), int64(len(content))))
	var output bytes.Buffer
	if requireNoError(t, target.ReadObject(t.Context(), name, &output)); !bytes.Equal(output.Bytes(), content) {
		t.Fatalf("object %s has %d bytes that differ from the %d written ones", name, output.Len(), len(content))
	}
}

// checkLocation takes an empty location.
func checkLocation(t *testing.T, target Location) {
	requireListed := func(directory string, expected ...string) {
		t.Helper()
		objects, err := target.ListObjects(t.Context(), directory)
		requireNoError(t, err)
		var actual []string
		for _, object := range objects {
			actual = append(actual, fmt.Sprint(object.Name, " ", object.SizeBytes))
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("directory %s has %q, expected %q", directory, actual, expected)
		}
	}
	requireListed("a")
	if err := target.ReadObject(t.Context(), "a/absent", &bytes.Buffer{}); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the read of an absent object returned %v", err)
	}
	for name, sizeBytes := range map[string]int{"a/b/2": 1, "a/b/1": 1 << 20, "a/c": 5, "ab/d": 3} {
		putAndRead(t, target, name, newContent(sizeBytes))
	}
	putAndRead(t, target, "a/c", newContent(2))
	requireListed("a", "a/b/1 1048576", "a/b/2 1", "a/c 2")
	for _, name := range []string{"a/b/1", "a/b/2", "a/b/2"} {
		requireNoError(t, target.DeleteObject(t.Context(), name))
	}
	requireListed("a", "a/c 2")
	putAndRead(t, target, "a/b/3", newContent(1))
}

func TestDirectory(t *testing.T) {
	checkLocation(t, mustOpen(t, filepath.Join(t.TempDir(), "new", "directory")))
}

// startProxy passes the requests for which intercept returns false to the server of the environment, and replaces that.
func startProxy(t *testing.T, intercept func(http.ResponseWriter, *http.Request, http.Handler) bool) {
	server, err := url.Parse(os.Getenv("AWS_ENDPOINT_URL"))
	requireNoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(server)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !intercept(response, request, forwarder) {
			forwarder.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(proxy.Close)
	s3server.SetEnvironment(t, proxy.URL)
}

func TestBucket(t *testing.T) {
	s3server.Start(t)
	const root = "s3://" + s3server.Bucket
	t.Run("WithoutPrefix", func(t *testing.T) { checkLocation(t, mustOpen(t, root)) })
	t.Run("WithPrefix", func(t *testing.T) { checkLocation(t, mustOpen(t, root+"/some prefix/x/")) })
	t.Run("NamesCauseOfRefusal", func(t *testing.T) {
		if _, err := mustOpen(t, "s3://absent-bucket").ListObjects(t.Context(), "a"); err == nil || !strings.Contains(err.Error(), "bucket does not exist") {
			t.Errorf("the list of an absent bucket returned %v", err)
		}
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
		if _, err := mustOpen(t, root).ListObjects(t.Context(), "a"); err == nil || !strings.Contains(err.Error(), "signature") {
			t.Errorf("a list with a wrong key returned %v", err)
		}
	})
	t.Run("UsesNoMultipartUpload", func(t *testing.T) {
		startProxy(t, func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			if request.URL.Query().Has("uploads") {
				t.Errorf("%s %s begins a multipart upload", request.Method, request.URL)
			}
			return false
		})
		putAndRead(t, mustOpen(t, root), "large", newContent(40<<20))
	})
	t.Run("ContinuesBrokenDownload", func(t *testing.T) {
		var readCount atomic.Int64
		startProxy(t, func(response http.ResponseWriter, request *http.Request, server http.Handler) bool {
			if request.Method != http.MethodGet || readCount.Add(1) > 1 {
				return false
			}
			recorded := httptest.NewRecorder()
			server.ServeHTTP(recorded, request)
			for name, values := range recorded.Header() {
				response.Header()[name] = values
			}
			_, _ = response.Write(recorded.Body.Bytes()[:recorded.Body.Len()/2])
			return true
		})
		if putAndRead(t, mustOpen(t, root), "broken", newContent(1<<20)); readCount.Load() != 2 {
			t.Errorf("the download took %d requests, expected 2", readCount.Load())
		}
	})
	t.Run("RefreshesExpiredCredentials", testExpiredCredentialsAreRefreshed)
}

// testExpiredCredentialsAreRefreshed expires the credentials before a write and before a read. Their file then has valid ones.
func testExpiredCredentialsAreRefreshed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	writeCredentials := func(accessKey string) {
		text := fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", accessKey, s3server.SecretKey)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Error(err)
		}
	}
	var refusalCount atomic.Int64
	startProxy(t, func(response http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if !strings.Contains(request.Header.Get("Authorization"), "Credential=expired/") {
			return false
		}
		refusalCount.Add(1)
		writeCredentials(s3server.AccessKey)
		http.Error(response, "<Error><Code>ExpiredToken</Code><Message>The provided token has expired.</Message></Error>", http.StatusBadRequest)
		return true
	})
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	for _, call := range []func(Location) error{
		func(target Location) error {
			return target.PutObject(t.Context(), "refreshed", strings.NewReader("text"), 4)
		},
		func(target Location) error { return target.ReadObject(t.Context(), "refreshed", &bytes.Buffer{}) },
	} {
		writeCredentials("expired")
		if requireNoError(t, call(mustOpen(t, "s3://"+s3server.Bucket))); refusalCount.Swap(0) == 0 {
			t.Error("no request had the expired credentials")
		}
	}
}

func TestCustomEndpointUsesNoMetadataService(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "")
	for _, provider := range listCredentialProviders(true) {
		if _, isMetadata := provider.(*credentials.IAM); isMetadata {
			t.Error("the providers include the metadata service")
		}
	}
}

func TestInvalidLocationIsRefused(t *testing.T) {
	s3server.SetEnvironment(t, "127.0.0.1:1")
	for text, expectedCause := range map[string]string{
		"": "is empty", "gs://bucket": "neither a directory nor", "s3://": "Bucket name", "s3://a/b": "Bucket name", "s3://bucket": "AWS_ENDPOINT_URL",
		"s3:/bucket/prefix": "not of the form", "s3:bucket": "not of the form",
	} {
		if _, err := Open(text); err == nil || !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("Open(%q) returned %v, expected an error with %q", text, err, expectedCause)
		}
	}
}
