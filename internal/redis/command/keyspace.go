package command

import "github.com/leasekv/leasekv/internal/redis/residency"

// LocateKeys adds the keys of a resolved command, and of the one that it nests, to locator.
func (s *Spec) LocateKeys(locator *residency.Locator, arguments [][]byte) {
	for index, end := s.GetKeyBounds(arguments); index < end; index += s.KeyStep {
		locator.AddKey(arguments[index])
	}
	if nested := s.GetNestedCommand(arguments); nested != nil {
		FindSpec(nested[0]).LocateKeys(locator, nested)
	}
}
