//go:build long

package sim

import (
	"path"
	"testing"

	"github.com/leasekv/leasekv/internal/cluster/advice"
)

func TestAdviceForOtherTopologies(t *testing.T) {
	for _, name := range []string{"continent8", "pacific12", "atlantic10", "eurasia9"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkAdvice(t, path.Join("../../cluster/advice/testdata", name+".json"), func(advice.Kind) bool { return true })
		})
	}
	t.Run("world40", func(t *testing.T) {
		t.Parallel()
		checkAdvice(t, "world40", func(kind advice.Kind) bool { return kind == advice.BestVotersKind })
	})
}
