package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// A keyspace is added to a running cluster in three versions, so that its prefix hides no key of GlobalKeyspace (rule R13):
// ReservePrefix, EnforceReservation and AddKeyspace. Each is durable at every node before the next.

// Reservation makes the nodes refuse the keys with a prefix, which stay in GlobalKeyspace.
type Reservation struct {
	Prefix string `json:"prefix"`
	// ID differs after a cancellation, during which keys may have been written.
	ID string `json:"id"`
}

// HasKey is false for a nil Reservation.
func (r *Reservation) HasKey(key []byte) bool { return r != nil && hasPrefix(key, r.Prefix) }

// HasKeyspaceRules reports whether any key may be refused because of its prefix.
func (c *Cluster) HasKeyspaceRules() bool { return len(c.Keyspaces) > 0 || c.Reservation != nil }

// ExtendsKeyspaces reports whether c has every keyspace of earlier, under the same ID.
func (c *Cluster) ExtendsKeyspaces(earlier *Cluster) bool {
	return len(c.Keyspaces) >= len(earlier.Keyspaces) && slices.EqualFunc(c.Keyspaces[:len(earlier.Keyspaces)], earlier.Keyspaces, func(left, right Keyspace) bool {
		return left.Name == right.Name && left.Prefix == right.Prefix
	})
}

// DescribeInitialKeyspaces is equal in every configuration of a cluster. No rank tells that a first configuration has others.
func (c *Cluster) DescribeInitialKeyspaces() string {
	var definitions []string
	for _, keyspace := range c.Keyspaces {
		if !keyspace.IsAdded {
			definitions = append(definitions, keyspace.Name+"="+keyspace.Prefix)
		}
	}
	if len(definitions) == 0 {
		return "none"
	}
	return fmt.Sprintf("%d with digest %08x", len(definitions), uint32(xxh3.HashString(strings.Join(definitions, " "))))
}

// CheckNewKeyspace returns an error unless keyspace could be added, if its prefix has no keys.
func (c *Cluster) CheckNewKeyspace(keyspace Keyspace) error {
	if _, err := c.FindKeyspace(keyspace.Name); err == nil {
		return fmt.Errorf("keyspace %q exists", keyspace.Name)
	}
	if c.Reservation != nil && c.Reservation.Prefix != keyspace.Prefix {
		return fmt.Errorf("a keyspace with prefix %q is being created; repeat that command, or run leasekv keyspace cancel", c.Reservation.Prefix)
	}
	if _, err := c.WithKeyspaces(append(slices.Clip(c.Keyspaces), keyspace)); err != nil {
		return err
	}
	return c.CheckKeyspaceSiteCount(keyspace)
}

// CheckKeyspaceSiteCount refuses a choice of one site, whose writes would wait for the clocks of sites outside the keyspace (rule R5).
// It is no invariant, because the loss of its other sites must not stop a keyspace.
func (c *Cluster) CheckKeyspaceSiteCount(keyspace Keyspace) error {
	if len(keyspace.Sites) == 1 && len(c.Sites) > 1 {
		return fmt.Errorf("keyspace %q has only site %q, expected at least 2 sites", keyspace.Name, keyspace.Sites[0])
	}
	return nil
}

// ReservePrefix keeps a reservation that the prefix already has.
func (c *Cluster) ReservePrefix(keyspace Keyspace, reservationID string) (*Cluster, error) {
	if err := c.CheckNewKeyspace(keyspace); err != nil {
		return nil, err
	}
	d := c.newDraft()
	if d.reservation == nil {
		d.reservation = &Reservation{Prefix: keyspace.Prefix, ID: reservationID}
	}
	return d.buildCluster()
}

// CancelReservation makes the prefix's keys usable again.
func (c *Cluster) CancelReservation() (*Cluster, error) {
	d := c.newDraft()
	d.reservation = nil
	return d.buildCluster()
}

// EnforceReservation stops the nodes that go back to a configuration before stored, which has the reservation.
func (c *Cluster) EnforceReservation(stored *Cluster) (*Cluster, error) {
	d := c.newDraft()
	d.minServingRank = max(d.minServingRank, stored.GetID().Rank)
	if err := c.checkReservation(stored); err != nil {
		return nil, err
	}
	return d.buildCluster()
}

// AddKeyspace ends the reservation. The prefix had no keys under searched. founders are the IDs of the voters' processes.
func (c *Cluster) AddKeyspace(keyspace Keyspace, searched *Cluster, founders []string) (*Cluster, error) {
	if err := cmp.Or(c.checkReservation(searched), c.CheckNewKeyspace(keyspace)); err != nil {
		return nil, err
	}
	d := c.newDraft()
	keyspace.IsAdded, keyspace.Founders = true, founders
	d.reservation, d.keyspaces = nil, append(d.keyspaces, keyspace)
	return d.buildCluster()
}

// HasFounder reports whether Founders has one of processIDs. It is false for GlobalKeyspace.
func (k *Keyspace) HasFounder(processIDs ...string) bool {
	return k != nil && slices.ContainsFunc(k.Founders, func(id string) bool { return slices.Contains(processIDs, id) })
}

func (c *Cluster) checkReservation(earlier *Cluster) error {
	if c.Reservation == nil || earlier.Reservation == nil || *c.Reservation != *earlier.Reservation {
		return errors.New("another command has ended the reservation of the prefix")
	}
	return nil
}
