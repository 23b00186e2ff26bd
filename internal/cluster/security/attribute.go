package security

import (
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// Attribute changes how the nodes treat the writes of a user.
type Attribute string

// The attributes.
const (
	// AttributeBulk starts the user's connections in bulk mode.
	AttributeBulk Attribute = "bulk"
	// AttributeRefuseResends refuses a write outside ONCE from a library that may resend it. New users have it.
	AttributeRefuseResends Attribute = "refuse_resends"
	// AttributeRequireDeadline refuses a write on a connection without CLIENT DEADLINE.
	AttributeRequireDeadline Attribute = "require_deadline"
	// AttributeRequireOnce refuses every write outside ONCE.
	AttributeRequireOnce Attribute = "require_once"
)

var knownAttributes = []Attribute{AttributeBulk, AttributeRefuseResends, AttributeRequireDeadline, AttributeRequireOnce}

// SupportsAttributes reports whether every node of a cluster of version knows attributes. An earlier node would drop them
// from the settings that it stores and relays.
func SupportsAttributes(version topology.ClusterVersion) bool {
	return version >= topology.ClusterVersion9
}

// CheckClusterVersion returns an error if nodes of version may ignore the attributes of the user.
func (e *UserEntry) CheckClusterVersion(version topology.ClusterVersion) error {
	if len(e.Attributes) > 0 && !SupportsAttributes(version) {
		return fmt.Errorf("attributes %q of user %q need cluster version 9, but it is %d: upgrade every node, and run leasekv upgrade finish", e.Attributes, e.Name, version)
	}
	return nil
}

func checkAttributeNames(attributes []Attribute) error {
	for _, attribute := range attributes {
		if !slices.Contains(knownAttributes, attribute) {
			return fmt.Errorf("attribute is %.80q, expected one of %q", attribute, knownAttributes)
		}
	}
	return nil
}

func (e *UserEntry) validateAttributes() error {
	if err := checkAttributeNames(e.Attributes); err != nil {
		return fmt.Errorf("user %q: %w", e.Name, err)
	}
	if len(e.Attributes) > 0 && !e.Role.HasKeys() {
		return fmt.Errorf("attributes of user %q is %q, but role %s cannot write", e.Name, e.Attributes, e.Role)
	}
	return nil
}

// computeAttributes returns the sorted attributes of a user after the change.
func (c *UserChange) computeAttributes(previous UserEntry, version topology.ClusterVersion) ([]Attribute, error) {
	if index := slices.IndexFunc(c.Attributes, c.clearsAttribute); index >= 0 {
		return nil, fmt.Errorf("attribute %.80q is in both --set and --clear", c.Attributes[index])
	}
	kept := previous.Attributes
	if c.Role != "" && !c.Role.HasKeys() {
		kept = nil
	} else if c.Role.HasKeys() && !previous.Role.HasKeys() && SupportsAttributes(version) {
		kept = []Attribute{AttributeRefuseResends}
	}
	attributes := slices.DeleteFunc(slices.Concat(kept, c.Attributes), c.clearsAttribute)
	return slices.Compact(slices.Sorted(slices.Values(attributes))), checkAttributeNames(c.ClearedAttributes)
}

func (c *UserChange) clearsAttribute(attribute Attribute) bool {
	return slices.Contains(c.ClearedAttributes, attribute)
}

// GetAttributes returns the user's current attributes, which are immutable. A nil User has none.
func (u *User) GetAttributes() []Attribute {
	if u == nil {
		return nil
	}
	return u.permissions.Load().attributes
}

// HasAttribute reports whether GetAttributes has attribute. It takes no lock and does not allocate.
func (u *User) HasAttribute(attribute Attribute) bool {
	return slices.Contains(u.GetAttributes(), attribute)
}
