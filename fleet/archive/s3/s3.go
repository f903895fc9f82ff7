// Package s3 keeps a continuous archive in a bucket of any server with the API of Amazon S3 and its conditional writes.
// It is a package of its own so that hosts need not link the client library.
//
// It uses only the keys that it is given. It looks for no other credentials, and asks no metadata service. It obeys
// HTTPS_PROXY, and replaces an endpoint of Amazon's by the one for the region.
package s3

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// Scheme is the prefix of a bucket's URL.
const Scheme = "s3://"

// silence is how long a connection may move no byte before its request fails. A slow link may take any time.
const silence = time.Minute

// attempts is how often a request is made, if it fails in a way that may pass.
const attempts = 3

// watchedConn is a connection that fails once nothing has moved on it for a while.
type watchedConn struct {
	net.Conn
	silence time.Duration
}

func (c watchedConn) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.silence)) // It fails only on a closed connection, as the read then does.
	return c.Conn.Read(p)
}

func (c watchedConn) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.silence))
	return c.Conn.Write(p)
}

// Server has the address and credentials of an S3 server.
type Server struct {
	// Endpoint is the server's URL, such as https://s3.eu-west-1.amazonaws.com. It has no default.
	Endpoint string
	// Region is us-east-1 by default.
	Region                             string
	AccessKey, SecretKey, SessionToken string
}

// FromEnvironment returns the Server that the standard AWS_* environment variables describe.
func FromEnvironment() Server {
	return Server{
		Endpoint: cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")), Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	}
}

// Bucket is the objects under one prefix of a bucket. It implements timeline.Store.
type Bucket struct {
	client         *minio.Client
	bucket, prefix string
}

// Open returns the bucket at a URL of the form s3://bucket/prefix. It sends no request.
func (s Server) Open(location string) (*Bucket, error) { return s.open(location, silence) }

func (s Server) open(location string, silence time.Duration) (*Bucket, error) {
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(location, Scheme), "/")
	endpoint, err := url.Parse(s.Endpoint)
	switch {
	case !strings.HasPrefix(location, Scheme) || bucket == "":
		return nil, fmt.Errorf("%q names no bucket; write s3://BUCKET/PREFIX", location)
	case err != nil || endpoint.Host == "" || endpoint.Scheme != "https" && endpoint.Scheme != "http" || strings.Trim(endpoint.Path, "/") != "":
		return nil, errors.New("set AWS_ENDPOINT_URL to the S3 server's scheme, host and port, such as https://s3.eu-west-1.amazonaws.com")
	case s.AccessKey == "" || s.SecretKey == "":
		return nil, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY; no other source of credentials is tried")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.IdleConnTimeout = silence / 2
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, silence}, nil
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(s.AccessKey, s.SecretKey, s.SessionToken), Secure: endpoint.Scheme == "https", Region: cmp.Or(s.Region, "us-east-1"),
		MaxRetries: attempts, Transport: transport,
	})
	return &Bucket{client: client, bucket: bucket, prefix: strings.Trim(path.Clean("/"+prefix), "/")}, err
}

func (b *Bucket) String() string { return Scheme + path.Join(b.bucket, b.prefix) }

func (b *Bucket) key(name string) string { return path.Join(b.prefix, name) }

// Create implements timeline.Store.
func (b *Bucket) Create(ctx context.Context, name string, data []byte) (err error) {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	options.SetMatchETagExcept("*")
	for range attempts {
		_, err = b.client.PutObject(ctx, b.bucket, b.key(name), bytes.NewReader(data), int64(len(data)), options)
		if failure := minio.ToErrorResponse(err); failure.Code == minio.PreconditionFailed {
			return fmt.Errorf("%s: %w", name, fs.ErrExist)
		} else if failure.StatusCode != http.StatusConflict { // A rival's write of that name was under way.
			break
		}
	}
	return err
}

// Read implements timeline.Store.
func (b *Bucket) Read(ctx context.Context, name string) ([]byte, error) {
	for attempt := 1; ; attempt++ { // The library repeats a request only until the reply begins.
		body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.bucket, b.key(name), minio.GetObjectOptions{})
		if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
			return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
		} else if err != nil {
			return nil, fmt.Errorf("read %s in %s: %w", name, b, err)
		}
		data, err := io.ReadAll(body)
		if _ = body.Close(); err == nil {
			return data, nil
		} else if attempt == attempts {
			return nil, fmt.Errorf("read %s in %s: %w", name, b, err)
		}
	}
}

// List implements timeline.Store.
func (b *Bucket) List(ctx context.Context, folder, after string) (names []string, err error) {
	prefix := b.key(folder) + "/"
	options := minio.ListObjectsOptions{Prefix: prefix, Recursive: true}
	if after != "" {
		options.StartAfter = b.key(after)
	}
	for o := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if o.Err != nil {
			return nil, o.Err
		}
		names = append(names, folder+"/"+strings.TrimPrefix(o.Key, prefix))
	}
	slices.Sort(names)
	return names, ctx.Err() // The library ends a listing without an error when ctx is canceled.
}

// Delete implements timeline.Store.
func (b *Bucket) Delete(ctx context.Context, names []string) error {
	objects := make([]minio.ObjectInfo, len(names))
	for i, name := range names {
		objects[i].Key = b.key(name)
	}
	results, err := b.client.RemoveObjectsWithIter(ctx, b.bucket, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		if result.Err != nil {
			return result.Err
		}
	}
	return ctx.Err()
}
