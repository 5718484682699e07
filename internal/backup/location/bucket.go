package location

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// The library repeats a request whose failure is transient. An attempt here also covers a response that breaks off,
	// and credentials that have expired.
	maxRequestCount, maxAttemptCount = 5, 3
	attemptBackoff                   = 500 * time.Millisecond
)

// bucket keeps the objects below a prefix of an S3 bucket. Each is written with one request, so no failure can leave a
// multipart upload.
type bucket struct {
	client      *minio.Client
	credentials *credentials.Credentials
	name        string
	// prefix is empty, or ends with a slash.
	prefix string
}

// openBucket takes BUCKET/PREFIX. The endpoint, region and credentials come from the variables and files of AWS's tools.
func openBucket(bucketAndPrefix string) (Location, error) {
	name, prefix, _ := strings.Cut(bucketAndPrefix, "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("location %q: %w", "s3://"+bucketAndPrefix, err)
	}
	customEndpoint := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	endpoint, err := url.Parse(cmp.Or(customEndpoint, defaultEndpoint))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the S3 endpoint %q in AWS_ENDPOINT_URL is not of the form https://HOST[:PORT]", customEndpoint)
	}
	opened := &bucket{
		name: name, prefix: strings.TrimLeft(path.Clean("/"+prefix)+"/", "/"),
		credentials: credentials.NewChainCredentials(listCredentialProviders(customEndpoint != "")),
	}
	opened.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds: opened.credentials, Secure: endpoint.Scheme == "https", MaxRetries: maxRequestCount,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	return opened, err
}

// listCredentialProviders includes the role of the machine or container only for AWS's own endpoint.
func listCredentialProviders(hasCustomEndpoint bool) []credentials.Provider {
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if hasCustomEndpoint || strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		return providers
	}
	return append(providers, &credentials.IAM{})
}

func (b *bucket) String() string { return "s3://" + strings.TrimSuffix(b.name+"/"+b.prefix, "/") }

// outputError is a failure of the writer that ReadObject has been given.
type outputError struct{ error }

func (e outputError) Unwrap() error { return e.error }

// runAttempts calls attempt, which concerns the object or directory name, until it succeeds or no other can.
func (b *bucket) runAttempts(ctx context.Context, operation, name string, attempt func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := attempt()
		code := minio.ToErrorResponse(err).Code
		switch {
		case err == nil:
			return nil
		case code == minio.NoSuchKey:
			err = fs.ErrNotExist
		case code == minio.NoSuchBucket || errors.As(err, &outputError{}) || attemptCount == maxAttemptCount:
		case notify.Sleep(ctx, attemptBackoff) == nil:
			b.credentials.Expire()
			continue
		}
		return fmt.Errorf("%s %s/%s: %w", operation, b, name, err)
	}
}

func (b *bucket) PutObject(ctx context.Context, name string, content io.ReaderAt, sizeBytes int64) error {
	// The server compares the MD5 sum, which makes a signature over the content unnecessary.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	return b.runAttempts(ctx, "write", name, func() error {
		_, err := b.client.PutObject(ctx, b.name, b.prefix+name, io.NewSectionReader(content, 0, sizeBytes), sizeBytes, options)
		return err
	})
}

// resumableOutput counts the bytes that writer has taken.
type resumableOutput struct {
	writer io.Writer
	offset int64
}

func (o *resumableOutput) Write(data []byte) (int, error) {
	byteCount, err := o.writer.Write(data)
	if o.offset += int64(byteCount); err != nil {
		return byteCount, outputError{err}
	}
	return byteCount, nil
}

func (b *bucket) ReadObject(ctx context.Context, name string, output io.Writer) error {
	resumable, entityTag := &resumableOutput{writer: output}, ""
	return b.runAttempts(ctx, "read", name, func() error {
		var options minio.GetObjectOptions
		if resumable.offset > 0 {
			if err := errors.Join(options.SetRange(resumable.offset, 0), options.SetMatchETag(entityTag)); err != nil {
				return err
			}
		}
		body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, options)
		if err != nil {
			return err
		}
		defer body.Close()
		entityTag = info.ETag
		return copyBlocks(ctx, resumable, body)
	})
}

func (b *bucket) ListObjects(ctx context.Context, directory string) (objects []Object, _ error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", Recursive: true}
	err := b.runAttempts(ctx, "list", directory, func() error {
		objects = nil
		for info := range b.client.ListObjectsIter(ctx, b.name, options) {
			if info.Err != nil {
				return info.Err
			}
			if name := strings.TrimPrefix(info.Key, b.prefix); !strings.HasSuffix(name, "/") {
				objects = append(objects, Object{Name: name, SizeBytes: info.Size, ModifiedAt: info.LastModified})
			}
		}
		return ctx.Err() // The iterator ends without an error.
	})
	sortObjects(objects)
	return objects, err
}

func (b *bucket) DeleteObject(ctx context.Context, name string) error {
	return b.runAttempts(ctx, "delete", name, func() error {
		return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
	})
}
