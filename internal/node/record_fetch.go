package node

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/adminhttp"
	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/storage/logstore"
)

// No timeout covers a whole reply, whose duration grows with the record, and with a retained store that a voter searches.
const (
	// recordsPath returns values, so it is one of the guard's ForwardedPaths.
	recordsPath = "/store/records"
	// recordFetchTimeout is the time within which a voter must start the reply that has the record.
	recordFetchTimeout = 3 * time.Second
	// recordIdleTimeout bounds each pause in a reply. On a congested link, TCP can stall for longer than recordFetchTimeout.
	recordIdleTimeout = 30 * time.Second
	// searchHeartbeatInterval is the time between the spaces that a voter sends while it searches a retained store.
	searchHeartbeatInterval = recordFetchTimeout / 6
)

func newRecordsRoute(store *logstore.Store, path string) admin.Route {
	const pattern = "POST " + recordsPath
	return admin.Route{Pattern: pattern, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		admin.NewJSONRoute(pattern, func(ctx context.Context, id logstore.RecordID) ([][]byte, error) {
			if records := store.ReadRecords(id); len(records) > 0 {
				return records, nil
			}
			id.HasOneHistory = lineage.GetEpoch(id.Term) == 0
			return searchWithHeartbeats(writer, func() [][]byte { return logstore.SearchRetainedRecords(ctx, path, id) }), nil
		}).Handler.ServeHTTP(writer, request)
	})}
}

// searchWithHeartbeats sends white space, which JSON ignores, until search returns.
func searchWithHeartbeats(writer http.ResponseWriter, search func() [][]byte) [][]byte {
	results := make(chan [][]byte)
	go func() { results <- search() }()
	for {
		select {
		case records := <-results:
			return records
		case <-time.After(searchHeartbeatInterval): // A failed write ends the request's context, and so the search.
			_, _ = io.WriteString(writer, " ")
			_ = http.NewResponseController(writer).Flush()
		}
	}
}

// fetchRecords implements logstore.Options.FetchRecords with the first answer of another voter that has any.
func (s *server) fetchRecords(ctx context.Context, id logstore.RecordID) [][]byte {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startDeadline := time.Now().Add(recordFetchTimeout)
	retryContext, cancelRetries := context.WithDeadline(ctx, startDeadline)
	defer cancelRetries()
	cluster := s.GetCluster()
	voters := slices.DeleteFunc(slices.Clone(cluster.GetVoters(id.Range)), func(voter topology.NodeID) bool { return voter == s.self.ID })
	answers := make([][][]byte, len(voters))
	_ = admin.CallEach(voters, func(index int, voter topology.NodeID) error { // Without an answer, the store reports the damage.
		return retry.WaitUntil(retryContext, func() (err error) { // The copies may be in different terms for a moment.
			answers[index], err = s.requestRecords(ctx, cluster.GetNode(voter), id.RefreshTerm(), startDeadline)
			if len(answers[index]) == 0 {
				return errors.Join(err, os.ErrNotExist)
			}
			cancel()
			return nil
		})
	})
	return slices.Concat(answers...)
}

// requestRecords ends at startDeadline, unless the reply has started and the store still has the damaged record.
func (s *server) requestRecords(ctx context.Context, voter *topology.Node, id logstore.RecordID, startDeadline time.Time) (records [][]byte, _ error) {
	client, err := s.getConnector()(voter)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(time.Until(startDeadline), cancel)
	defer timeout.Stop()
	body, err := client.OpenResponse(ctx, http.MethodPost, recordsPath, id)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	err = json.NewDecoder(progressReader{io.LimitReader(body, adminhttp.MaxResponseBytes), func() {
		if id.IsObsolete() {
			timeout.Reset(time.Until(startDeadline))
		} else {
			timeout.Reset(recordIdleTimeout)
		}
	}}).Decode(&records)
	return records, err
}

// progressReader calls reportProgress before each read.
type progressReader struct {
	reader         io.Reader
	reportProgress func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.reportProgress()
	return r.reader.Read(buffer)
}
