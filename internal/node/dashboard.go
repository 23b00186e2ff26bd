package node

import "github.com/leasekv/leasekv/internal/admin/dashboard"

func (s *server) startDashboard() (func() error, error) {
	s.adminRoutes = append(s.adminRoutes, dashboard.NewRoutes(s.self, s.GetCluster, s.getConnector(), &s.health.history)...)
	return nil, nil
}
