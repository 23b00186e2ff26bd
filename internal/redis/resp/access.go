package resp

import (
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// MaxUnauthenticatedCount bounds the commands, and so the replies and password attempts, before authentication.
const MaxUnauthenticatedCount = 32

// maxConfirmationWait bounds the wait of a command for Options.CheckUsersConfirmed.
const maxConfirmationWait = 2 * time.Second

// These errors have the same text in Redis.
const (
	errWrongPassword    command.Error = "WRONGPASS invalid username-password pair or user is disabled."
	errHelloWithoutAuth command.Error = "NOAUTH HELLO must be called with the client already authenticated, otherwise the " +
		"HELLO <proto> AUTH <user> <pass> option can be used to authenticate the client and select the RESP protocol version at the same time"
	errNoUsers command.Error = "ERR AUTH <password> called without any password configured for the default user. " +
		"Are you sure your configuration is correct?"
)

// access is the authentication state of a connection.
type access struct {
	// user is nil before authentication, and on a server without users.
	user                    *security.User
	unauthenticatedCount    int
	confirmationWaitEndedAt time.Time
}

func (c *connection) needsAuthentication() bool {
	return c.user == nil && c.server.options.Users != nil
}

// resetAccess starts the authentication timeout. It may override the
// deadline of stopInput, so the caller checks shouldStop before it waits for input.
func (c *connection) resetAccess() {
	// RESET does not extend the timeout of a client that has never authenticated.
	if c.server.options.Users != nil && (c.user != nil || c.unauthenticatedCount == 0) {
		c.access = access{}
		_ = c.socket.SetReadDeadline(time.Now().Add(c.server.options.AuthenticationTimeout))
	}
}

func (c *connection) authenticate(name, password []byte) error {
	if c.server.options.Users == nil {
		return errNoUsers
	}
	user := c.server.options.Users.Authenticate(string(name), string(password))
	var refusal error = errWrongPassword
	if user == nil { // The password may be newer than the users of a node that has just started, or is partitioned.
		if err := c.awaitCurrentUsers(topology.GlobalKeyspace); err != nil {
			refusal = err
		}
		user = c.server.options.Users.Authenticate(string(name), string(password))
	}
	if user == nil {
		c.recordEvent(failedLoginEvent, c.server.options.Users.RedactUnknownName(string(name)))
		return refusal
	}
	c.user = user
	c.recordEvent(loginEvent, user.GetName())
	return c.socket.SetReadDeadline(time.Time{})
}

func (c *connection) handleAuth(arguments [][]byte) error {
	name := []byte("default")
	if len(arguments) > 3 {
		return command.ErrSyntax
	} else if len(arguments) == 3 {
		name = arguments[1]
	}
	if err := c.authenticate(name, arguments[len(arguments)-1]); err != nil {
		return err
	}
	return c.acknowledgeCommand(arguments)
}

func (c *connection) getUserName() string {
	if c.user == nil {
		return ""
	}
	return c.user.GetName()
}

// denyCommand records that the named command is refused with err, which it returns.
func (c *connection) denyCommand(name string, err error) error {
	c.recordEvent(deniedCommandEvent, c.getUserName(), "command", name, "error", err)
	return err
}

func (c *connection) newCommandPermissionError(name string) error {
	return fmt.Errorf("NOPERM User %s has no permissions to run the '%s' command", c.user.GetName(), name)
}

// authorizeCommand uses the user's current permissions. It does not allocate unless it refuses.
func (c *connection) authorizeCommand(spec *command.Spec, arguments [][]byte) error {
	keyspace, err := c.locateCommand(spec, arguments)
	if err != nil {
		return err
	}
	if c.user != nil && (spec.FirstKey != 0 || c.disclosesKeys(spec) || isAdministrativeAction(spec, arguments)) {
		if err := c.awaitCurrentUsers(keyspace); err != nil {
			return err
		}
	}
	if err = c.checkPermissions(spec, arguments); err == nil {
		err = c.checkWriteRules(spec)
	}
	if err != nil {
		return c.denyCommand(spec.Name, err)
	}
	return nil
}

func (c *connection) disclosesKeys(spec *command.Spec) bool {
	return spec.Name == "scan" || spec.Name == "dbsize" || (spec.Name == "hotkeys" || spec.Name == "slowlog") && c.user.GetRole().HasKeys()
}

func isAdministrativeAction(spec *command.Spec, arguments [][]byte) bool {
	return len(arguments) > 1 && (spec.Name == "client" && command.NormalizeOption(arguments[1]) == "KILL" ||
		spec.Name == "slowlog" && command.NormalizeOption(arguments[1]) == "RESET")
}

// awaitCurrentUsers counts from the arrival of the command, so that the waits of a pipeline do not add up.
func (c *connection) awaitCurrentUsers(keyspace topology.KeyspaceID) error {
	if check := c.server.options.CheckUsersConfirmed; check != nil && check(keyspace, time.Time{}) != nil {
		c.prepareLongWait()
		err := check(keyspace, c.getWriteStartTime().Add(maxConfirmationWait))
		c.confirmationWaitEndedAt = time.Now()
		return err
	}
	return nil
}

func (c *connection) checkPermissions(spec *command.Spec, arguments [][]byte) error {
	if c.server.options.Users == nil {
		return nil
	}
	var role security.Role
	if c.user != nil {
		role = c.user.GetRole()
	}
	isWrite := spec.Flags&command.FlagWrite != 0
	switch {
	case spec.Flags&command.FlagNoAuth != 0:
		return nil
	case role == "":
		// After the removal of its user or password, a client has to reconnect in order to use a new one.
		c.isClosing = c.isClosing || c.user != nil
		return protocol.ErrNoAuth
	case (isWrite || spec.IsScriptFlush(arguments)) && role != security.RoleReadWrite, spec.Name == "dbsize" && !c.user.HasAllKeys():
		return c.newCommandPermissionError(spec.Name)
	}
	for index, end := spec.GetKeyBounds(arguments); index < end; index += spec.KeyStep {
		if !c.user.IsAllowed(arguments[index], isWrite && spec.Flags&command.FlagScript == 0) { // The leader checks each write of a script.
			return command.ErrKeyPermission
		}
	}
	if nested := spec.GetNestedCommand(arguments); nested != nil {
		return c.checkPermissions(command.FindSpec(nested[0]), nested)
	}
	return nil
}

// authorizeTransaction repeats the checks of the watches and the queued commands, because a reload may have changed the permissions.
func (c *connection) authorizeTransaction() error {
	for _, watch := range c.watchSet.watches {
		arguments := [][]byte{[]byte("watch"), watch.Key}
		if err := c.authorizeCommand(command.FindSpec(arguments[0]), arguments); err != nil {
			return err
		}
	}
	for _, arguments := range c.transaction.commands {
		spec, _ := command.Resolve(arguments) // It was resolved before it was queued.
		if err := c.authorizeCommand(spec, arguments); err != nil {
			return err
		}
	}
	return nil
}
