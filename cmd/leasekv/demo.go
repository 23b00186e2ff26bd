package main

import (
	"context"
	"io"

	"leasekv/internal/demo"
)

type demoCommand struct{}

func (demoCommand) Run(ctx context.Context, output io.Writer) error {
	return demo.Run(ctx, output)
}
