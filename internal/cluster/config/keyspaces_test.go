package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestEditedKeyspacesStopANode(t *testing.T) {
	build := func(definitions ...string) *Config {
		file := NewFile()
		file.RangeCount = 4
		file.AddSite(topology.Site{Name: "a", IsVoter: true}, []string{"127.0.0.1"}, NewPorts(7000))
		file.AddSite(topology.Site{Name: "b"}, []string{"127.0.0.1"}, NewPorts(7000))
		for _, definition := range definitions {
			entry, err := ParseKeyspace(definition)
			require.NoError(t, err)
			file.Keyspaces = append(file.Keyspaces, entry)
		}
		built, err := file.Build()
		require.NoError(t, err)
		return built
	}
	stored := build("india=in:@a,b").Cluster
	for _, edited := range []*Config{build(), build("india=ind:@a,b"), build("india=in:@b,a"), build("india=in:@a,b", "europe=eu:@a,b")} {
		_, _, err := edited.SelectCluster(stored)
		require.ErrorContains(t, err, "only leasekv keyspace can change them")
	}
	stored, err := stored.CancelReservation() // Any later version.
	require.NoError(t, err)
	selected, _, err := build().SelectCluster(stored) // The file is from before leasekv keyspace create.
	require.NoError(t, err)
	require.Same(t, stored, selected)
}

func TestKeyspaceOfOneSiteIsRefused(t *testing.T) {
	const expected = `keyspace "india" has only site "a", expected at least 2 sites`
	file := NewFile()
	file.RangeCount = 4
	file.AddSite(topology.Site{Name: "a", IsVoter: true}, []string{"127.0.0.1"}, NewPorts(7000))
	file.AddSite(topology.Site{Name: "b"}, []string{"127.0.0.1"}, NewPorts(7000))
	built, err := file.Build()
	require.NoError(t, err)
	require.EqualError(t, built.Cluster.CheckNewKeyspace(topology.Keyspace{Name: "india", Prefix: "in:", Sites: []string{"a"}}), expected)
	file.Keyspaces = []KeyspaceEntry{{Name: "india", Prefix: "in:", Sites: []string{"a"}}}
	_, err = file.Build()
	require.ErrorContains(t, err, expected)
}

func FuzzParseKeyspace(f *testing.F) {
	f.Add("india=in:@mumbai,chennai,delhi")
	f.Add("a=b@c=@d")
	f.Fuzz(func(t *testing.T, text string) {
		if entry, err := ParseKeyspace(text); err == nil {
			require.Equal(t, text, entry.Name+"="+entry.Prefix+"@"+strings.Join(entry.Sites, ","))
		}
	})
}
