package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/leasekv/leasekv/internal/admin/adminhttp"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

// maxBodyBytes bounds request bodies.
const maxBodyBytes = 4 << 20

// ErrNoEmulation is what Node.SetFaults returns on a node that runs without WAN emulation.
var ErrNoEmulation = errors.New("fault controls require serve --emulate-wan")

// ErrUnavailable marks the error of a JSON route whose request can be repeated, also at another node.
var ErrUnavailable = errors.New("unavailable")

// Node is the server behind the handler. Its methods are called concurrently, also before bootstrap.
type Node interface {
	GetStatus() status.Node
	// GetConfigDigest returns config.Config.GetDigest of the file that the node was started with.
	GetConfigDigest() string
	// Bootstrap durably creates the node's ranges. It succeeds only if the request has the ProcessID of
	// this process, and the node has no cluster ID or has just adopted the request's from a peer.
	Bootstrap(request BootstrapRequest) error
	// SetFaults replaces the emulated faults, and returns once they are in force.
	SetFaults(faults wan.Faults) error
}

// BootstrapRequest is the body of POST /bootstrap.
type BootstrapRequest struct {
	ClusterID uint64 `json:"cluster_id,string"`
	ProcessID string `json:"process_id"`
	// ClusterVersion is the highest that every node supports.
	ClusterVersion topology.ClusterVersion `json:"cluster_version,omitempty"`
	// ShardCount of zero means one.
	ShardCount int `json:"shard_count,omitempty"`
}

// Status is the document at /status.
type Status struct {
	status.Node
	ConfigDigest string           `json:"config_digest"`
	Problems     []status.Problem `json:"problems"` // Nil only from a release without Diagnose.
}

// Route is a further endpoint of the admin port.
type Route struct {
	Pattern string // In the syntax of http.ServeMux.
	Handler http.Handler
}

// NewHandler returns the handler of the admin port.
func NewHandler(node Node, routes ...Route) http.Handler {
	mux := http.NewServeMux()
	for _, route := range routes {
		mux.Handle(route.Pattern, route.Handler)
	}
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { writeResult(writer, nil, 0) })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
		if state, name := node.GetStatus(), adminhttp.GetKeyspaceName(request); name != "" {
			writeResult(writer, state.CheckKeyspaceReady(name), http.StatusServiceUnavailable)
		} else {
			writeResult(writer, state.CheckReady(), http.StatusServiceUnavailable)
		}
	})
	mux.Handle("GET /metrics", newMetricsHandler(node))
	mux.HandleFunc("GET /status", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		state := node.GetStatus()
		// A write error means that the client has disconnected.
		_ = json.NewEncoder(writer).Encode(Status{Node: state, ConfigDigest: node.GetConfigDigest(), Problems: append([]status.Problem{}, state.Diagnose()...)})
	})
	mux.Handle("POST /bootstrap", newUpdateHandler(func(request BootstrapRequest) error {
		if request.ClusterID == 0 {
			return errors.New("cluster_id is 0, expected a random positive integer")
		}
		if request.ShardCount < 0 || request.ShardCount > topology.MaxShardCount {
			return fmt.Errorf("shard_count is %d, expected at most %d", request.ShardCount, topology.MaxShardCount)
		}
		return node.Bootstrap(request)
	}))
	mux.Handle("PUT /faults", newUpdateHandler(node.SetFaults))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

// newUpdateHandler returns a handler that decodes the JSON request body and passes it to apply.
func newUpdateHandler[Body any](apply func(Body) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBodyBytes))
		decoder.DisallowUnknownFields()
		var body Body
		if err := decoder.Decode(&body); err != nil {
			writeResult(writer, fmt.Errorf("invalid request body: %w", err), http.StatusBadRequest)
		} else if err := apply(body); errors.Is(err, ErrNoEmulation) {
			writeResult(writer, err, http.StatusNotFound)
		} else {
			writeResult(writer, err, http.StatusConflict)
		}
	}
}

func writeResult(writer http.ResponseWriter, err error, errorCode int) {
	if err != nil {
		http.Error(writer, err.Error(), errorCode)
		return
	}
	_, _ = fmt.Fprintln(writer, "ok") // A write error means that the client has disconnected.
}
