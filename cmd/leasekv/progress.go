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
func runWithProgress[T any](describeProgress func() string, run func() (T, error)) (result T, err error) {
	finished, startTime := make(chan struct{}), time.Now()
	go func() {
		defer close(finished)
		result, err = run()
	}()
	for {
		select {
		case <-finished:
			return result, err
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
