package main

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/jsonlines"
)

const exportReportInterval = 2 * time.Second

type exportCommand struct{ keyOutputFlags }

func (c *exportCommand) Run(ctx context.Context, output io.Writer) error {
	client, logger, err := c.connect(ctx)
	if err != nil {
		return err
	}
	var outputMutex sync.Mutex
	buffers := sync.Pool{New: func() any { return new([]byte) }}
	keyCount, byteCount, reportedAt := 0, 0, time.Now()
	exportTime, err := client.Export(ctx, c.Match, func(records []changestream.Record) error {
		buffer := buffers.Get().(*[]byte)
		defer buffers.Put(buffer)
		lines := (*buffer)[:0]
		for _, record := range records {
			lines = jsonlines.AppendRecord(lines, record)
		}
		*buffer = lines
		outputMutex.Lock()
		defer outputMutex.Unlock()
		if _, err := output.Write(lines); err != nil {
			return err
		}
		if keyCount, byteCount = keyCount+len(records), byteCount+len(lines); time.Since(reportedAt) > exportReportInterval {
			reportedAt = time.Now()
			logger.Info("exporting", "key_count", keyCount, "byte_count", byteCount)
		}
		return nil
	})
	if err == nil {
		err = syncOutput(output)
	}
	if err != nil {
		return fmt.Errorf("the export is incomplete after %d keys: %w", keyCount, err)
	}
	logger.Info("exported", "key_count", keyCount, "byte_count", byteCount, "as_of", exportTime.String())
	return nil
}
