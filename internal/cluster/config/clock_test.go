package config

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSiteAsymmetries(t *testing.T) {
	loaded, err := loadText(t, "clock.asymmetry.london = '-12ms'"+minimalFile)
	require.NoError(t, err)
	require.Equal(t, map[string]time.Duration{"london": -12 * time.Millisecond}, loaded.Clock.SiteAsymmetries)

	_, err = loadText(t, "clock.asymmetry.londn = '12'"+minimalFile)
	require.ErrorContains(t, err, `a key of clock.asymmetry is "londn"`)
	require.ErrorContains(t, err, `clock.asymmetry.londn is "12"`)

	withoutLondon, err := loadText(t, strings.ReplaceAll(minimalFile, "london", "paris"))
	require.NoError(t, err)
	require.NoError(t, WriteForCluster(filepath.Join(t.TempDir(), "cluster.toml"), loaded, withoutLondon.Cluster))
}
