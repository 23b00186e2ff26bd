package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
)

// ErrForbidden makes a JSON route reply with status 403, after which no release of a command repeats its request.
var ErrForbidden = errors.New("the request is not permitted")

// NewJSONRoute returns the server side of Client.Call. A GET request has no body, and handle gets a zero Body.
func NewJSONRoute[Body, Reply any](pattern string, handle func(context.Context, Body) (Reply, error)) Route {
	return Route{Pattern: pattern, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body Body
		if request.Method != http.MethodGet && request.Method != http.MethodHead {
			if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBodyBytes)).Decode(&body); err != nil {
				writeResult(writer, fmt.Errorf("invalid request body: %w", err), http.StatusBadRequest)
				return
			}
		}
		reply, err := handle(request.Context(), body)
		if errors.Is(err, ErrUnavailable) {
			writeResult(writer, err, http.StatusServiceUnavailable)
			return
		} else if errors.Is(err, ErrForbidden) {
			writeResult(writer, err, http.StatusForbidden)
			return
		} else if err != nil {
			writeResult(writer, err, http.StatusConflict)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(reply) // A write error means that the client has disconnected.
	})}
}
