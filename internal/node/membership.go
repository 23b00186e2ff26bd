package node

func (s *server) startMembership() (func() error, error) { return nil, nil }
