package resp

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/writerule"
)

// compatibleVersion is the Redis version that HELLO and INFO report. Clients select commands by it.
const compatibleVersion = "8.8.0"

const maxClientNameSize = 256

// session is the state of a connection that RESET clears, except for the library.
type session struct {
	protocol                          int
	name, libraryName, libraryVersion string
	// relayedOrigin is set by CLIENT ORIGIN.
	relayedOrigin writerule.Origin
	// isCachingRequested refuses the command or transaction after CLIENT CACHING YES. Clients ignore the error
	// of CLIENT CACHING itself, and would cache the next reply without ever receiving an invalidation.
	isCachingRequested bool
	transaction        *transaction
	watchSet           watchSet
	clockLag           clockLag
	priority           ClientPriority
	// refusesWaitingReads is set by CLIENT NO-WAIT.
	refusesWaitingReads bool
}

// subcommand has an arity like that of command.Spec, which counts the command and the subcommand.
type subcommand struct {
	arity  int
	handle handler
}

// subcommands is keyed by upper-case name.
type subcommands map[string]subcommand

func (s subcommands) dispatch(c *connection, arguments [][]byte) error {
	selected, isKnown := s[command.NormalizeOption(arguments[1])]
	if !isKnown {
		return fmt.Errorf("ERR unknown subcommand '%.128s' of %s", arguments[1], command.NormalizeOption(arguments[0]))
	}
	if !command.MatchesArity(selected.arity, len(arguments)) {
		return command.NewArityError(strings.ToLower(fmt.Sprintf("%s|%s", arguments[0], arguments[1])))
	}
	return selected.handle(c, arguments)
}

var clientSubcommands = subcommands{
	"ID":       {2, (*connection).handleClientID},
	"INFO":     {2, (*connection).handleClientInfo},
	"LIST":     {-2, (*connection).handleClientList},
	"KILL":     {-3, (*connection).handleClientKill},
	"GETNAME":  {2, (*connection).handleClientGetName},
	"SETNAME":  {3, (*connection).handleClientSetName},
	"SETINFO":  {4, (*connection).handleClientSetInfo},
	"TRACKING": {-3, (*connection).handleClientTracking},
	"CACHING":  {3, (*connection).handleClientCaching},
	"CALL":     {-2, (*connection).handleClientCall},
	"CLOCK":    {-2, (*connection).handleClientClock},
	"ORIGIN":   {4, (*connection).handleClientOrigin},
	"DEADLINE": {3, (*connection).handleClientDeadline},
	"START":    {3, (*connection).handleClientStart},
	"NO-WAIT":  {3, (*connection).handleClientNoWait},
	"PRIORITY": {-2, (*connection).handleClientPriority},
	// The server evicts neither keys nor clients, so these have nothing to turn off.
	"NO-EVICT": {3, (*connection).acknowledgeCommand},
	"NO-TOUCH": {3, (*connection).acknowledgeCommand},
}

func (c *connection) appendBulks(values ...string) {
	for _, value := range values {
		c.output = command.AppendBulk(c.output, value)
	}
}

func (c *connection) appendInteger(value int) {
	c.output = command.AppendInteger(c.output, int64(value))
}

func (c *connection) appendArrayHeader(count int) {
	c.output = command.AppendArrayHeader(c.output, count)
}

func (c *connection) appendMapHeader(count int) {
	c.output = command.AppendMapHeader(c.output, c.protocol, count)
}

func (c *connection) appendText(text string) {
	c.output = command.AppendText(c.output, c.protocol, text)
}

func (c *connection) acknowledgeCommand([][]byte) error {
	c.output = append(c.output, command.ReplyOK...)
	return nil
}

func (c *connection) handleEcho(arguments [][]byte) (err error) {
	c.output, err = command.AppendEchoReply(c.output, arguments)
	return err
}

