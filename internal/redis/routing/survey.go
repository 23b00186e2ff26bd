package routing

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

const (
	surveyInterval = time.Minute
	// memberRefreshInterval applies while no node of the home site answers, because only those report its new nodes to the probes.
	memberRefreshInterval = 2 * time.Second
	// A survey asks another node of a site after each surveyStagger without an answer, up to surveyedNodesPerSite.
	surveyStagger        = 250 * time.Millisecond
	surveyedNodesPerSite = 3
	// A site replaces the home site only if it has half the round trip, and saves minRoundTripGain.
	minRoundTripGain = 5 * time.Millisecond
)

// survey finds the cluster's sites, and measures the round trip to each.
type survey struct {
	router  *Router
	queries sync.WaitGroup

	mutex          sync.Mutex
	isSiteQueried  map[*site]bool
	hasAnswer      bool
	hasMemberQuery bool // A query is reading, or has read, a confirmed membership.
	failure        error
}

func (r *Router) repeatSurveys() {
	r.surveyErr = r.runSurvey()
	close(r.hasSurvey)
	for surveyedAt := readClock(); ; {
		select {
		case <-r.ctx.Done():
			return
		case <-time.After(memberRefreshInterval):
		}
		if readClock()-surveyedAt >= surveyInterval {
			_ = r.runSurvey() // Requests report a lasting failure.
			surveyedAt = readClock()
		} else if r.isHomeSiteSilent() {
			r.refreshMembers()
		}
	}
}

func (r *Router) isHomeSiteSilent() bool {
	ranked, now := r.rankedSites.Load(), readClock()
	return ranked != nil && !slices.ContainsFunc((*ranked)[0].table.Load().nodes, func(n *Node) bool {
		return !n.IsDown() || now-instant(n.lastReplyAt.Load()) < 2*probeInterval
	})
}

// refreshMembers reads the membership at the nearest other site that has a confirmed one.
func (r *Router) refreshMembers() {
	s, sites := &survey{router: r, isSiteQueried: make(map[*site]bool)}, r.listKnownSites()
	slices.SortFunc(sites, compareRoundTrips)
	for _, known := range sites {
		s.isSiteQueried[known] = true
	}
	for _, target := range sites {
		if target != r.getSites()[0] && !s.hasMemberQuery {
			s.querySite(target)
			s.queries.Wait()
		}
	}
}

// runSurvey returns the reason for which the Router would have no home site.
func (r *Router) runSurvey() error {
	s := &survey{router: r, isSiteQueried: make(map[*site]bool)}
	for _, address := range r.options.Addresses {
		s.queries.Go(func() { s.queryNode(&Node{address: address}) })
	}
	s.queryNewSites()
	if s.queries.Wait(); s.hasAnswer {
		return fmt.Errorf("site %q is not among the sites that the nodes have reported", r.options.Site)
	} else if IsRejection(s.failure) {
		return s.failure
	} else if r.options.TLSConfig == nil && (errors.Is(s.failure, io.EOF) || errors.Is(s.failure, syscall.ECONNRESET)) {
		return fmt.Errorf("the cluster closes the connection, and may require TLS: %w", s.failure)
	}
	return fmt.Errorf("no node of the cluster answers: %w", s.failure)
}

func (s *survey) queryNewSites() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range s.router.listKnownSites() {
		if !s.isSiteQueried[target] {
			s.isSiteQueried[target] = true
			s.queries.Go(func() { s.querySite(target) })
		}
	}
}

func (s *survey) querySite(target *site) {
	nodes := target.table.Load().nodes
	results := make(chan bool, surveyedNodesPerSite)
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), surveyedNodesPerSite)] {
		s.queries.Go(func() { results <- s.queryNode(nodes[index]) })
		select {
		case isAnswered := <-results:
			if isAnswered {
				return
			}
		case <-time.After(surveyStagger):
		}
	}
}

func (s *survey) queryNode(n *Node) (isAnswered bool) {
	var probe nodeProbe
	defer probe.closeConnection()
	routes, roundTrip, err := probe.queryRoutes(s.router, n)
	if err == nil && slices.Index(s.router.options.Addresses, n.address) == 0 {
		s.router.firstAddressSite.Store(&routes.Site)
	}
	if err == nil && !s.router.recordAnswer(routes, roundTrip) {
		err = errors.New("the node's site holds no data")
	}
	s.mutex.Lock()
	needsMembers := err == nil && !s.hasMemberQuery
	if err == nil {
		s.hasAnswer, s.hasMemberQuery = true, s.hasMemberQuery || routes.HasConfirmedConfiguration()
	} else if !IsRejection(s.failure) {
		s.failure = n.describeFailure(err)
	}
	s.mutex.Unlock()
	if needsMembers {
		s.readMembers(probe.connection)
	}
	return err == nil
}

