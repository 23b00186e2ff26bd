package config

import (
	"maps"
	"slices"
	"time"
)

// parseAsymmetries validates the [clock.asymmetry] table. It returns nil for an empty one.
func (v *validator) parseAsymmetries(f *File) map[string]time.Duration {
	if len(f.Clock.Asymmetries) == 0 {
		return nil
	}
	asymmetries := make(map[string]time.Duration)
	for _, name := range slices.Sorted(maps.Keys(f.Clock.Asymmetries)) {
		if !f.hasSite(name) {
			v.rejectValue("a key of clock.asymmetry", name, "the name of a site")
		}
		asymmetries[name] = v.parseDuration("clock.asymmetry."+name, f.Clock.Asymmetries[name], -time.Second, time.Second)
	}
	return asymmetries
}

func (f *File) hasSite(name string) bool {
	return slices.ContainsFunc(f.Sites, func(site SiteEntry) bool { return site.Name == name })
}

// dropRemovedAsymmetries deletes the entries of removed sites, without changing the File that f was copied from.
func (f *File) dropRemovedAsymmetries() {
	f.Clock.Asymmetries = maps.Clone(f.Clock.Asymmetries)
	maps.DeleteFunc(f.Clock.Asymmetries, func(name, _ string) bool { return !f.hasSite(name) })
}
