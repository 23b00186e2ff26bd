package resp

import "maps"

// maxSavedTagCount is below the size at which assignTag forgets its tags.
const maxSavedTagCount = 2048

// CursorTags has the hash of the scope of each tag that a client has received in a cursor. With it, a restarted node
// gives those tags to no other scope.
type CursorTags map[uint64]uint64

func (s *Server) saveCursorTag(tag uint64) {
	t := &s.scopes
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if s.options.SaveCursorTags == nil || t.savedTags[tag] == t.hashesByTag[tag] {
		return
	}
	next := CursorTags{}
	if len(t.savedTags) < maxSavedTagCount {
		maps.Copy(next, t.savedTags)
	}
	next[tag], t.savedTags = t.hashesByTag[tag], next
	s.options.SaveCursorTags(next)
}
