package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// membershipPollInterval bounds how long a committed table stays unknown if the node that wrote it crashes.
const membershipPollInterval = 5 * time.Second

func (s *server) startMembership() (func() error, error) {
	s.adminRoutes = append(s.adminRoutes,
		admin.NewJSONRoute("GET "+admin.ClusterPath, func(context.Context, struct{}) (*topology.Cluster, error) { return s.GetCluster(), nil }),
		admin.NewJSONRoute("GET "+membership.Path, func(ctx context.Context, _ struct{}) (*membership.Record, error) {
			record, _, err := s.readMembership(ctx)
			return record, err
		}),
		admin.NewJSONRoute("PUT "+membership.Path, func(ctx context.Context, next membership.Record) (struct{}, error) {
			return struct{}{}, s.writeMembership(ctx, &next)
		}))
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { s.watchMembership(ctx) })
	group.Go(func() { s.superviseVoters(ctx) })
	return func() error { cancel(); group.Wait(); return nil }, nil
}

// watchMembership adopts the table in the local copy of the record, if this node has one, and continues an
// interrupted change. It sends no message unless a change is in progress.
func (s *server) watchMembership(ctx context.Context) {
	ticker := time.NewTicker(membershipPollInterval)
	defer ticker.Stop()
	var adoptedVersion uint64
	var isChanging bool
	resumer := &membership.Resumer{Nodes: localMembership{s}}
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		stored, _ := s.readLocalMembership()
		if stored.Exists && stored.Version != adoptedVersion {
			record, err := s.adoptMembership(stored.Value)
			if err != nil {
				s.logger.Error("ignoring the membership record", "error", err)
			}
			adoptedVersion, isChanging = stored.Version, err == nil && record.Change != nil
		}
		if err := s.settings.resumeLeasePeriodChange(ctx); err != nil && ctx.Err() == nil {
			s.logger.Warn("cannot confirm the lease period yet", "error", err)
		}
		if stored.Exists && isChanging && s.isFirstReadyVoter(ctx) {
			if err := resumer.Advance(ctx, time.Now()); err != nil && ctx.Err() == nil {
				s.logger.Warn("cannot continue the membership change yet", "error", err)
			}
		}
	}
}

func (s *server) readLocalMembership() (_ storage.Record, isServed bool) {
	records := make([]storage.Record, 1)
	if _, isServed := s.getEngines().ReadLocal(command.LocateMembershipKey(s.GetCluster()), [][]byte{[]byte(command.MembershipKey)}, records, new([]byte)); !isServed || records[0].Encoding != storage.PlainString {
		return storage.Record{}, false
	}
	return records[0], true
}

func (s *server) adoptMembership(encoded []byte) (*membership.Record, error) {
	record, err := membership.Decode(encoded)
	if err == nil {
		s.callShards(func(engine *replica.Engine) { engine.SetCluster(record.Cluster) })
	}
	if err == nil && record.Settings != nil {
		s.settings.adoptSettings(record.Settings)
	}
	return record, err
}

// readMembership also returns the stored value, which is nil before the first change.
func (s *server) readMembership(ctx context.Context) (_ *membership.Record, encoded []byte, err error) {
	held := s.GetCluster() // Read first, so that it is newer than the record only after a rollback.
	reply, err := s.executeOnMembership(ctx, "GET")
	if err != nil {
		return nil, nil, err
	}
	record := &membership.Record{Cluster: held}
	if reply != nil {
		_, bulk, _ := bytes.Cut(reply, []byte("\r\n"))
		encoded = bytes.TrimSuffix(bulk, []byte("\r\n"))
		record, err = s.adoptMembership(encoded)
		if err != nil {
			return nil, nil, err
		}
	}
	if err := admin.CheckAuthorization(ctx); err != nil { // The record may have newer users than the guard had.
		return nil, nil, err
	}
	record.ClusterID = topology.FormatID(s.directory.GetClusterID())
	return record.CatchUp(held), encoded, nil
}

func (s *server) writeMembership(ctx context.Context, next *membership.Record) error {
	current, previous, err := s.readMembership(ctx)
	if err != nil {
		return err
	}
	if err := current.CheckSuccessor(next); err != nil {
		return err
	}
	if next.Change != nil {
		if version := s.GetCluster().ClusterVersion; next.Change.Target.HasStandbys() && !current.Cluster.HasStandbys() && !version.SupportsStandbys() {
			return fmt.Errorf("%w: standbys need cluster version %d, and the cluster has %d; run leasekv upgrade finish", admin.ErrForbidden, topology.ClusterVersion9, version)
		}
		admin.AddAuditAttributes(ctx, "command", strings.Join(next.Change.Commands, "; "), "step", next.Change.Step)
	}
	next.Settings = current.Settings
	if err := s.replaceMembership(ctx, previous, next); err != nil {
		return err
	}
	s.logger.Info("wrote the membership", "revision", next.Revision, "version", next.Cluster.Version, "is_complete", next.Change == nil)
	return nil
}

// replaceMembership is a compare-and-set of the stored value previous.
func (s *server) replaceMembership(ctx context.Context, previous []byte, next *membership.Record) error {
	encoded, err := next.Encode()
	if err != nil {
		return err
	}
	arguments := [][]byte{encoded, []byte("IFEQ"), previous}
	if previous == nil {
		arguments = [][]byte{encoded, []byte("NX")}
	}
	if reply, err := s.executeOnMembership(ctx, "SET", arguments...); err != nil {
		return err
	} else if reply == nil {
		return fmt.Errorf("another command has written membership revision %d", next.Revision)
	}
	_, err = s.adoptMembership(encoded)
	return err
}

// executeOnMembership runs a command on the reserved key. It returns the encoded reply, or nil for null.
func (s *server) executeOnMembership(ctx context.Context, name string, arguments ...[]byte) ([]byte, error) {
	const protocol = 2
	request, err := command.Parse(protocol, slices.Insert(arguments, 0, []byte(name), []byte(command.MembershipKey)))
	if err != nil {
		return nil, err
	}
	reply, err := s.executeRequest(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("%s of the membership: %w", name, err)
	} else if bytes.Equal(reply, command.AppendNull(nil, protocol)) {
		return nil, nil
	}
	return reply, nil
}

// executeRequest returns an error reply as an error.
func (s *server) executeRequest(ctx context.Context, request *command.Request) ([]byte, error) {
	replies := make(chan []byte, 1)
	s.Submit(request, func(reply []byte, _ bool) { replies <- reply })
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case reply := <-replies:
		if message, isError := bytes.CutPrefix(reply, []byte("-")); isError {
			return nil, errors.New(string(bytes.TrimSpace(message)))
		}
		return reply, nil
	}
}

// getConnector returns this node's access to the admin ports of the others.
func (s *server) getConnector() admin.Connector {
	return func(node *topology.Node) (*admin.Client, error) {
		return s.newNodeClient(node), nil
	}
}

func (s *server) newNodeClient(node *topology.Node) *admin.Client {
	return admin.NewNodeClient(s.credentials, s.options.Config.DeploymentID, node)
}
