package main

import (
	"context"
	"io"

	"github.com/leasekv/leasekv/internal/dev/demo"
)

type demoCommand struct{}

func (demoCommand) Run(ctx context.Context, output io.Writer) error {
	return demo.Run(ctx, output)
}
