package client

import (
	"slices"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

// locateKeys returns the keyspace of keys. It refuses them if they could otherwise reach a site outside their keyspace.
func (c *Client) locateKeys(keys []string) (topology.KeyspaceID, error) {
	return c.locateCommands(Command{keys: keys})
}

// locateCommands is locateKeys for the keys and ID keys of commands.
func (c *Client) locateCommands(commands ...Command) (topology.KeyspaceID, error) {
	locator := c.router.NewLocator()
	if locator.Cluster == nil {
		return topology.GlobalKeyspace, nil
	}
	for _, command := range commands {
		for _, key := range command.keys {
			locator.AddKey([]byte(key))
		}
		if command.idKey != "" {
			locator.AddKey([]byte(command.idKey))
		}
	}
	if err := c.router.CheckKeyspace(&locator); err != nil {
		return 0, newRefusal(err)
	}
	return locator.Keyspace, nil
}

// checkStreamResidency returns an error unless the changes of stream may reach the home site now.
func (c *Client) checkStreamResidency(stream *changestream.Client) error {
	_, err := c.locateKeys([]string{stream.GetCoverage().Keyspace.Prefix})
	return err
}

// assignKeyspace returns a command that has its kind and keys with its keyspace too.
func (c *Client) assignKeyspace(command Command) (_ Command, err error) {
	if command.kind != kindSlowRead {
		command.keyspace, err = c.locateCommands(command)
		return command, err
	}
	var arguments [][]byte
	for _, argument := range command.arguments {
		arguments = append(arguments, []byte(argument))
	}
	if command.keyspace, err = c.router.LocateScan(arguments); err != nil {
		return command, newRefusal(err)
	}
	return command, nil
}

// getSharedSlot returns the slot to which commands go together: that of the first with keys, if there is one.
func getSharedSlot(commands []Command) routing.Slot {
	return commands[max(0, slices.IndexFunc(commands, func(command Command) bool { return len(command.keys) > 0 }))].getSlot()
}
