package resp

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// clientIdentity is the part of a connection's state that other connections may read. It is immutable.
type clientIdentity struct {
	userName, name, libraryName, libraryVersion string
	protocol                                    int
}

func (c *connection) publishIdentity() {
	identity := clientIdentity{c.getUserName(), c.name, c.libraryName, c.libraryVersion, c.protocol}
	if published := c.pipeline.identity.Load(); published == nil || *published != identity {
		c.pipeline.identity.Store(new(identity))
	}
}

// hasRole is true for every role on a server without users.
func (c *connection) hasRole(roles ...security.Role) bool {
	return c.server.options.Users == nil || slices.Contains(roles, c.user.GetRole())
}

// formatClientInfo may be called by any goroutine.
func (c *connection) formatClientInfo() string {
	p, identity := &c.pipeline, c.pipeline.identity.Load()
	p.mutex.Lock()
	depth, memorySize := p.depth, p.memorySize
	p.mutex.Unlock()
	return fmt.Sprintf("id=%d addr=%s laddr=%s name=%s age=%d flags=N db=0 oll=%d omem=%d user=%s resp=%d lib-name=%s lib-ver=%s\n",
		c.id, c.socket.RemoteAddr(), c.socket.LocalAddr(), identity.name, time.Since(c.openedAt)/time.Second, depth, memorySize,
		identity.userName, identity.protocol, identity.libraryName, identity.libraryVersion)
}

func (c *connection) handleClientInfo([][]byte) error {
	c.appendText(c.formatClientInfo())
	return nil
}

// clientAttributes has the attributes by which CLIENT LIST and CLIENT KILL select connections.
var clientAttributes = map[string]func(*connection) string{
	"ID":    func(c *connection) string { return strconv.FormatInt(c.id, 10) },
	"ADDR":  func(c *connection) string { return c.socket.RemoteAddr().String() },
	"LADDR": func(c *connection) string { return c.socket.LocalAddr().String() },
	"USER":  func(c *connection) string { return c.pipeline.identity.Load().userName },
	"NAME":  func(c *connection) string { return c.pipeline.identity.Load().name },
	"TYPE":  func(*connection) string { return "normal" },
}

// selectConnections returns the connections that match each pair of attribute and value in filters, by ID.
// Unless the caller has one of roles, they are its own user's.
func (c *connection) selectConnections(filters [][]byte, skipsSelf bool, roles ...security.Role) ([]*connection, error) {
	if len(filters)%2 != 0 || len(filters) > 2*(len(clientAttributes)+1) {
		return nil, command.ErrSyntax
	}
	selected := c.server.listConnections()
	applyFilter := func(attribute, value string) {
		selected = slices.DeleteFunc(selected, func(other *connection) bool { return clientAttributes[attribute](other) != value })
	}
	if !c.hasRole(roles...) {
		applyFilter("USER", c.getUserName())
	}
	for filter := range slices.Chunk(filters, 2) {
		switch attribute, option := command.NormalizeOption(filter[0]), command.NormalizeOption(filter[1]); {
		case attribute == "SKIPME" && (option == "YES" || option == "NO"):
			skipsSelf = option == "YES"
		case attribute == "TYPE":
			applyFilter(attribute, strings.ToLower(option))
		case clientAttributes[attribute] != nil:
			applyFilter(attribute, string(filter[1]))
		default:
			return nil, command.ErrSyntax
		}
	}
	slices.SortFunc(selected, func(a, b *connection) int { return cmp.Compare(a.id, b.id) })
	return slices.DeleteFunc(selected, func(other *connection) bool { return skipsSelf && other == c }), nil
}

func (c *connection) handleClientList(arguments [][]byte) error {
	selected, err := c.selectConnections(arguments[2:], false, security.RoleAdmin, security.RoleMonitor)
	if err != nil {
		return err
	}
	var text strings.Builder
	for _, other := range selected {
		text.WriteString(other.formatClientInfo())
	}
	c.appendText(text.String())
	return nil
}

// handleClientKill lets each connection send the replies to its commands in progress, or its client would resend writes.
func (c *connection) handleClientKill(arguments [][]byte) error {
	filters, isAddressOnly := arguments[2:], len(arguments) == 3
	if isAddressOnly {
		filters = [][]byte{[]byte("ADDR"), arguments[2]}
	}
	selected, err := c.selectConnections(filters, !isAddressOnly, security.RoleAdmin)
	for _, other := range selected {
		c.recordEvent(killedConnectionEvent, c.getUserName(),
			"killed_user", other.pipeline.identity.Load().userName, "killed_address", other.socket.RemoteAddr().String())
		other.pipeline.stopInput()
		// A client that does not read would otherwise keep its memory until WriteTimeout.
		time.AfterFunc(c.server.options.AnswerTimeout+time.Second, func() { _ = other.socket.Close() })
	}
	switch {
	case err != nil:
		return err
	case !isAddressOnly:
		c.appendInteger(len(selected))
		return nil
	case len(selected) == 0:
		return command.Error("ERR No such client")
	default:
		return c.acknowledgeCommand(arguments)
	}
}
