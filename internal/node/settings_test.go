package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasekv/internal/config"
	"leasekv/internal/transport"
)

func TestOnlyNodeThatPostponesRefusesWireVersion6(t *testing.T) {
	for isPostponed, expectedVersion := range map[bool]transport.WireVersion{false: 0, true: 7} {
		settings := config.Visibility{Postpone: isPostponed}
		require.Equal(t, isPostponed, buildVisibilityPolicy(settings).IsPostponed)
		require.Equal(t, expectedVersion, getMinWireVersion(settings))
	}
}