func (c *connection) handleHello(arguments [][]byte) error {
	protocol, name := int64(c.protocol), c.name
	var credentials [][]byte
	var err error
	if len(arguments) > 1 {
		if protocol, err = command.ParseInteger(arguments[1]); err != nil {
			return command.Error("ERR Protocol version is not an integer or out of range")
		}
		if protocol != 2 && protocol != 3 {
			return command.Error("NOPROTO unsupported protocol version")
		}
	}
	for index := 2; index < len(arguments); index += 2 {
		switch option := command.NormalizeOption(arguments[index]); {
		case option == "SETNAME" && index+1 < len(arguments):
			if err = SetClientAttribute(&name, arguments[index+1]); err != nil {
				return err
			}
		case option == "AUTH" && index+2 < len(arguments):
			credentials = arguments[index+1 : index+3]
			index++
		default:
			return fmt.Errorf("ERR Syntax error in HELLO option '%.128s'", arguments[index])
		}
	}
	if credentials != nil {
		if err := c.authenticate(credentials[0], credentials[1]); err != nil {
			return err
		}
	} else if c.needsAuthentication() || c.user != nil && c.user.GetRole() == "" {
		c.isClosing = c.isClosing || c.user != nil
		return c.denyCommand("hello", errHelloWithoutAuth)
	}
	c.protocol, c.name = int(protocol), name
	c.appendMapHeader(7)
	c.appendBulks("server", "leasekv", "version", compatibleVersion, "proto")
	c.appendInteger(c.protocol)
	c.appendBulks("id")
	c.output = command.AppendInteger(c.output, c.id)
	c.appendBulks("mode", "cluster", "role", "master", "modules")
	c.appendArrayHeader(0)
	return nil
}

func (c *connection) handleSelect(arguments [][]byte) error {
	index, err := command.ParseInteger(arguments[1])
	if err != nil {
		return err
	}
	if index != 0 {
		return fmt.Errorf("ERR DB index is out of range: %d was given, and only database 0 exists", index)
	}
	return c.acknowledgeCommand(arguments)
}

func (c *connection) handleQuit(arguments [][]byte) error {
	c.isClosing = true
	return c.acknowledgeCommand(arguments)
}

func (c *connection) resetSession() {
	c.endTransaction()
	c.session = session{protocol: 2, libraryName: c.libraryName, libraryVersion: c.libraryVersion}
}

func (c *connection) handleReset([][]byte) error {
	c.resetSession()
	c.resetAccess()
	c.setClientDeadline(0)
	c.pipeline.clientStart = 0
	c.pipeline.clockBound.Store(0)
	c.output = command.AppendStatus(c.output, "RESET")
	return nil
}

func (c *connection) handleClientID([][]byte) error {
	c.output = command.AppendInteger(c.output, c.id)
	return nil
}

func (c *connection) handleClientGetName([][]byte) error {
	if c.name == "" {
		c.output = command.AppendNull(c.output, c.protocol)
	} else {
		c.appendBulks(c.name)
	}
	return nil
}

// SetClientAttribute validates and stores the name of a connection or of its library.
func SetClientAttribute(attribute *string, value []byte) error {
	if len(value) > maxClientNameSize {
		return protocol.NewLimitError("client name size", len(value), maxClientNameSize)
	}
	if bytes.ContainsFunc(value, func(character rune) bool { return character < '!' || character > '~' }) {
		return command.Error("ERR Client names cannot contain spaces, newlines or special characters.")
	}
	*attribute = string(value)
	return nil
}

func (c *connection) handleClientSetName(arguments [][]byte) error {
	if err := SetClientAttribute(&c.name, arguments[2]); err != nil {
		return err
	}
	return c.acknowledgeCommand(arguments)
}

func (c *connection) handleClientSetInfo(arguments [][]byte) error {
	attributes := map[string]*string{"LIB-NAME": &c.libraryName, "LIB-VER": &c.libraryVersion}
	attribute := attributes[command.NormalizeOption(arguments[2])]
	if attribute == nil {
		return fmt.Errorf("ERR Unrecognized option '%.128s'", arguments[2])
	}
	if err := SetClientAttribute(attribute, arguments[3]); err != nil {
		return err
	}
	return c.acknowledgeCommand(arguments)
}

// handleClientTracking accepts only the modes that cache nothing by themselves. rueidis needs OPTIN to connect.
func (c *connection) handleClientTracking(arguments [][]byte) error {
	if mode := command.NormalizeOption(bytes.Join(arguments[2:], []byte(" "))); mode != "OFF" && mode != "ON OPTIN" {
		return protocol.ErrCaching
	}
	return c.acknowledgeCommand(arguments)
}

func (c *connection) handleClientCaching(arguments [][]byte) error {
	c.isCachingRequested = command.NormalizeOption(arguments[2]) == "YES"
	return protocol.ErrCaching
}
