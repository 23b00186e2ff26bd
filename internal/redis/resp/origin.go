package resp

import (
	"cmp"
	"fmt"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/writerule"
)

// checkWriteRules applies to the connection, and to a proxy's client behind it. So CLIENT ORIGIN cannot lift a refusal.
func (c *connection) checkWriteRules(spec *command.Spec) error {
	if spec.Flags&command.FlagWrite == 0 {
		return nil
	}
	own := writerule.NewOrigin(c.libraryName, c.name, c.pipeline.clientDeadline != 0)
	isDeduplicated := spec.Name == "once" || c.transaction != nil && c.transaction.call != nil
	err := cmp.Or(own.CheckWrite(c.user, spec, isDeduplicated), c.relayedOrigin.CheckWrite(c.user, spec, isDeduplicated))
	if err != nil && c.transaction != nil {
		c.transaction.ruleViolation = err
	}
	return err
}

// handleClientOrigin takes the output of writerule.Origin.BuildCommand.
func (c *connection) handleClientOrigin(arguments [][]byte) error {
	option := command.NormalizeOption(arguments[3])
	if option != "DEADLINE" && option != "NODEADLINE" {
		return fmt.Errorf("ERR option is '%.128s', expected DEADLINE or NODEADLINE", arguments[3])
	}
	if err := SetClientAttribute(&c.relayedOrigin.ResendingLibrary, arguments[2]); err != nil {
		return err
	}
	c.relayedOrigin.LacksDeadline = option == "NODEADLINE"
	return c.acknowledgeCommand(arguments)
}
