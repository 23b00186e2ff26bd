package membership

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// PrefixSearchPath is the admin route that continues a PrefixSearch (POST).
const PrefixSearchPath = "/keyspace/search"

const (
	stepKeyspace topology.Step = "announce the keyspace"
	// searchTimeout bounds one request of a search with its retries, and the storing of a configuration.
	searchTimeout = 30 * time.Second
)

// ErrPrefixHasKeys refuses a keyspace that would hide keys of the global one.
var ErrPrefixHasKeys = errors.New("the prefix has keys; export and delete them, and import them after the keyspace is created (expired keys count until the cluster has deleted them)")

// PrefixSearch is the state of a search of the ranges from Start to End, exclusive, for a key with Prefix. It includes every
// write that was proposed before its first request.
type PrefixSearch struct {
	Prefix   string           `json:"prefix"`
	Start    topology.RangeID `json:"start"`
	End      topology.RangeID `json:"end"`
	Position uint64           `json:"position,string"`
	IsDone   bool             `json:"is_done"`
	HasKey   bool             `json:"has_key"`
}

// newRewrite returns a request for a configuration that moves no range, and so needs no steps. It waits for the nodes that gain ranges.
func newRewrite(command string, getNext func(*topology.Cluster, Statuses) (*topology.Cluster, error)) Request {
	return Request{Command: command, begin: func(record Record, statuses Statuses) (*Record, error) {
		if record.Change != nil {
			return nil, record.Change.newBusyError()
		}
		next, err := getNext(record.Cluster, statuses)
		if err != nil {
			return nil, err
		}
		var required []topology.NodeID
		if id := next.CountKeyspaces() - 1; id >= record.Cluster.CountKeyspaces() {
			for _, node := range next.SelectKeyspace(id).Nodes {
				required = append(required, node.ID)
			}
		}
		record.Cluster = next.StampAfter(record.Cluster, time.Now())
		record.Change = &Change{Origin: record.Cluster, Target: record.Cluster, Step: stepKeyspace, RequiredNodes: required}
		return &record, nil
	}}
}

// NewCancellation returns a request that ends the reservation of an interrupted KeyspaceCreator.
func NewCancellation() Request {
	return newRewrite("keyspace cancel", func(cluster *topology.Cluster, _ Statuses) (*topology.Cluster, error) {
		if cluster.Reservation == nil {
			return nil, errors.New("no keyspace is being created")
		}
		return cluster.CancelReservation()
	})
}

// KeyspaceCreator adds a keyspace to a running cluster (rule R13). Every node must answer. Another run continues an interrupted one.
type KeyspaceCreator struct {
	Client *Client
	// RunRequest is Coordinator.Run.
	RunRequest func(Request) error
	// ReportStep is called before each search.
	ReportStep func(description string)
}

// CreateKeyspace leaves the prefix reserved if it fails with another error than ErrPrefixHasKeys.
func (k *KeyspaceCreator) CreateKeyspace(ctx context.Context, keyspace topology.Keyspace) error {
	record, err := k.Client.ReadRecord(ctx)
	if err != nil {
		return err
	}
	cluster, command := record.Cluster, formatCreationCommand(keyspace)
	if record.Change != nil && record.Change.Step == stepKeyspace {
		if err := k.RunRequest(NewResumption()); err != nil {
			return err
		}
		// That change may be the last step of the same command.
		if added := cluster.GetKeyspace(cluster.CountKeyspaces() - 1); len(cluster.Keyspaces) > 0 && len(record.Change.RequiredNodes) > 0 && formatCreationCommand(*added) == command {
			return nil
		}
	}
	if err := errors.Join(cluster.CheckNewKeyspace(keyspace), checkNodesForKeyspace(cluster, keyspace, k.Client.CollectStatuses(ctx, cluster.Nodes))); err != nil {
		return err
	}
	if cluster.Reservation == nil { // The reservation would interrupt the use of existing keys.
		err := k.searchPrefix(ctx, cluster, keyspace.Prefix, "before it is reserved")
		if admin.IsCredentialError(err) {
			k.ReportStep(fmt.Sprintf("omitting that search, because %v", err))
		} else if err != nil {
			return err
		}
	}
	err = k.convertPrefix(ctx, command, keyspace)
	if errors.Is(err, ErrPrefixHasKeys) {
		return errors.Join(err, k.RunRequest(NewCancellation()))
	} else if err != nil {
		return fmt.Errorf("%w\nthe keys with prefix %q may be refused until this command is repeated, or leasekv keyspace cancel is run", err, keyspace.Prefix)
	}
	return nil
}

// formatCreationCommand has the whole definition, so that no command takes the outcome of another for its own.
func formatCreationCommand(keyspace topology.Keyspace) string {
	return fmt.Sprintf("keyspace create %s=%s@%s --voters %s --forwarding=%t",
		keyspace.Name, keyspace.Prefix, strings.Join(keyspace.Sites, ","), strings.Join(keyspace.VoterSites, ","), keyspace.AllowsForwarding)
}

