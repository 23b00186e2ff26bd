package datadir

import (
	"errors"
	"strings"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
)

const processIDsFileName = "process-ids"

// SaveProcessIDs replaces the list of processes that have run on this directory, atomically and durably.
func (d *Directory) SaveProcessIDs(ids []string) error {
	return d.saveOwnedFile(processIDsFileName, []byte(strings.Join(ids, "\n")))
}

// TakeProcessIDs returns the last saved list, and durably removes it. A corrupt list counts as empty.
func (d *Directory) TakeProcessIDs() ([]string, error) {
	content, err := d.loadOwnedFile(processIDsFileName)
	if err != nil && !errors.Is(err, storage.ErrCorrupt) {
		return nil, err
	}
	return strings.Fields(string(content)), disk.RemoveFile(d.options.FileSystem, d.GetPath(processIDsFileName))
}
