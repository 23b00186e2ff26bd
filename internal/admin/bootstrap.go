package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// absentNodeTimeout bounds the only query of a node that is declared not installed.
const absentNodeTimeout = 2 * time.Second

// BootstrapCheckPath is the admin route that replies with status 409 if the node knows of members that its configuration omits.
const BootstrapCheckPath = "/bootstrap/check"

// BootstrapNoticePath is the admin route that takes a BootstrapRequest for a cluster that does not exist yet, and creates nothing.
const BootstrapNoticePath = "/bootstrap/notice"

// ErrAlreadyBootstrapped means that a node of the configuration has been a member of the running cluster.
var ErrAlreadyBootstrapped = errors.New("the cluster is already bootstrapped")

const recoveryHint = "if the voters have lost their data, run `leasekv recover`"

// BootstrapCluster creates the cluster and returns its random ID (rule R6). It waits, until ctx ends, for every node
// to answer, and changes nothing unless none has ever joined a cluster and all voters were started with this
// configuration. Any copy proves an earlier history, so only the non-voters that notInstalled names, by node or by
// site, need not answer. Each request names the process that answered, so a voter that has restarted refuses it.
func BootstrapCluster(ctx context.Context, configuration *config.Config, notInstalled ...string) (uint64, error) {
	cluster, connector := configuration.Cluster, NewToolConnector(configuration)
	if cluster.Version != 1 {
		return 0, fmt.Errorf("%w: the configuration has membership.version %d; %s", ErrAlreadyBootstrapped, cluster.Version, recoveryHint)
	}
	voters := listVoters(cluster)
	for _, name := range notInstalled {
		if cluster.FindNode(name) == nil && cluster.FindSite(name) == nil {
			return 0, fmt.Errorf("--not-installed names %q, which is neither a node nor a site", name)
		}
	}
	participants := make([]*participant, len(cluster.Nodes))
	for index, node := range cluster.Nodes {
		client, err := connector(&node)
		if err != nil {
			return 0, err
		}
		participants[index] = &participant{
			Node: node, client: client, isVoter: slices.Contains(voters, cluster.GetNode(node.ID)),
			isOptional: slices.Contains(notInstalled, node.Name) || slices.Contains(notInstalled, node.Site),
		}
		if participants[index].isVoter && participants[index].isOptional {
			return 0, fmt.Errorf("--not-installed includes voter %s, but every voter must answer", node.Name)
		}
	}
	if err := queryParticipants(ctx, participants, configuration.GetDigest()); err != nil {
		return 0, err
	}
	if err := CallEach(participants, func(_ int, node *participant) error { return node.checkCertificate(ctx) }); err != nil {
		return 0, err
	}

	// An interruption from here on would leave only some voters bootstrapped. requestTimeout still applies.
	ctx = context.WithoutCancel(ctx)
	clusterID := rand.Uint64N(math.MaxUint64) + 1
	version := topology.LatestClusterVersion
	for _, node := range participants {
		if node.hasAnswered {
			version = min(version, node.maxVersion)
		}
	}
	if len(cluster.Keyspaces) > 0 && !version.SupportsKeyspaces() {
		return 0, fmt.Errorf("keyspaces need cluster version %d, but a node supports only %d: upgrade it first", topology.ClusterVersion9, version)
	}
	_ = CallEach(participants, func(_ int, node *participant) error { // A failure costs only duplicates in cluster scans.
		if !node.hasAnswered {
			return nil
		}
		return node.client.postBootstrapRequest(ctx, BootstrapNoticePath, BootstrapRequest{ClusterID: clusterID, ProcessID: node.processID})
	})
	participants = slices.DeleteFunc(participants, func(node *participant) bool { return !node.isVoter })
	smallest := slices.MinFunc(participants, func(a, b *participant) int { return a.cpuCount - b.cpuCount })
	shardCount := configuration.ChooseShardCount(smallest.cpuCount)
	bootstrapVoter := func(_ int, voter *participant) error {
		if err := voter.client.Bootstrap(ctx, BootstrapRequest{clusterID, voter.processID, version, shardCount}); err != nil {
			return fmt.Errorf("voter %s did not confirm cluster ID %016x, which other voters may have: %w", voter.Name, clusterID, err)
		}
		return nil
	}
	// The voter with the lowest ID decides between concurrent commands.
	slices.SortFunc(participants, func(a, b *participant) int { return cmp.Compare(a.ID, b.ID) })
	if err := bootstrapVoter(0, participants[0]); err != nil {
		return 0, err
	}
	return clusterID, CallEach(participants[1:], bootstrapVoter)
}

