package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitChoosesStandbys(t *testing.T) {
	countStandbys := func(command initCommand) (count int) {
		command.Topology, command.RangeCount = "world40", 16
		file, err := command.buildFile()
		require.NoError(t, err)
		for _, site := range file.Sites {
			if site.IsStandby {
				require.False(t, site.IsVoter)
				count++
			}
		}
		return count
	}
	require.Equal(t, 4, countStandbys(initCommand{}))
	require.Equal(t, 1, countStandbys(initCommand{StandbySites: []string{"sydney"}}))
	require.Zero(t, countStandbys(initCommand{HasNoStandbys: true}))
}
