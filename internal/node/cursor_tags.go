package node

import (
	"encoding/json"
	"os"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/redis/resp"
)

// cursorTagsFileName is the file in the data directory that holds the resp.CursorTags. The node serves without it.
const cursorTagsFileName = "cursor-tags"

func (s *server) loadCursorTags() (tags resp.CursorTags) {
	if content, err := os.ReadFile(s.directory.GetPath(cursorTagsFileName)); err != nil || json.Unmarshal(content, &tags) != nil {
		return nil
	}
	return tags
}

func (s *server) saveCursorTags(tags resp.CursorTags) {
	s.work.QueueSync(func() error {
		content, _ := json.Marshal(tags) // A map of integers is encodable.
		if err := disk.ReplaceFile(s.capacity.reserve.WrapFileSystem(disk.OS{}), s.directory.GetPath(cursorTagsFileName), content, disk.PrivateFileMode); err != nil {
			s.logger.Warn("cannot save the tags of SCAN cursors", "error", err)
		}
		return nil
	})
}
