package jsonlines

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
)

const (
	// Unix times from 2001 on have disjoint intervals in seconds and in milliseconds. A smaller number is more likely a
	// TTL or a spreadsheet's date serial, and would make its key expire at once.
	minUnixSeconds      = 1_000_000_000
	maxUnixSeconds      = 253_402_300_799 // The end of the year 9999, which is also the limit of RFC 3339.
	minUnixMilliseconds = 1000 * minUnixSeconds
)

// timeLayouts are RFC 3339 and the forms that databases export. Each accepts fractional seconds.
var timeLayouts = []string{"2006-01-02T15:04:05Z07:00", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05 UTC", "2006-01-02T15:04:05 -07:00"}

// findOtherForm names the unsupported form, if any, in which number is a time of this century. Read as seconds or
// milliseconds, it would be centuries later.
func findOtherForm(number int64) string {
	const centuryEndSeconds = 4_102_444_800
	for _, scale := range []int64{1e6, 1e9} {
		if number/scale >= minUnixSeconds && number/scale < centuryEndSeconds {
			return "a Unix time in microseconds or nanoseconds"
		}
	}
	const layout = "20060102150405"
	if digits := strconv.FormatInt(number, 10); strings.HasPrefix(digits, "20") && slices.Contains([]int{12, 14, 17}, len(digits)) {
		length := min(len(digits), len(layout))
		if _, err := time.Parse(layout[:length], digits[:length]); err == nil {
			return "a date and time without separators"
		}
	}
	return ""
}

func appendExpiry(buffer []byte, expiresAt changestream.Time) []byte {
	switch {
	case expiresAt/1000 <= maxUnixSeconds:
		return strconv.AppendQuote(buffer, expiresAt.String())
	case findOtherForm(int64(expiresAt)) != "":
		return fmt.Appendf(buffer, `"%dms"`, int64(expiresAt))
	}
	return strconv.AppendInt(buffer, int64(expiresAt), 10)
}

// ParseExpiry parses the text of expires_at: a time with a zone, a Unix time in seconds or milliseconds, or, for no expiry,
// the empty string, NULL, 0 or -1.
func ParseExpiry(text string) (changestream.Time, error) {
	text = strings.TrimSpace(text)
	digits, hasUnit := strings.CutSuffix(text, "ms")
	switch number, err := strconv.ParseInt(digits, 10, 64); {
	case text == "" || strings.EqualFold(text, "null") || text == "0" || text == "-1":
		return 0, nil
	case err == nil && !hasUnit && findOtherForm(number) != "":
		return 0, fmt.Errorf("expires_at is %q, which looks like %s; write a time such as 2030-01-02T15:04:05Z, or append ms if it is in milliseconds", text, findOtherForm(number))
	case err == nil && number >= minUnixMilliseconds:
		return changestream.Time(number), nil
	case err == nil && !hasUnit && number >= minUnixSeconds && number <= maxUnixSeconds:
		return changestream.Time(1000 * number), nil
	}
	normalized := text
	if date, rest, hasSpace := strings.Cut(text, " "); hasSpace && len(date) == len(time.DateOnly) {
		normalized = date + "T" + rest
	}
	for _, layout := range timeLayouts {
		if parsed, err := time.Parse(layout, normalized); err == nil && (parsed.Year() <= 1 || parsed.Equal(time.Unix(0, 0))) {
			return 0, fmt.Errorf("expires_at is %q, which looks like an unset time; leave it empty for no expiry", text)
		} else if err == nil {
			// A key never expires early, and zero is not a deadline.
			return changestream.Time(max(parsed.Add(time.Millisecond-1).UnixMilli(), 1)), nil
		}
	}
	return 0, fmt.Errorf("expires_at is %.64q, expected a time with a zone such as 2030-01-02T15:04:05Z, "+
		"or a Unix time after 2001 in seconds or milliseconds", text)
}
