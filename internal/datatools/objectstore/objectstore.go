// Package objectstore stores named objects in a directory or in S3-compatible storage.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

// Store is a flat set of objects. It is safe for concurrent use, also by several processes. A successful write is atomic
// and durable. A failed one may have taken effect.
type Store interface {
	// GetObject returns an error that matches fs.ErrNotExist if there is no such object.
	GetObject(ctx context.Context, name string) ([]byte, error)
	PutObject(ctx context.Context, name string, content []byte) error
	// UpdateObject replaces an object by the result of update, which gets nil if there is none. No other UpdateObject takes
	// effect in between. update may be called several times, and may then receive its own earlier result.
	UpdateObject(ctx context.Context, name string, update func(content []byte) ([]byte, error)) error
	// DeleteObject succeeds if there is no such object.
	DeleteObject(ctx context.Context, name string) error
	ListObjects(ctx context.Context) (names []string, _ error)
}

// Open returns the store at a path, or at s3://BUCKET[/PREFIX]. It does not access it.
func Open(location string) (Store, error) {
	switch scheme, _, isURL := strings.Cut(location, "://"); {
	case location == "":
		return nil, errors.New("the location is empty, expected a directory or s3://BUCKET/PREFIX")
	case !isURL:
		return directory(location), nil
	case scheme == "s3":
		return openBucket(location)
	default:
		return nil, fmt.Errorf("the location has the scheme %q, expected a directory or s3://BUCKET/PREFIX", scheme)
	}
}
