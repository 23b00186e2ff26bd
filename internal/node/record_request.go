package node

import (
	"bufio"
	"context"
	"encoding/json"
	"io"

	"leasekv/internal/storage/logstore"
	"leasekv/internal/topology"
)

const (
	// maxRecordsReplyBytes has room for the largest result of logstore.Store.ReadRecords in base64.
	maxRecordsReplyBytes = 32 << 20
	// emptyRecordsReplyBytes is the size of the reply of a voter without the record.
	emptyRecordsReplyBytes = len("null\n")
)

// requestRecords calls recordsPath of voter, and reportStart at the first bytes of a record. It has no timeout but that of ctx.
func (s *server) requestRecords(ctx context.Context, voter *topology.Node, id logstore.RecordID, reportStart func()) ([][]byte, error) {
	client, err := s.getConnector()(voter)
	if err != nil {
		return nil, err
	}
	body, err := client.OpenStream(ctx, recordsPath, id)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	reader := bufio.NewReader(io.LimitReader(body, maxRecordsReplyBytes))
	if _, err := reader.Peek(emptyRecordsReplyBytes + 1); err == nil {
		reportStart()
	}
	var records [][]byte
	err = json.NewDecoder(reader).Decode(&records)
	return records, err
}
