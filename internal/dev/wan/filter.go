package wan

import (
	"cmp"
	"fmt"
)

const (
	minMTU = 1280
	maxMTU = 65535
	// The header sizes are those with IPv6.
	udpHeaderSize = 48
	tcpHeaderSize = 60
)

// Filter drops part of the traffic between one site and all others, in both directions. The zero value drops nothing.
type Filter struct {
	DropsUDP bool `json:"drops_udp,omitempty"`
	DropsTCP bool `json:"drops_tcp,omitempty"`
	// MTU, unless it is zero, drops the larger IP packets, and IP fragments.
	MTU int `json:"mtu,omitempty"`
	// SendsICMP reports the MTU to the senders of such packets.
	SendsICMP bool `json:"sends_icmp,omitempty"`
}

// SetFilter replaces the filter of site.
func (f *Faults) SetFilter(site string, filter Filter) { setOrDelete(&f.Filters, site, filter) }

func (f *Faults) validateFilters(topology *Topology) error {
	for site, filter := range f.Filters {
		if err := topology.CheckSites(site); err != nil {
			return fmt.Errorf("filters: %w", err)
		}
		if filter.MTU != 0 && (filter.MTU < minMTU || filter.MTU > maxMTU) {
			return fmt.Errorf("filters[%q].mtu is %d, expected %d to %d", site, filter.MTU, minMTU, maxMTU)
		}
	}
	return nil
}

// combineFilters returns the effect of both ends of a path.
func combineFilters(first, second Filter) Filter {
	if cmp.Or(second.MTU, maxMTU) < cmp.Or(first.MTU, maxMTU) {
		first, second = second, first
	}
	first.DropsUDP, first.DropsTCP = first.DropsUDP || second.DropsUDP, first.DropsTCP || second.DropsTCP
	return first
}

func (f Filter) exceedsMTU(packetSize int) bool { return f.MTU != 0 && packetSize > f.MTU }