// readMembers leaves the known sites unchanged if the node fails, or its release lacks the command.
func (s *survey) readMembers(c *connection) {
	cluster := new(topology.Cluster)
	if reply, err := c.runCommand("CLUSTER", "MEMBERS"); err != nil || json.Unmarshal(reply.Data, cluster) != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.hasMemberQuery = false
		return
	}
	s.mutex.Lock()
	if known := s.router.cluster.Load(); known == nil || !known.IsNewerThan(cluster) {
		s.router.cluster.Store(cluster)
		s.router.addSites(cluster)
	}
	s.mutex.Unlock()
	s.queryNewSites()
}

// addSites makes the sites of cluster the known ones. A site that answers keeps the routes that it has reported.
func (r *Router) addSites(cluster *topology.Cluster) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isAnswering := func(s *site) bool {
		ranked := r.rankedSites.Load()
		return ranked != nil && slices.Contains(*ranked, s) && selectResponsiveNode(0, s.table.Load().nodes, nil) != nil
	}
	for _, configured := range cluster.Sites {
		if !isAnswering(r.sitesByName[configured.Name]) {
			r.setSiteRoutes(configured.Name, slotmap.ListRoutes(cluster, configured.Name, nil))
		}
	}
	maps.DeleteFunc(r.sitesByName, func(name string, s *site) bool {
		return cluster.FindSite(name) == nil && name != r.options.Site && !isAnswering(s)
	})
	r.rankSites()
}

// setSiteRoutes returns nil if the site has no valid routes. It requires the mutex.
func (r *Router) setSiteRoutes(name string, intervals []slotmap.RouteInterval) *site {
	s := r.sitesByName[name]
	if s == nil {
		s = &site{name: name, logger: r.options.Logger, nodesByAddress: make(map[string]*Node)}
	}
	if s.setRoutes(intervals); s.table.Load() == nil {
		return nil
	}
	r.sitesByName[name] = s
	return s
}

func (r *Router) listKnownSites() []*site {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.sitesByName))
}

// recordAnswer adopts the routes of a site, and ranks the sites again.
func (r *Router) recordAnswer(routes slotmap.Routes, roundTrip time.Duration) (hasRoutes bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	requestedAt, s := readClock()-roundTrip, r.sitesByName[routes.Site]
	if s == nil || routes.HasConfirmedConfiguration() {
		s = r.setSiteRoutes(routes.Site, routes.Intervals)
	}
	if s == nil {
		return false
	}
	s.recordRoundTrip(roundTrip)
	if routes.UrgentKeys != nil { // A node of release ef148fdb omits them.
		r.urgentKeyPatterns.Store(&routes.UrgentKeys)
	}
	r.adoptKeyspaces(listKeyspaces(routes), routes.Rank)
	r.rankSites()
	r.recordConfirmation(s, routes, requestedAt)
	return true
}

// recordRejectedLogin ranks the sites while the Router has no user yet.
func (r *Router) recordRejectedLogin(s *site, roundTrip time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.recordRoundTrip(roundTrip)
	r.rankSites()
}

// recordRoundTrip requires the mutex of the Router.
func (s *site) recordRoundTrip(roundTrip time.Duration) {
	s.roundTrip.Store(int64(max(min(roundTrip, cmp.Or(s.getRoundTrip(), roundTrip)), 1)))
}

func compareRoundTrips(left, right *site) int {
	return cmp.Or(cmp.Compare(cmp.Or(left.getRoundTrip(), defaultDialTimeout), cmp.Or(right.getRoundTrip(), defaultDialTimeout)), cmp.Compare(left.name, right.name))
}

// rankSites requires the mutex.
func (r *Router) rankSites() {
	known := slices.SortedFunc(maps.Values(r.sitesByName), compareRoundTrips)
	sites := slices.DeleteFunc(slices.Clone(known), func(s *site) bool { return s.getRoundTrip() == 0 && !r.usesUnmeasuredSites })
	if len(sites) == 0 {
		return
	}
	home, previous := sites[0], r.rankedSites.Load()
	isNear := func(s *site) bool { return s.getRoundTrip() < 2*sites[0].getRoundTrip()+minRoundTripGain }
	if r.options.Site != "" {
		home = r.sitesByName[r.options.Site]
	} else if name := r.firstAddressSite.Load(); name != nil && slices.Contains(sites, r.sitesByName[*name]) && isNear(r.sitesByName[*name]) {
		home = r.sitesByName[*name]
	} else if previous != nil && r.sitesByName[(*previous)[0].name] == (*previous)[0] && isNear((*previous)[0]) {
		home = (*previous)[0]
	}
	if home == nil {
		return
	}
	if r.options.FallbackSites != nil {
		sites = nil
		for _, name := range r.options.FallbackSites {
			sites = append(sites, r.sitesByName[name])
		}
		known = slices.DeleteFunc(slices.Clone(sites), func(s *site) bool { return s == nil })
	}
	r.rankKeyspaceSites(home, known)
	sites = slices.Insert(slices.DeleteFunc(sites, func(s *site) bool { return s == home || s == nil }), 0, home)
	sites = sites[:min(len(sites), r.options.SiteCount)]
	if r.rankedSites.Store(&sites); previous == nil {
		close(r.hasRoutes)
	}
}
