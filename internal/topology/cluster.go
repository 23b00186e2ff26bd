package topology

// Site is a location whose nodes together hold a full copy of the data.
type Site struct {
	Name    string `json:"name"`
	Region  string `json:"region"`
	IsVoter bool   `json:"voter"`
}

// Node is one server process.
type Node struct {
	ID            NodeID `json:"id"`
	Name          string `json:"name"`
	Site          string `json:"site"`
	PeerAddress   string `json:"peer_addr"`
	ClientAddress string `json:"client_addr"`
	AdminAddress  string `json:"admin_addr"`
}

// Cluster is the versioned membership and placement table. It is immutable once built.
type Cluster struct {
	Version    uint64 `json:"version"`
	RangeCount int    `json:"range_count"`
	Sites      []Site `json:"sites"`
	Nodes      []Node `json:"nodes"`
}