func checkNodesForKeyspace(cluster *topology.Cluster, keyspace topology.Keyspace, statuses Statuses) error {
	for _, node := range cluster.Nodes {
		if state := statuses[node.ID]; state == nil {
			return fmt.Errorf("node %s does not answer, and every node must learn of a new keyspace; start, replace or remove it first", node.Name)
		} else if !cluster.WithClusterVersion(topology.ClusterVersion(state.ClusterVersion)).SupportsKeyspaceFence() { // A running restore would write to it.
			return fmt.Errorf("a new keyspace needs cluster version %d, and node %s has %d; run leasekv upgrade finish", topology.ClusterVersion10, node.Name, state.ClusterVersion)
		}
	}
	return checkKeyspaceVoters(cluster, keyspace, statuses)
}

func (k *KeyspaceCreator) convertPrefix(ctx context.Context, command string, keyspace topology.Keyspace) error {
	reserved, err := k.storeRewrite(ctx, command+" (reserve)", func(cluster *topology.Cluster, _ Statuses) (*topology.Cluster, error) {
		return cluster.ReservePrefix(keyspace, rand.Text())
	})
	if err != nil {
		return err
	}
	enforced, err := k.storeRewrite(ctx, command+" (enforce)", func(cluster *topology.Cluster, _ Statuses) (*topology.Cluster, error) {
		return cluster.EnforceReservation(reserved)
	})
	if err != nil {
		return err
	}
	if err := k.searchPrefix(ctx, enforced, keyspace.Prefix, "now that it is reserved"); err != nil {
		return err
	}
	return k.RunRequest(newRewrite(command, func(cluster *topology.Cluster, statuses Statuses) (*topology.Cluster, error) {
		if err := checkNodesForKeyspace(cluster, keyspace, statuses); err != nil {
			return nil, err
		}
		var founders []string
		for _, site := range keyspace.VoterSites {
			for _, id := range cluster.GetSiteNodes(site) {
				founders = append(founders, statuses[id].ProcessID)
			}
		}
		return cluster.AddKeyspace(keyspace, reserved, founders)
	}))
}

// storeRewrite returns the configuration after the request, once it is durable at every node.
func (k *KeyspaceCreator) storeRewrite(ctx context.Context, command string, getNext func(*topology.Cluster, Statuses) (*topology.Cluster, error)) (*topology.Cluster, error) {
	if err := k.RunRequest(newRewrite(command, getNext)); err != nil {
		return nil, err
	}
	record, err := k.Client.ReadRecord(ctx)
	if err != nil {
		return nil, err
	}
	return record.Cluster, admin.CallEach(record.Cluster.Nodes, func(_ int, node topology.Node) error {
		if err := k.Client.connector.CallNode(ctx, &node, searchTimeout, http.MethodPut, admin.StoreClusterPath, record.Cluster, nil); err != nil {
			return fmt.Errorf("store membership version %d at node %s: %w", record.Cluster.Version, node.Name, err)
		}
		return nil
	})
}

// searchPrefix reads every key of the global keyspace, at the nodes of the voter site that has the most.
func (k *KeyspaceCreator) searchPrefix(ctx context.Context, cluster *topology.Cluster, prefix, occasion string) error {
	site := slices.MaxFunc(cluster.VoterIntervals[0].Sites, func(left, right string) int {
		return len(cluster.HolderIntervals[left]) - len(cluster.HolderIntervals[right])
	})
	k.ReportStep(fmt.Sprintf("searching all keys at %s for prefix %q, %s", site, prefix, occasion))
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	intervals := cluster.HolderIntervals[site]
	_ = admin.CallEach(intervals, func(index int, interval topology.HolderInterval) error { // The context has the first error.
		search := PrefixSearch{Prefix: prefix, Start: interval.FirstRange, End: topology.RangeID(cluster.RangeCount)}
		if index+1 < len(intervals) {
			search.End = intervals[index+1].FirstRange
		}
		if err := k.searchAtNode(ctx, cluster.GetNode(interval.Nodes[0]), search); err != nil {
			cancel(err)
		}
		return nil
	})
	return context.Cause(ctx)
}

func (k *KeyspaceCreator) searchAtNode(ctx context.Context, node *topology.Node, search PrefixSearch) error {
	for !search.IsDone {
		requestContext, cancel := context.WithTimeout(ctx, searchTimeout)
		err := retry.WaitUntil(requestContext, func() error {
			err := k.Client.connector.CallNode(requestContext, node, searchTimeout, http.MethodPost, PrefixSearchPath, search, &search)
			if admin.IsCredentialError(err) {
				cancel() // A retry would get the same refusal.
			}
			return err
		})
		if cancel(); err != nil {
			return fmt.Errorf("search at node %s: %w", node.Name, err)
		}
	}
	if search.HasKey {
		return ErrPrefixHasKeys
	}
	return nil
}
