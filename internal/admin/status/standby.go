package status

import "fmt"

// Standbys describes the automatic replacement of voter sites.
type Standbys struct {
	// ReplacedSiteCount and UnusedStandbyCount are those of the whole cluster, by the node's configuration.
	ReplacedSiteCount  int `json:"replaced_site_count"`
	UnusedStandbyCount int `json:"unused_standby_count"`
	// ReplacedSite is the site whose voter role the node's site has, if any.
	ReplacedSite string `json:"replaced_site,omitempty"`
	// AutomaticVoterMoveCount counts the moves that this node has begun.
	AutomaticVoterMoveCount uint64 `json:"automatic_voter_move_count"`
	// VoterMoveObstacle says why this node has not begun a move that is due.
	VoterMoveObstacle string `json:"voter_move_obstacle,omitempty"`
}

func (n *Node) diagnoseStandbys() (problems []Problem) {
	if n.ReplacedSite != "" {
		problems = append(problems, Problem{Kind: VoterReplaced, Detail: fmt.Sprintf("standby %s votes instead of %s", n.Site, n.ReplacedSite)})
	}
	if n.VoterMoveObstacle != "" && n.CheckServing() == nil { // A node that is cut off cannot write the membership.
		problems = append(problems, Problem{Kind: VoterMoveBlocked, Detail: n.VoterMoveObstacle})
	}
	return problems
}
