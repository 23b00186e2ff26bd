package proxy

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

const (
	defaultUserName = "default"
	// maxCredentialsSize keeps a login within what a node reads from an unauthenticated connection.
	maxCredentialsSize = 8 << 10
)

// clientState is the state of a client's connection that RESET clears.
type clientState struct {
	identity routing.Identity
	// isLoggingIn is set while no node has accepted the credentials of identity.
	isLoggingIn bool
	name        string
	// isBulkUser is set if the user had the bulk attribute at its login.
	isBulkUser bool
	// clientDeadline is the argument of CLIENT DEADLINE, or zero.
	clientDeadline time.Duration
	// libraryName outlasts RESET.
	libraryName string
	// isCachingRequested refuses the command or transaction after CLIENT CACHING YES, as a node does.
	isCachingRequested bool
	transaction        *transaction
	// watchLink is the link whose node knows the watched keys, or nil.
	watchLink      *link
	watchedSlot    routing.Slot
	hasWatchFailed bool
}

func (s *session) needsAuthentication() bool {
	return s.proxy.options.TLSConfig != nil && s.identity.UserName == ""
}

func (s *session) getProtocolVersion() int {
	if s.identity.UsesRESP3 {
		return 3
	}
	return 2
}

// handleRemovedLogin ends the session, as a node ends a connection whose user or password has been removed.
func (s *session) handleRemovedLogin() {
	if !s.isLoggingIn {
		s.isClosing = true
		s.stopInput()
	}
}

// changeIdentity adopts requested if a node accepts the command that asks for it. The command runs on a link that has
// that identity already, so it changes no link.
func (s *session) changeIdentity(requested routing.Identity, arguments [][]byte) (isAccepted bool) {
	if size := len(requested.UserName) + len(requested.Password); size > maxCredentialsSize {
		s.answerWithError(protocol.NewLimitError("size of the user name and password", size, maxCredentialsSize))
		return false
	}
	s.waitUntil(func() bool { return len(s.calls.elements) == 0 })
	previous := s.identity
	s.identity = requested
	s.isLoggingIn = requested.UserName == "" || requested.UserName != previous.UserName || requested.Password != previous.Password
	isAccepted = s.waitForSuccess(s.forwardCommand(arguments, convertToStandalone))
	if s.isLoggingIn = false; !isAccepted {
		s.identity = previous
		return false
	}
	if requested.UserName != "" && !requested.IsLowPriority && !requested.IsNormalPriority {
		s.isBulkUser = s.queryBulkMode()
	}
	// A transaction keeps the priority of its WATCH.
	previous.IsLowPriority, previous.IsNormalPriority = requested.IsLowPriority, requested.IsNormalPriority
	previous.IsHighPriority = requested.IsHighPriority
	if s.watchLink != nil && requested != previous {
		s.endWatch()
		s.hasWatchFailed = true
	}
	s.updateReadDeadline()
	return true
}

func (s *session) handleAuth(arguments [][]byte) error {
	if len(arguments) > 3 {
		return command.ErrSyntax
	}
	requested := s.identity
	requested.UserName, requested.Password = defaultUserName, string(arguments[len(arguments)-1])
	if len(arguments) == 3 {
		requested.UserName = cmp.Or(string(arguments[1]), defaultUserName)
	}
	s.changeIdentity(requested, arguments)
	return nil
}

// handleHello leaves the validation to the node.
func (s *session) handleHello(arguments [][]byte) error {
	requested, name := s.identity, s.name
	if len(arguments) > 1 {
		if protocol, _ := strconv.Atoi(string(arguments[1])); protocol == 2 || protocol == 3 {
			requested.UsesRESP3 = protocol == 3
		}
	}
	for index := 2; index+1 < len(arguments); index += 2 {
		if command.NormalizeOption(arguments[index]) == "AUTH" && index+2 < len(arguments) {
			requested.UserName, requested.Password = cmp.Or(string(arguments[index+1]), defaultUserName), string(arguments[index+2])
			index++
		} else {
			name = string(arguments[index+1])
		}
	}
	if s.changeIdentity(requested, arguments) {
		s.name = name
	}
	return nil
}

