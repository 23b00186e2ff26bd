package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestEveryCommandWithKeysHasForm(t *testing.T) {
	for _, spec := range command.GetSpecs() {
		prefix := strings.ToUpper(spec.Name) + " "
		if spec.FirstKey != 0 && !slices.ContainsFunc(commandForms, func(form commandForm) bool { return strings.HasPrefix(form.Template, prefix) }) {
			t.Errorf("commandForms has no form of %s", spec.Name)
		}
	}
}
