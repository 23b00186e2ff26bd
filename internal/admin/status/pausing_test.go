package status

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPausesAreNamedInsteadOfTheirQueue(t *testing.T) {
	var node Node
	node.IsPausing, node.IsCongested = true, true
	problems := node.diagnoseResources()
	require.Len(t, problems, 1)
	require.Contains(t, problems[0].Detail, "pauses the process")
}
