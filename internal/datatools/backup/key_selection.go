package backup

import (
	"context"
	"fmt"

	"github.com/leasekv/leasekv/internal/datatools/objectstore"
)

// KeySelection describes which keys a backup covers. It never changes, and is equal for the copies of a backup.
type KeySelection string

func (m *manifest) getKeySelection() KeySelection {
	return KeySelection(fmt.Sprintf("%s of keyspace %s", describeKeys(m.KeyPatterns), m.GetName()))
}

// LoadKeySelection reads only the manifest.
func LoadKeySelection(ctx context.Context, store objectstore.Store) (KeySelection, error) {
	m, err := loadManifest(ctx, store)
	if err != nil {
		return "", err
	}
	return m.getKeySelection(), nil
}
