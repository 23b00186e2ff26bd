package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"
)

const progressInterval = 2 * time.Second

// runWithProgress prints the result of describeProgress on standard error while run runs.
func runWithProgress(describeProgress func() string, run func() error) error {
	result, startTime := make(chan error), time.Now()
	go func() { result <- run() }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(progressInterval):
			fmt.Fprintf(os.Stderr, "%v: %s\n", time.Since(startTime).Round(time.Second), describeProgress())
		}
	}
}

// resultFlags select the form of a command's final report.
type resultFlags struct {
	IsJSON bool `name:"json" help:"Print the result as JSON."`
}

func (f resultFlags) printResult(output io.Writer, result fmt.Stringer) error {
	if f.IsJSON {
		return json.NewEncoder(output).Encode(result)
	}
	_, err := fmt.Fprintln(output, result)
	return err
}

func printWarning(message string) { fmt.Fprintln(os.Stderr, "warning:", message) }
