package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedReaderLosesOnlyWholeLinesBeyondTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineSize, excessCount = 1024, 7
		reader, output := io.Pipe()
		writer := NewWriter(output)
		for index := range maxQueuedBytes/lineSize + excessCount {
			fmt.Fprintf(writer, "%0*d\n", lineSize-1, index)
		}
		writer.Flush()
		require.EqualValues(t, excessCount, writer.GetDroppedCount())

		lines := bufio.NewScanner(reader)
		for index := range maxQueuedBytes / lineSize {
			require.True(t, lines.Scan())
			require.Equal(t, fmt.Sprintf("%0*d", lineSize-1, index), lines.Text())
		}
		fmt.Fprintln(writer, "later")
		require.True(t, lines.Scan())
		require.Equal(t, "later", lines.Text())

		require.NoError(t, reader.Close())
		fmt.Fprintln(writer, "lost")
		writer.Flush()
		require.EqualValues(t, excessCount+1, writer.GetDroppedCount())
	})
}
