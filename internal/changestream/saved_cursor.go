package changestream

import (
	"errors"
	"fmt"
	"slices"
)

// ErrKeyPatternsChanged means that the changes up to a cursor were selected by other key patterns than the user has now.
var ErrKeyPatternsChanged = errors.New("load the keys that the user has gained")

// SavedCursor is a Cursor that a reader keeps between its runs.
type SavedCursor struct {
	// KeyPatterns is the quoted list of the user's patterns, or empty if they are unknown. Release 15a9483 refuses unknown
	// members but ignores case, so there the cursor's "site", which must follow, overwrites this one.
	KeyPatterns string `json:"SITE,omitempty"`
	*Cursor
}

// Validate refuses a cursor with which a read would start at the present.
func (s SavedCursor) Validate() error {
	if s.Cursor == nil || len(s.Ranges) == 0 || slices.ContainsFunc(s.Ranges, func(c RangeCursor) bool { return c.Index == 0 }) {
		return errors.New("expected a cursor with an index for every range")
	}
	return nil
}

// AdoptKeyPatterns replaces the patterns of s by those of c's user, and returns ErrKeyPatternsChanged if they differ.
// The caller saves s in any case, so that each change fails one run.
func (s *SavedCursor) AdoptKeyPatterns(c *Client) error {
	previous := s.KeyPatterns
	if s.KeyPatterns = fmt.Sprintf("%+q", c.GetKeyPatterns()); previous == "" || previous == s.KeyPatterns {
		return nil
	}
	return fmt.Errorf("%s%q have changed from %s to %s since the cursor was saved; read again, and %w",
		ChangedPatternsPrefix, c.GetUserName(), previous, s.KeyPatterns, ErrKeyPatternsChanged)
}

// RecordReadError returns the result of a Read, as ErrKeyPatternsChanged if that was its cause. The caller then saves s,
// so that the next run does not report the same change.
func (s *SavedCursor) RecordReadError(err error) error {
	if !isChangedPatternsError(err) {
		return err
	}
	s.KeyPatterns = ""
	return fmt.Errorf("%w; read again, and %w", err, ErrKeyPatternsChanged)
}
