package node

import "leasekv/internal/dashboard"

func (s *server) startDashboard() (func() error, error) {
	s.adminRoutes = append(s.adminRoutes, dashboard.NewRoutes(s.self, s.GetCluster, s.getConnector())...)
	return nil, nil
}
