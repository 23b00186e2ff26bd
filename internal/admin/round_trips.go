package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"
)

const (
	// RoundTripsPath is the route at which a node measures its RoundTrips.
	RoundTripsPath = "/round-trips"
	// MaxProbeDuration is how long a node waits for a site that does not answer.
	MaxProbeDuration = 8 * time.Second
)

// RoundTrips has the milliseconds from a node to each other site that answered, by name.
type RoundTrips map[string]float64

// MeasureRoundTrips asks one node of each site. It returns a symmetric matrix of milliseconds, in the order of r.Cluster.Sites.
func (r *Report) MeasureRoundTrips(ctx context.Context, connector Connector) ([][]float64, error) {
	sites := r.Cluster.Sites
	measured := make([]RoundTrips, len(sites))
	if err := CallEach(r.Sites, func(index int, site SiteReport) error {
		nodeIndex := slices.IndexFunc(r.Nodes, func(node NodeReport) bool { return node.Site == site.Name && node.Status != nil })
		if nodeIndex < 0 {
			return fmt.Errorf("no node of site %s answers", site.Name)
		}
		name := r.Nodes[nodeIndex].Name
		if err := connector.CallNode(ctx, r.Cluster.FindNode(name), 2*MaxProbeDuration, http.MethodGet, RoundTripsPath, nil, &measured[index]); err != nil {
			return fmt.Errorf("measure the round trips of node %s, which runs release %s: %w", name, r.Nodes[nodeIndex].Release, err)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	matrix := make([][]float64, len(sites))
	for row, from := range sites {
		matrix[row] = make([]float64, len(sites))
		for column, to := range sites[:row] {
			outbound, inbound := measured[row][to.Name], measured[column][from.Name]
			if outbound+inbound == 0 {
				return nil, fmt.Errorf("the sites %s and %s do not reach each other's peer ports within %v", from.Name, to.Name, MaxProbeDuration)
			}
			matrix[row][column] = min(cmp.Or(outbound, inbound), cmp.Or(inbound, outbound))
			matrix[column][row] = matrix[row][column]
		}
	}
	return matrix, nil
}
