package sim

import "time"

// policyFault makes a share of a node's policy decisions random until endsAt.
type policyFault struct {
	share  float64
	endsAt time.Duration
}

func (s *simulation) randomizePolicies(target *node, duration time.Duration) {
	isAffected, fault := s.drawNodeSet(target), policyFault{drawElement(s.random, 0.02, 0.2, 1), s.now + 2*duration}
	for _, n := range s.selectNodes(func(n *node) bool { return isAffected[n] }) {
		n.policyFault = fault
	}
}

// overridePolicy is the engine's policy.Override.
func (p *process) overridePolicy() (random float64, isReplaced bool) {
	s, fault := p.simulation, p.node.policyFault
	if s.now >= fault.endsAt || !s.drawChance(fault.share) {
		return 0, false
	}
	s.result.Counts["random decision"]++
	return s.random.Float64(), true
}

// overrideColdKey is the engine's ColdKeyOverride.
func (s *simulation) overrideColdKey() (random float64, isReplaced bool) {
	if s.coldKeyChance == 0 {
		return 0, false
	}
	return chooseValue[float64](s.drawChance(s.coldKeyChance), 0, 0.5), true
}
