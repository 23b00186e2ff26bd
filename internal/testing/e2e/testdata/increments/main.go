// Command increments uses the Go client of the source tree that it is built in. Usage: increments SITE PREFIX.
// It increments counters until its standard input ends, and exits with status 1 if a call fails or is applied twice.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/client"
)

func main() {
	ctx := context.Background()
	store, err := client.Connect(ctx, client.Options{ConfigPath: "cluster.toml", Site: os.Args[1]})
	if err != nil {
		log.Fatal(err)
	}
	var isStopped atomic.Bool
	var totalCount atomic.Int64
	var writers sync.WaitGroup
	for index := range 4 {
		writers.Go(func() {
			key := fmt.Sprint(os.Args[2], ":", index)
			for expected := int64(1); !isStopped.Load(); expected++ {
				callContext, cancel := context.WithTimeout(ctx, time.Minute)
				result, err := store.RunCommand(callContext, client.NewIncrement(key, 1))
				if cancel(); err != nil || result.Integer != expected {
					log.Fatalf("the increment of %s returned %d, %v; expected %d", key, result.Integer, err, expected)
				}
				totalCount.Add(1)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	isStopped.Store(true)
	writers.Wait()
	fmt.Print(totalCount.Load())
}
