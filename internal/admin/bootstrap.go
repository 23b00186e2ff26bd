package admin

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"

	"leasekv/internal/config"
	"leasekv/internal/topology"
)

// ErrAlreadyBootstrapped means that an initial voter already has a cluster ID.
var ErrAlreadyBootstrapped = errors.New("the cluster is already bootstrapped")

// BootstrapCluster creates the cluster and returns its random ID (rule R6). It waits, until ctx ends, for every
// initial voter to answer, and changes nothing unless all are empty and were started with this configuration.
// Each request names the process that answered, so a node that has restarted since then refuses it.
func BootstrapCluster(ctx context.Context, configuration *config.Config) (uint64, error) {
	if version := configuration.Cluster.Version; version != 1 {
		return 0, fmt.Errorf("%w: the configuration has membership.version %d", ErrAlreadyBootstrapped, version)
	}
	voters := listVoters(configuration.Cluster)
	clients := make([]*Client, len(voters))
	for index, voter := range voters {
		var err error
		if clients[index], err = NewClusterClient(configuration, voter.AdminAddress); err != nil {
			return 0, err
		}
	}
	expectedDigest := configuration.GetDigest()
	processIDs := make([]string, len(voters))
	queryContext, cancelQueries := context.WithCancelCause(ctx)
	defer cancelQueries(nil)
	var refusal refusalError
	err := CallEach(voters, func(index int, voter *topology.Node) error {
		var answer Status
		if err := WaitUntil(queryContext, func() (err error) {
			answer, err = clients[index].GetStatus(queryContext)
			if IsCredentialError(err) {
				cancelQueries(refusalError{fmt.Errorf("voter %s: %w", voter.Name, err)})
			}
			return err
		}); err != nil {
			return fmt.Errorf("voter %s did not answer: %w", voter.Name, err)
		}
		processIDs[index] = answer.ProcessID
		if err := checkVoter(voter, answer, expectedDigest); err != nil {
			cancelQueries(refusalError{err})
		}
		return nil
	})
	if errors.As(context.Cause(queryContext), &refusal) {
		return 0, refusal.error
	}
	if err != nil {
		return 0, err
	}

	// An interruption from here on would leave only some voters bootstrapped. requestTimeout still applies.
	ctx = context.WithoutCancel(ctx)
	clusterID := rand.Uint64N(math.MaxUint64) + 1
	return clusterID, CallEach(voters, func(index int, voter *topology.Node) error {
		if err := clients[index].Bootstrap(ctx, clusterID, processIDs[index]); err != nil {
			return fmt.Errorf("voter %s did not confirm cluster ID %016x, which other voters may have: %w", voter.Name, clusterID, err)
		}
		return nil
	})
}

// refusalError is a voter's answer that rules out bootstrap, so that waiting for the others is pointless.
type refusalError struct{ error }

// IsCredentialError reports whether err is a refusal of the password or of the node's certificate.
func IsCredentialError(err error) bool {
	if response, isResponse := errors.AsType[*ResponseError](err); isResponse {
		return response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden
	}
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	return isUnverified || errors.Is(err, http.ErrSchemeMismatch)
}

func checkVoter(voter *topology.Node, answer Status, expectedDigest string) error {
	switch {
	case answer.Name != voter.Name:
		return fmt.Errorf("%s is node %q, expected %q", voter.AdminAddress, answer.Name, voter.Name)
	case answer.ClusterID != "":
		return fmt.Errorf("%w: voter %s has cluster ID %s", ErrAlreadyBootstrapped, voter.Name, answer.ClusterID)
	case answer.ConfigDigest != expectedDigest:
		return fmt.Errorf("voter %s was started with another configuration: its digest is %q, expected %q",
			voter.Name, answer.ConfigDigest, expectedDigest)
	}
	return nil
}

// listVoters returns the nodes that vote on at least one range, sorted by ID.
func listVoters(cluster *topology.Cluster) []*topology.Node {
	var ids []topology.NodeID
	for rangeIndex := range cluster.RangeCount {
		ids = append(ids, cluster.GetVoters(topology.RangeID(rangeIndex))...)
	}
	slices.Sort(ids)
	var voters []*topology.Node
	for _, id := range slices.Compact(ids) {
		voters = append(voters, cluster.GetNode(id))
	}
	return voters
}
