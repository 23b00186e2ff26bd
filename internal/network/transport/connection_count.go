package transport

// GetConnectionCount returns Statistics.PeerConnections without locking any peer.
func (t *Transport) GetConnectionCount() int {
	connectionCount, _ := t.connections.getSummary()
	return connectionCount
}
