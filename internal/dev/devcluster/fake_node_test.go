package devcluster

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

// TestMain lets the test binary act as the node executable.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		log.Fatal(runFakeNode(os.Args[2:]))
	}
	os.Exit(m.Run())
}

// fakeNode stores only its cluster ID, and reports the faults in force as its version.
type fakeNode struct {
	name, digest, clusterIDPath string
	faults                      atomic.Pointer[wan.Faults]
}

func (n *fakeNode) GetStatus() status.Node {
	clusterID, _ := os.ReadFile(n.clusterIDPath) // Absent before bootstrap.
	faults, _ := json.Marshal(n.faults.Load())
	return status.Node{Name: n.name, ClusterID: string(clusterID), Version: string(faults), MaxWireVersion: int(topology.LatestClusterVersion), Protocol: status.Protocol{IsReady: true}}
}

func (n *fakeNode) GetConfigDigest() string { return n.digest }

func (n *fakeNode) Bootstrap(request admin.BootstrapRequest) error {
	clusterID := request.ClusterID
	return os.WriteFile(n.clusterIDPath, fmt.Append(nil, clusterID), 0o600)
}

func (n *fakeNode) SetFaults(faults wan.Faults) error {
	n.faults.Store(&faults)
	return nil
}

func runFakeNode(arguments []string) error {
	flags := make(map[string]string)
	for _, argument := range arguments {
		name, value, _ := strings.Cut(argument, "=")
		flags[name] = value
	}
	go func() { log.Fatal("supervisor exited: ", WaitForSupervisorExit(flags["--supervisor-lock"])) }()
	configuration, err := config.Load(flags["--config"])
	if err != nil {
		return err
	}
	faults, err := ReadFaults(flags["--faults"])
	if err != nil {
		return err
	}
	if err := os.MkdirAll(flags["--data-dir"], 0o700); err != nil {
		return err
	}
	node := &fakeNode{name: flags["--node"], digest: configuration.GetDigest(), clusterIDPath: filepath.Join(flags["--data-dir"], "id")}
	node.faults.Store(&faults)
	addresses := configuration.GetListenAddresses(node.name)
	listener, err := net.Listen("tcp", addresses.Client)
	if err != nil {
		return err
	}
	bootstrapCheck := admin.NewJSONRoute("GET "+admin.BootstrapCheckPath, func(context.Context, struct{}) (struct{}, error) { return struct{}{}, nil })
	go func() { log.Fatal(http.ListenAndServe(addresses.Admin, admin.NewHandler(node, bootstrapCheck))) }()
	replies := map[string]string{"DEL": ":0\r\n", "GET": "$-1\r\n"}
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		for scanner := bufio.NewScanner(connection); scanner.Scan(); {
			fmt.Fprint(connection, replies[scanner.Text()])
		}
		_ = connection.Close()
	}
}
