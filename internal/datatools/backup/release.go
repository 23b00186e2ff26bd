package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
)

const releaseCheckInterval = 2 * time.Second

// watchReleases calls reportError at most once, when a node may run an earlier release, as after a downgrade.
// stopWatching waits for a last check, unless ctx has ended.
func watchReleases(ctx context.Context, cluster Cluster, reportError func(error)) (stopWatching func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for isLast := false; !isLast; {
			select {
			case <-stopping:
				isLast = true
			case <-time.After(releaseCheckInterval):
			}
			if err := cluster.CheckReleases(ctx); errors.Is(err, changestream.ErrEarlierRelease) {
				reportError(err)
				return
			}
		}
	}()
	return func() { close(stopping); <-stopped }
}

func (j *CreateJob) warnOfEarlierRelease(err error) {
	j.ReportWarning(fmt.Sprintf("%v; the backup gets every write, but a restore to one of this run's times can omit a key that was renewed "+
		"just before its deadline; run backup create again after the upgrade", err))
}

func newReleaseRefusal(err error) error {
	return refusalError{fmt.Errorf("%w; a restore could overwrite later writes that expire, or skip expired keys: upgrade the voters and the nodes of --site first", err)}
}
