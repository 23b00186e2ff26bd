package topology

// AdoptAddresses returns c with the addresses of those of nodes that have the ID and the name of a member.
func (c *Cluster) AdoptAddresses(nodes []Node, version uint64) (*Cluster, error) {
	next := *c
	next.Version, next.Nodes = version, nil
	for _, member := range c.Nodes {
		for _, node := range nodes {
			if node.ID == member.ID && node.Name == member.Name {
				member.PeerAddress, member.ClientAddress, member.AdminAddress = node.PeerAddress, node.ClientAddress, node.AdminAddress
			}
		}
		next.Nodes = append(next.Nodes, member)
	}
	if err := next.buildIndexes(); err != nil {
		return nil, err
	}
	return &next, nil
}

// ApplyMove returns the successor of c that has the addresses of edited, if only automatic moves separate the two, and edited has another
// address for the node movedID. Otherwise it returns c. Every node derives the same successor, and every membership
// change outranks it, so an old file or an old disk undoes nothing.
func (c *Cluster) ApplyMove(edited *Cluster, movedID NodeID) (*Cluster, error) {
	member, moved := c.GetNode(movedID), edited.GetNode(movedID)
	if edited.GetID().Rank < c.getOperatorRank() || edited.IsNewerThan(c) || member == nil || moved == nil || member.Name != moved.Name ||
		member.PeerAddress == moved.PeerAddress && member.ClientAddress == moved.ClientAddress && member.AdminAddress == moved.AdminAddress {
		return c, nil
	}
	next := *c
	next.OperatorRank = 0
	return next.AdoptAddresses(edited.Nodes, c.Version+1)
}
