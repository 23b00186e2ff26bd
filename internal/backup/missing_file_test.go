package backup

import (
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasekv/internal/knownissue"
)

func TestCreateRefusesOrRepairsMissingDataFile(t *testing.T) {
	source, store := newModelCluster(1), newMemoryStore()
	source.setValues("a", "1")
	source.createBackup(t, store)
	maps.DeleteFunc(store.objects, func(name string, _ []byte) bool { return strings.HasSuffix(name, ".data") })
	_, err := Verify(t.Context(), store, new(Progress))
	require.Error(t, err)

	source.setValues("b", "1")
	marker := knownissue.ExpectFailure(t, "backup-create-ignores-missing-file")
	if _, err = source.newCreateJob(store).Run(t.Context()); err == nil {
		_, err = Verify(t.Context(), store, new(Progress))
		assert.NoError(marker, err, "Verify after a successful CreateJob")
	}
}