// participant is a node that bootstrap queries.
type participant struct {
	topology.Node
	client              *Client
	isVoter, isOptional bool
	hasAnswered         bool
	maxVersion          topology.ClusterVersion
	cpuCount            int
	processID           string // Of the process that answered.
}

func (p *participant) checkCertificate(ctx context.Context) error {
	if !p.isVoter {
		return nil
	}
	if err := p.client.checkCertificate(ctx); err != nil {
		return fmt.Errorf("nothing was changed, because voter %s needs its certificate: %w; %s", p.Name, err, certificateHint)
	}
	return nil
}

// queryParticipants returns nil if every answer permits bootstrap, and only optional ones are missing.
func queryParticipants(ctx context.Context, participants []*participant, expectedDigest string) error {
	ctx, cancelQueries := context.WithCancelCause(ctx)
	defer cancelQueries(nil)
	err := CallEach(participants, func(_ int, node *participant) error {
		queryStatus := func(ctx context.Context) error {
			answer, err := node.client.GetStatus(ctx)
			response, isResponse := errors.AsType[*ResponseError](err)
			if IsCredentialError(err) || isResponse && response.StatusCode == http.StatusMisdirectedRequest {
				cancelQueries(refusalError{fmt.Errorf("node %s: %w", node.Name, err)})
			}
			if err != nil {
				return err
			}
			node.processID, node.hasAnswered, node.maxVersion = answer.ProcessID, true, topology.ClusterVersion(answer.MaxWireVersion)
			node.cpuCount = answer.CPUCount
			if err := node.checkAnswer(answer, expectedDigest); err != nil {
				cancelQueries(refusalError{err})
				return nil
			}
			err = node.client.Call(ctx, http.MethodGet, BootstrapCheckPath, nil, nil)
			if response, isResponse := errors.AsType[*ResponseError](err); isResponse && response.StatusCode == http.StatusConflict {
				cancelQueries(refusalError{fmt.Errorf("%w: node %s: %s", ErrAlreadyBootstrapped, node.Name, response.Message)})
			}
			return err
		}
		if node.isOptional {
			ctx, cancel := context.WithTimeout(ctx, absentNodeTimeout)
			defer cancel()
			_ = queryStatus(ctx) // Only an answer can contradict the operator.
			return nil
		}
		err := retry.WaitUntil(ctx, func() error { return queryStatus(ctx) })
		if err != nil && node.isVoter {
			return fmt.Errorf("voter %s did not answer: %w", node.Name, err)
		} else if err != nil {
			return fmt.Errorf("node %s did not answer, and may have data of this cluster: %w\n"+
				"if the node has never run, add --not-installed=%[1]s; %[3]s", node.Name, err, recoveryHint)
		}
		return nil
	})
	if refusal, isRefused := errors.AsType[refusalError](context.Cause(ctx)); isRefused {
		return refusal.error
	}
	return err
}

// refusalError is a node's answer that rules out bootstrap, so that waiting for the others is pointless.
type refusalError struct{ error }

// IsCredentialError reports whether err is a refusal of the password or of the node's certificate.
func IsCredentialError(err error) bool {
	if response, isResponse := errors.AsType[*ResponseError](err); isResponse {
		return response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden
	}
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	return isUnverified || errors.Is(err, http.ErrSchemeMismatch)
}

func (p *participant) checkAnswer(answer Status, expectedDigest string) error {
	switch {
	case answer.Name != p.Name:
		return fmt.Errorf("%s is node %q, expected %q", p.AdminAddress, answer.Name, p.Name)
	case p.maxVersion < topology.MinClusterVersion:
		return fmt.Errorf("node %s runs release %s, with wire version %d, expected at least %d: upgrade it first", p.Name, answer.Version, p.maxVersion, topology.MinClusterVersion)
	case answer.ClusterID != "":
		return fmt.Errorf("%w: node %s has cluster ID %s; %s", ErrAlreadyBootstrapped, p.Name, answer.ClusterID, recoveryHint)
	case p.isVoter && answer.ConfigDigest != expectedDigest:
		return fmt.Errorf("voter %s was started with another configuration: its digest is %q, expected %q",
			p.Name, answer.ConfigDigest, expectedDigest)
	}
	return nil
}

// listVoters returns the nodes that vote on at least one range, sorted by ID.
func listVoters(cluster *topology.Cluster) []*topology.Node {
	var ids []topology.NodeID
	for rangeIndex := range cluster.CountAllRanges() {
		ids = append(ids, cluster.GetVoters(topology.RangeID(rangeIndex))...)
	}
	slices.Sort(ids)
	var voters []*topology.Node
	for _, id := range slices.Compact(ids) {
		voters = append(voters, cluster.GetNode(id))
	}
	return voters
}
