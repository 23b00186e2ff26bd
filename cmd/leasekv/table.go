package main

import (
	"fmt"
	"strings"
	"text/tabwriter"
)

// formatTable returns the rows as lines with aligned columns.
func formatTable(rows [][]any) string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintf(writer, strings.Repeat("%v\t", len(row)-1)+"%v\n", row...)
	}
	_ = writer.Flush() // A strings.Builder cannot fail.
	return text.String()
}

func formatRole(isVoter bool) string {
	if isVoter {
		return "voter"
	}
	return "non-voter"
}
