// Package bulktest evaluates the operations of a bulk writer without a cluster.
package bulktest

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/bulk"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const maxAttemptCount = 10_000

// Writer is a synchronous bulk.Submitter.
type Writer struct {
	// Execute returns the encoded reply to a request. Its calls do not overlap.
	Execute func(*command.Request) ([]byte, error)
	// LosesFirstReply repeats each operation, as after a lost connection.
	LosesFirstReply bool

	mutex sync.Mutex
}

// Submit implements bulk.Submitter.
func (w *Writer) Submit(_ changestream.Record, operation bulk.Operation) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for attemptIndex := range maxAttemptCount {
		mayHaveRun := w.LosesFirstReply && attemptIndex > 0
		reply, err := w.executeCommand(operation.AppendCommand(nil, mayHaveRun))
		if err != nil || mayHaveRun == w.LosesFirstReply && operation.HandleReply(reply, mayHaveRun) {
			return err
		}
		time.Sleep(time.Duration(min(attemptIndex, 1)) * time.Millisecond)
	}
	return errors.New("the operation does not finish")
}

func (w *Writer) executeCommand(encoded []byte) (*protocol.Reply, error) {
	array, err := parseValue(encoded)
	if err != nil {
		return nil, err
	}
	var arguments [][]byte
	for _, element := range array.Elements {
		arguments = append(arguments, element.Data)
	}
	if _, err := command.Resolve(arguments); err != nil {
		return parseValue(command.AppendError(nil, err))
	}
	request, err := command.Parse(2, arguments)
	if err == nil {
		encoded, err = w.Execute(request)
	}
	if err != nil {
		return nil, err
	}
	return parseValue(encoded)
}

func parseValue(encoded []byte) (*protocol.Reply, error) {
	value := new(protocol.Reply)
	return value, (&protocol.Reader{Source: bytes.NewReader(encoded)}).ReadReply(value)
}

// Flush implements bulk.Submitter.
func (w *Writer) Flush() error { return nil }

// Close implements bulk.Submitter.
func (w *Writer) Close() {}