func (s *session) handleQuit([][]byte) error {
	s.isClosing = true
	return s.acknowledgeCommand()
}

func (s *session) handleReset([][]byte) error {
	s.endTransaction()
	s.endWatch()
	s.waitUntil(func() bool { return len(s.calls.elements) == 0 })
	hadCredentials := s.identity.UserName != ""
	s.arrivals.SetClientDeadline(false)
	if s.clientState = (clientState{libraryName: s.libraryName}); hadCredentials {
		s.updateReadDeadline()
	}
	s.answerLocally(command.AppendStatus(nil, "RESET"))
	return nil
}

// handleClient answers the subcommands that would otherwise describe a link.
func (s *session) handleClient(arguments [][]byte) error {
	switch subcommand := command.NormalizeOption(arguments[1]); {
	case subcommand == "CACHING" && len(arguments) == 3:
		s.isCachingRequested = command.NormalizeOption(arguments[2]) == "YES"
		return protocol.ErrCaching
	case subcommand == "SETNAME" && len(arguments) == 3:
		if s.waitForSuccess(s.forwardCommand(arguments, nil)) {
			s.name = string(arguments[2])
		}
	case subcommand == "SETINFO" && len(arguments) == 4 && command.NormalizeOption(arguments[2]) == "LIB-NAME":
		if err := resp.SetClientAttribute(&s.libraryName, arguments[3]); err != nil {
			return err
		}
		return s.acknowledgeCommand()
	case subcommand == "PRIORITY":
		return s.handleClientPriority(arguments)
	case subcommand == "DEADLINE":
		return s.handleClientDeadline(arguments)
	case subcommand == "KILL" || subcommand == "CLOCK" || subcommand == "START" || subcommand == "NO-WAIT":
		return fmt.Errorf("ERR CLIENT %s is not available through the proxy: send it to a node", subcommand)
	case len(arguments) != 2:
		s.forwardCommand(arguments, nil)
	case subcommand == "ID":
		s.answerLocally(command.AppendInteger(nil, s.id))
	case subcommand == "GETNAME" && s.name == "":
		s.answerLocally(command.AppendNull(nil, s.getProtocolVersion()))
	case subcommand == "GETNAME":
		s.answerLocally(command.AppendBulk(nil, s.name))
	case subcommand == "INFO":
		s.answerLocally(command.AppendText(nil, s.getProtocolVersion(), fmt.Sprintf("id=%d addr=%s laddr=%s name=%s db=0 resp=%d\n",
			s.id, s.client.RemoteAddr(), s.client.LocalAddr(), s.name, s.getProtocolVersion())))
	default:
		s.forwardCommand(arguments, nil)
	}
	return nil
}

func (s *session) describeServer(arguments [][]byte) error {
	s.forwardCommand(arguments, convertToStandalone)
	return nil
}

var standaloneReplacer = strings.NewReplacer(
	"redis_mode:cluster", "redis_mode:standalone", "cluster_enabled:1", "cluster_enabled:0",
	"\nmode\r\n$7\r\ncluster\r", "\nmode\r\n$10\r\nstandalone\r", "\ncluster-enabled\r\n$3\r\nyes\r", "\ncluster-enabled\r\n$2\r\nno\r")

// convertToStandalone changes a reply to HELLO, INFO or CONFIG GET, by which some clients choose the cluster protocol.
func convertToStandalone(reply []byte) []byte {
	if reply[0] != '$' && reply[0] != '=' {
		return []byte(standaloneReplacer.Replace(string(reply)))
	}
	text := standaloneReplacer.Replace(string(getBulkContent(reply)))
	return fmt.Appendf(nil, "%c%d\r\n%s\r\n", reply[0], len(text), text)
}
