package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestEveryCommandWithKeysHasForm(t *testing.T) {
	// Only a command of cluster version 9 may lack a form for concurrent clients.
	templates := slices.DeleteFunc(slices.Clone(sequentialTemplates), func(template string) bool {
		return command.FindSpec([]byte(strings.Fields(template)[0])).Flags&command.FlagVersion9 == 0
	})
	for _, form := range commandForms {
		templates = append(templates, form.Template)
	}
	for _, spec := range command.GetSpecs() {
		prefix := strings.ToUpper(spec.Name) + " "
		// A server replaces the SHA of a script before it submits a request.
		if spec.FirstKey != 0 && !strings.HasPrefix(prefix, "EVALSHA") && !slices.ContainsFunc(templates, func(template string) bool { return strings.HasPrefix(template, prefix) }) {
			t.Errorf("commandForms and sequentialTemplates have no form of %s", spec.Name)
		}
	}
}
