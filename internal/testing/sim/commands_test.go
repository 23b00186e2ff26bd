package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestEveryCommandWithKeysHasForm(t *testing.T) {
	templates := slices.Clone(sequentialTemplates)
	for _, form := range commandForms {
		templates = append(templates, form.Template)
	}
	for _, spec := range command.GetSpecs() {
		prefix := strings.ToUpper(spec.Name) + " "
		if spec.FirstKey != 0 && !slices.ContainsFunc(templates, func(template string) bool { return strings.HasPrefix(template, prefix) }) {
			t.Errorf("commandForms and sequentialTemplates have no form of %s", spec.Name)
		}
	}
}
