package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// requestTimeout includes the retries of the S3 client.
	requestTimeout        = 2 * time.Minute
	maxUpdateAttemptCount = 20
)

type bucket struct {
	client               *minio.Core
	name, prefix         string
	requestTimeout       time.Duration
	areConditionsChecked atomic.Bool
}

// openBucket contacts no default endpoint and no instance metadata service: the user names the region or the endpoint.
func openBucket(location string) (Store, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(location, "s3://"), "/")
	if name == "" || strings.ContainsAny(location, "?@") || strings.Contains(name, ":") {
		return nil, errors.New("the location is not s3://BUCKET/PREFIX; the endpoint belongs in AWS_ENDPOINT_URL")
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	region := cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	endpoint, err := getEndpoint(region)
	if err != nil {
		return nil, err
	}
	keys := credentials.NewChainCredentials([]credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials)})
	if value, err := keys.GetWithContext(nil); err != nil || value.SignerType.IsAnonymous() {
		return nil, fmt.Errorf("%s needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or a profile in ~/.aws/credentials", location)
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{Creds: keys, Region: region, Secure: endpoint.Scheme == "https"})
	return &bucket{client: client, name: name, prefix: prefix, requestTimeout: requestTimeout}, err
}

func getEndpoint(region string) (*url.URL, error) {
	text := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	if text == "" && region == "" {
		return nil, errors.New("an s3:// location needs AWS_REGION for Amazon S3, or AWS_ENDPOINT_URL for another service")
	}
	text = cmp.Or(text, "https://s3."+region+".amazonaws.com")
	endpoint, err := url.Parse(text)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("the S3 endpoint from AWS_ENDPOINT_URL_S3, AWS_ENDPOINT_URL or the region is invalid, expected http[s]://HOST[:PORT]") // text may have a password.
	}
	return endpoint, nil
}

func (b *bucket) wrapError(action, name string, err error) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s s3://%s/%s%s: %w", action, b.name, b.prefix, name, err)
}

func (b *bucket) GetObject(ctx context.Context, name string) ([]byte, error) {
	content, _, err := b.downloadObject(ctx, name)
	return content, err
}

func (b *bucket) downloadObject(ctx context.Context, name string) (content []byte, entityTag string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, b.requestTimeout)
	defer cancel()
	body, info, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, "", b.wrapError("read", name, err)
	}
	defer body.Close()
	content, err = io.ReadAll(body)
	return content, info.ETag, b.wrapError("read", name, err)
}

func (b *bucket) PutObject(ctx context.Context, name string, content []byte) error {
	return b.wrapError("write", name, b.uploadObject(ctx, name, content, minio.PutObjectOptions{}))
}

// uploadObject sends an MD5 sum, so that the server refuses content that was damaged in transit.
func (b *bucket) uploadObject(ctx context.Context, name string, content []byte, options minio.PutObjectOptions) error {
	ctx, cancel := context.WithTimeout(ctx, b.requestTimeout)
	defer cancel()
	options.DisableMultipart, options.SendContentMd5 = true, true
	_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(content), int64(len(content)), options)
	return err
}

func (b *bucket) UpdateObject(ctx context.Context, name string, update func([]byte) ([]byte, error)) error {
	if err := b.checkConditions(ctx); err != nil {
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		var options minio.PutObjectOptions
		content, entityTag, err := b.downloadObject(ctx, name)
		switch {
		case err == nil:
			options.SetMatchETag(entityTag)
		case errors.Is(err, fs.ErrNotExist):
			options.SetMatchETagExcept("*")
		default:
			return err
		}
		if content, err = update(content); err != nil {
			return err
		}
		err = b.uploadObject(ctx, name, content, options)
		if !isConditionFailure(err) || attemptCount == maxUpdateAttemptCount {
			return b.wrapError("write", name, err)
		}
	}
}

func (b *bucket) DeleteObject(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, b.requestTimeout)
	defer cancel()
	return b.wrapError("delete", name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}

func (b *bucket) ListObjects(ctx context.Context) (names []string, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A listing takes any number of requests, so the timeout starts again with each object.
	timer := time.AfterFunc(b.requestTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
		if object.Err != nil {
			return nil, b.wrapError("list", "", cmp.Or(context.Cause(ctx), object.Err))
		}
		timer.Reset(b.requestTimeout)
		if name := strings.TrimPrefix(object.Key, b.prefix); name != conditionProbeName {
			names = append(names, name)
		}
	}
	return names, context.Cause(ctx)
}
