package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestReadWithAndWithoutPageCache(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := OS{}.OpenFile(path, 0)
	if err != nil {
		t.Fatal(err)
	}
	if err := file.SyncData(); err != nil {
		t.Fatal(err)
	}
	file.Advise(DisableReadahead, 0, 0)
	file.Advise(Evict, 0, int64(len(content)))
	// The ranges overlap, so they are uncached, partly cached and cached. The last passes the end of the file.
	buffer := make([]byte, 6000)
	for _, offset := range []int{0, 5000, 5000, len(content) - 100} {
		expected := content[offset:min(len(content), offset+len(buffer))]
		result := Pending
		for pollCount := 0; result == Pending && pollCount < 1000; pollCount++ { // The result depends on the file system.
			result = file.ReadCached(buffer, int64(offset))
		}
		if result == Filled && !bytes.Equal(buffer, expected) {
			t.Errorf("offset %d: ReadCached reported a filled buffer that differs from the content", offset)
		}
		clear(buffer)
		size, err := file.ReadAt(buffer, int64(offset))
		if !bytes.Equal(buffer[:size], expected) || errors.Is(err, io.EOF) != (len(expected) < len(buffer)) {
			t.Errorf("offset %d: read %d bytes with error %v, expected %d bytes of the content", offset, size, err, len(expected))
		}
	}
	if err := file.Close(); err != nil {
		t.Fatal(err)
	}
	if result := file.ReadCached(buffer, 0); result != NotRead {
		t.Errorf("result after Close is %d, expected NotRead", result)
	}
	if _, err := file.ReadAt(buffer, 0); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("error after Close is %v, expected %v", err, fs.ErrClosed)
	}
}
