package objectstore

import (
	"context"
	"fmt"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// conditionProbeName is an object that is never deleted, so that concurrent checks do not disturb each other.
const conditionProbeName = "conditional-write-probe"

// checkConditions fails if the service accepts a write whose condition is false. UpdateObject would not be atomic there.
func (b *bucket) checkConditions(ctx context.Context) error {
	if b.areConditionsChecked.Load() {
		return nil
	}
	content := []byte("probe")
	if err := b.PutObject(ctx, conditionProbeName, content); err != nil {
		return err
	}
	var ifMatch, ifNoneMatch minio.PutObjectOptions
	ifMatch.SetMatchETag("00000000000000000000000000000000")
	ifNoneMatch.SetMatchETagExcept("*")
	for header, options := range map[string]*minio.PutObjectOptions{"If-Match": &ifMatch, "If-None-Match": &ifNoneMatch} {
		err := b.uploadObject(ctx, conditionProbeName, content, *options)
		if err == nil {
			return fmt.Errorf("the service of s3://%s ignores %s in a write, so two runs could destroy the backup; use one with conditional writes", b.name, header)
		} else if !isConditionFailure(err) {
			return b.wrapError("write", conditionProbeName, err)
		}
	}
	b.areConditionsChecked.Store(true)
	return nil
}

func isConditionFailure(err error) bool {
	status := minio.ToErrorResponse(err).StatusCode
	return status == http.StatusPreconditionFailed || status == http.StatusConflict
}
