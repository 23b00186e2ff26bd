package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/leasekv/leasekv/internal/dev/workload"
)

type benchVerifyCommand struct {
	benchTargetFlags
	KeyCount       int           `name:"keys" required:"" placeholder:"N" help:"Number of keys that were loaded."`
	ReadsAllCopies bool          `name:"all-copies" help:"Read each key at every node that holds it, and compare the copies. With --site or --node, only in that site."`
	WriteLogPaths  []string      `name:"write-log" sep:"none" placeholder:"FILE" help:"Check that no acknowledged write in this --write-log of a finished run is lost. Repeatable."`
	ClockError     time.Duration `default:"100ms" help:"Largest error of the wall clocks of that run's machines (default: ${default})."`
	IsJSON         bool          `name:"json" help:"Print the result as JSON."`
}

func (c *benchVerifyCommand) Run(ctx context.Context, output io.Writer) error {
	profile, err := workload.NewProfile("small", 1)
	if err != nil {
		return err
	}
	profile.KeyCount = c.KeyCount
	options, err := c.buildOptions(profile, "", time.Time{})
	if err != nil {
		return err
	}
	verification, err := workload.Verify(ctx, options, workload.VerifyOptions{ReadsAllCopies: c.ReadsAllCopies, WriteLogPaths: c.WriteLogPaths, ClockError: c.ClockError})
	if err != nil {
		return err
	}
	if c.IsJSON {
		err = json.NewEncoder(output).Encode(verification)
	} else {
		_, err = io.WriteString(output, verification.FormatText())
	}
	return errors.Join(err, verification.Err())
}
