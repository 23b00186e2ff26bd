package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// newBootstrapNoticeRoute lets the node tell a new cluster from one that it joins with an emptied disk.
func (s *server) newBootstrapNoticeRoute() admin.Route {
	return admin.NewJSONRoute("POST "+admin.BootstrapNoticePath, func(_ context.Context, request admin.BootstrapRequest) (struct{}, error) {
		if s.IsReady() {
			return struct{}{}, admin.ErrAlreadyBootstrapped
		}
		if request.ProcessID != s.processID {
			return struct{}{}, fmt.Errorf("process_id is %s, expected %s", request.ProcessID, s.processID)
		}
		s.announcedClusterID.Store(request.ClusterID)
		return struct{}{}, nil
	})
}

// hasSeenAllSlotMaps is false once a change of the site's holders has begun, because another node can advertise the
// result before this one has it.
func (s *server) hasSeenAllSlotMaps() bool {
	if clusterID := s.announcedClusterID.Load(); clusterID == 0 || clusterID != s.directory.GetClusterID() {
		return false
	}
	current, initial := s.GetCluster(), s.options.Config.Cluster
	for rangeID := range topology.RangeID(initial.RangeCount) {
		if !slices.Equal(current.GetHolders(s.self.Site, rangeID), initial.GetHolders(s.self.Site, rangeID)) {
			return false
		}
	}
	return true
}
