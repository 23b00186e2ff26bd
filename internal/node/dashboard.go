package node

func (s *server) startDashboard() (func() error, error) { return nil, nil }
