package proxy

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

const (
	healthCheckInterval = 150 * time.Millisecond
	fallbackSiteCount   = 2
	siteRankingInterval = time.Minute
)

var errNotAuthenticated = errors.New("the node has not accepted the user of the health check")

// healthChecker is the connection on which a node is asked for its health and routes.
type healthChecker struct {
	// isBusy gives one goroutine the other fields.
	isBusy     atomic.Bool
	connection net.Conn
	reader     *protocol.Reader
	identity   identity // Of connection.
}

func (c *healthChecker) closeConnection() {
	if c.connection != nil {
		_ = c.connection.Close()
		c.connection = nil
	}
}

// monitorNodes checks the nodes of this site in turn, and every node that is late or down.
func (r *router) monitorNodes(ctx context.Context) {
	var group sync.WaitGroup
	checkedNodes := make(map[*node]bool)
	for round := 0; ctx.Err() == nil; round++ {
		for _, s := range append([]*site{r.localSite}, *r.fallbackSites.Load()...) {
			nodes := s.table.Load().nodes
			for index, n := range nodes {
				isDue := n.isDown.Load() || n.lateSince.Load() != notLate || s == r.localSite && index == round%len(nodes)
				if isDue && !n.checker.isBusy.Swap(true) {
					checkedNodes[n] = true
					group.Go(func() {
						defer n.checker.isBusy.Store(false)
						if err := r.checkNode(ctx, n); ctx.Err() == nil && !errors.Is(err, errNotAuthenticated) {
							n.setFailure(err)
						}
					})
				}
			}
		}
		time.Sleep(healthCheckInterval)
	}
	group.Wait()
	for n := range checkedNodes {
		n.checker.closeConnection()
	}
}

// checkNode returns the reason why n cannot serve, and adopts its routes. errNotAuthenticated means that its health is unknown.
func (r *router) checkNode(ctx context.Context, n *node) error {
	reply, err := r.queryRoutes(ctx, n)
	if err != nil {
		n.checker.closeConnection()
		return err
	}
	if n.lateSince.Store(notLate); protocol.IsErrorReply(reply) {
		n.checker.closeConnection()
		if bytes.HasPrefix(reply, []byte("-ERR")) { // The node has an older version.
			return nil
		} else if isRefusal(reply) {
			return protocol.Error(bytes.TrimSpace(reply[1:]))
		}
		r.identities.recordRejection(n, n.checker.identity)
		return errNotAuthenticated
	}
	var routes slotmap.Routes
	if err := json.Unmarshal(getBulkContent(reply), &routes); err != nil {
		return fmt.Errorf("decode CLUSTER ROUTES: %w", err)
	} else if routes.Site != n.site.name {
		return fmt.Errorf("the node is in site %q", routes.Site)
	}
	if n.site.setRoutes(routes.Intervals); !routes.CanServe {
		return errors.New("the node is stopping, loading or cut off from the voters")
	}
	return nil
}

func (r *router) queryRoutes(ctx context.Context, n *node) (reply []byte, err error) {
	deadline := time.Now().Add(dialTimeout)
	if n.site == r.localSite {
		deadline = time.Now().Add(r.options.FallbackDelay)
	}
	c, commands := &n.checker, [][]byte{protocol.AppendCommand(nil, "CLUSTER", "ROUTES")}
	if c.connection == nil {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		if c.connection, err = r.options.dialNode(ctx, n.address); err != nil {
			return nil, err
		}
		c.reader, c.identity = newReplyReader(c.connection), r.identities.selectIdentity(n)
		commands = slices.Insert(commands, 0, c.identity.encodeHello())
	}
	if err = c.connection.SetDeadline(deadline); err == nil {
		_, err = c.connection.Write(bytes.Join(commands, nil))
	}
	for index := 0; index < len(commands) && err == nil; index++ {
		reply, err = c.reader.ReadEncodedReply()
	}
	return reply, err
}

// maintainFallbackSites selects the sites with the shortest time to connect.
func (r *router) maintainFallbackSites(ctx context.Context) {
	var mutex sync.Mutex
	roundTrips := make(map[*site]time.Duration)
	for ctx.Err() == nil {
		var group sync.WaitGroup
		for _, s := range r.sitesByName {
			if s != r.localSite {
				group.Go(func() {
					roundTrip := measureRoundTrip(ctx, s)
					mutex.Lock()
					defer mutex.Unlock()
					roundTrips[s] = roundTrip
					nearest := slices.SortedFunc(maps.Keys(roundTrips), func(left, right *site) int { return cmp.Compare(roundTrips[left], roundTrips[right]) })
					nearest = nearest[:min(len(nearest), fallbackSiteCount)]
					r.fallbackSites.Store(&nearest)
				})
			}
		}
		group.Wait()
		select {
		case <-ctx.Done():
		case <-time.After(siteRankingInterval):
		}
	}
}

func measureRoundTrip(ctx context.Context, s *site) time.Duration {
	nodes, startedAt := s.table.Load().nodes, time.Now()
	connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", nodes[rand.IntN(len(nodes))].address)
	if err != nil {
		return dialTimeout
	}
	defer connection.Close()
	return time.Since(startedAt)
}
