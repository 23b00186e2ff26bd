package resp

import (
	"fmt"
	"math"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// "CLIENT CALL session sequence nonce keyspace [PIPELINE]" directly follows MULTI, and gives the transaction a deduplication record.
// Earlier releases refuse CLIENT there, and so abort the transaction instead of running it without the record.

const (
	callArgumentCount                  = 6
	minSessionIDSize, maxSessionIDSize = 16, 64

	errMisplacedCall command.Error = "ERR CLIENT CALL with arguments is allowed only directly after MULTI"
)

func isCallCommand(spec *command.Spec, arguments [][]byte) bool {
	return spec.Name == "client" && command.NormalizeOption(arguments[1]) == "CALL"
}

// handleClientCall runs outside a transaction. It replies with the cluster version, which is zero while this node does not
// know it, and with 1 if the user has require_once.
func (c *connection) handleClientCall(arguments [][]byte) error {
	if len(arguments) > 2 {
		return errMisplacedCall
	}
	var version topology.ClusterVersion
	areConfirmed := c.server.options.AreSettingsConfirmed
	isKnown := areConfirmed == nil || areConfirmed()
	if cluster := c.server.backend.GetCluster(); cluster != nil && (isKnown || cluster.SupportsDeduplicationRecords()) {
		version = max(cluster.ClusterVersion, topology.MinClusterVersion)
	}
	c.appendArrayHeader(2)
	c.appendInteger(int(version))
	if c.user.HasAttribute(security.AttributeRequireOnce) {
		c.appendInteger(1)
	} else {
		c.appendInteger(0)
	}
	return nil
}

// declareCall handles CLIENT CALL in a transaction. It adds no element to the reply of EXEC.
func (c *connection) declareCall(arguments [][]byte) error {
	if c.transaction.call != nil || len(c.transaction.commands) > 0 {
		return errMisplacedCall
	}
	if len(arguments) < callArgumentCount {
		return command.NewArityError("client|call")
	}
	options := arguments[callArgumentCount:]
	for _, option := range options {
		if command.NormalizeOption(option) != "PIPELINE" {
			return fmt.Errorf("ERR option is '%.128s', expected PIPELINE", option)
		}
	}
	if size := len(arguments[2]); size < minSessionIDSize || size > maxSessionIDSize {
		return fmt.Errorf("ERR session has %d bytes, expected %d to %d random ones", size, minSessionIDSize, maxSessionIDSize)
	}
	var numbers [3]uint64
	for index, parameter := range [...]struct {
		name     string
		maxValue int64
	}{{"sequence", math.MaxInt64}, {"nonce", math.MaxInt64}, {"keyspace", math.MaxUint8}} {
		number, err := command.ParseInteger(arguments[3+index])
		if err != nil || number < 0 || number > parameter.maxValue {
			return fmt.Errorf("ERR %s is '%.128s', expected 0 to %d", parameter.name, arguments[3+index], parameter.maxValue)
		}
		numbers[index] = uint64(number)
	}
	if c.pipeline.clientDeadline == 0 {
		return fmt.Errorf("ERR CLIENT CALL needs a CLIENT DEADLINE, at most %v after the call's first attempt", protocol.MaxCallDuration)
	}
	c.transaction.call = &command.Call{
		RecordKey: keyvalue.NewDeduplicationKey(c.getUserName(), arguments[2]), Sequence: numbers[0], Nonce: numbers[1], Keyspace: topology.KeyspaceID(numbers[2]),
		IsPipeline: len(options) > 0,
	}
	return c.acknowledgeCommand(arguments)
}
