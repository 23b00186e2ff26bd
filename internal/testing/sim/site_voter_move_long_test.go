//go:build long

package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNodeDrainToleratesOtherSiteFailures(t *testing.T) {
	t.Parallel()
	assert.Empty(t, listUnavailableDrainSteps(t, 3, nodeIDs{3}), "another of three voter sites")
	assert.Empty(t, listUnavailableDrainSteps(t, 4, nodeIDs{1, 2}), "one of four voter sites")
	assert.Empty(t, listUnavailableDrainSteps(t, 5, nodeIDs{1, 2}), "one of five voter sites")
}

func TestTwoSitesFailAtEachStepOfNodeDrain(t *testing.T) {
	t.Parallel()
	assert.Empty(t, listUnavailableDrainSteps(t, 5, nodeIDs{1, 2, 3}))
}
