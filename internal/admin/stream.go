package admin

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"
)

// NewStreamRoute returns a GET route that sends a line of JSON for each value of getValue, whose channel is closed when
// the value is replaced, and an empty line after each keepAliveInterval without a change.
func NewStreamRoute[Value any](path string, keepAliveInterval time.Duration, getValue func() (Value, <-chan struct{})) Route {
	return Route{Pattern: "GET " + path, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/jsonl")
		value, replaced := getValue()
		for err := json.NewEncoder(writer).Encode(value); err == nil && http.NewResponseController(writer).Flush() == nil; {
			select {
			case <-request.Context().Done():
				return
			case <-replaced:
				value, replaced = getValue()
				err = json.NewEncoder(writer).Encode(value)
			case <-time.After(keepAliveInterval):
				_, err = io.WriteString(writer, "\n")
			}
		}
	})}
}

// FollowStream passes each value of a NewStreamRoute to receive. It returns when the stream ends, or is silent for timeout.
func FollowStream[Value any](ctx context.Context, client *Client, path string, timeout time.Duration, receive func(*Value)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	body, err := client.OpenResponse(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	lines := bufio.NewScanner(body)
	for lines.Scan() {
		if timer.Reset(timeout); len(lines.Bytes()) > 0 {
			value := new(Value)
			if err := json.Unmarshal(lines.Bytes(), value); err != nil {
				return err
			}
			receive(value)
		}
	}
	return lines.Err()
}

// IsRefusedByTarget reports whether err is a response of the intended node, which is therefore running.
func IsRefusedByTarget(err error) bool {
	refusal, isResponse := errors.AsType[*ResponseError](err)
	return isResponse && refusal.StatusCode != http.StatusMisdirectedRequest
}
