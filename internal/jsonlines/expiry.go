package jsonlines

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"leasekv/internal/changestream"
)

const (
	// Unix times from 2001 on have disjoint intervals in seconds and in milliseconds. A smaller number is more likely a
	// TTL or a spreadsheet's date serial, and would make its key expire at once.
	minUnixSeconds      = 1_000_000_000
	maxUnixSeconds      = 253_402_300_799 // The end of the year 9999, which is also the limit of RFC 3339.
	minUnixMilliseconds = 1000 * minUnixSeconds
)

// timeLayouts are RFC 3339 and the forms that databases export. Each accepts fractional seconds.
var timeLayouts = []string{"2006-01-02T15:04:05Z07:00", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05 UTC"}

func appendExpiry(buffer []byte, expiresAt changestream.Time) []byte {
	if expiresAt/1000 > maxUnixSeconds {
		return strconv.AppendInt(buffer, int64(expiresAt), 10)
	}
	return strconv.AppendQuote(buffer, expiresAt.String())
}

// ParseExpiry parses the text of expires_at: a time with a zone, a Unix time in seconds or milliseconds, or, for no expiry,
// the empty string, 0 or -1.
func ParseExpiry(text string) (changestream.Time, error) {
	text = strings.TrimSpace(text)
	switch number, err := strconv.ParseInt(text, 10, 64); {
	case text == "" || text == "0" || text == "-1":
		return 0, nil
	case err == nil && number >= minUnixMilliseconds:
		return changestream.Time(number), nil
	case err == nil && number >= minUnixSeconds && number <= maxUnixSeconds:
		return changestream.Time(1000 * number), nil
	}
	normalized := text
	if date, rest, hasSpace := strings.Cut(text, " "); hasSpace && len(date) == len(time.DateOnly) {
		normalized = date + "T" + rest
	}
	for _, layout := range timeLayouts {
		if parsed, err := time.Parse(layout, normalized); err == nil {
			// A key never expires early, and zero is not a deadline.
			return changestream.Time(max(parsed.Add(time.Millisecond-1).UnixMilli(), 1)), nil
		}
	}
	return 0, fmt.Errorf("expires_at is %.64q, expected a time with a zone such as 2030-01-02T15:04:05Z, "+
		"or a Unix time after 2001 in seconds or milliseconds", text)
}
