// Package writerule refuses the writes that a user's attributes declare unsafe.
//
// A server cannot tell a resent write from a new one, or an abandoned write from a late one. It can refuse the
// first write of a connection that may produce either, before any damage; see journal/request-identity.md.
package writerule

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// NoResendsMarker in a connection's name declares that its library's resends are off.
const NoResendsMarker = "no-resends"

// ownLibraryPrefix starts the names of this project's clients, which resend only under ONCE or CLIENT CALL.
const ownLibraryPrefix = "leasekv"

// safeLibraries do not resend a write with their default settings. Any other library is taken to.
var safeLibraries = []string{"node-redis", "valkey", "rueidis", "redis-cli", "valkey-cli"}

// remedies has the settings that turn resends off and name the connection.
var remedies = map[string]string{
	"go-redis": `MaxRetries: -1 (in a cluster client MaxRedirects: -1) and ClientName: "no-resends"`,
	"ioredis": `maxRetriesPerRequest: 0, autoResendUnfulfilledCommands: false (in a cluster client also maxRedirections: 0), ` +
		`no commandTimeout, and connectionName: "no-resends"`,
	"redis-py": `retry=Retry(NoBackoff(), 0) (in a cluster client also ClusterPipeline.ERRORS_ALLOW_RETRY = (MovedError,)) and client_name="no-resends"`,
}

// Origin is the state of an application's connection on which the rules depend. The zero value breaks no rule.
type Origin struct {
	// ResendingLibrary is the name of a library that may resend, or empty.
	ResendingLibrary string
	LacksDeadline    bool
}

// NewOrigin takes the values of CLIENT SETINFO LIB-NAME and CLIENT SETNAME, and whether CLIENT DEADLINE is set.
func NewOrigin(libraryName, connectionName string, hasDeadline bool) Origin {
	library, _, _ := strings.Cut(libraryName, "(") // Wrappers and runtimes follow in parentheses.
	if slices.Contains(safeLibraries, library) || strings.HasPrefix(library, ownLibraryPrefix) || strings.Contains(connectionName, NoResendsMarker) {
		library = ""
	}
	return Origin{ResendingLibrary: library, LacksDeadline: !hasDeadline}
}

// BuildCommand returns the CLIENT ORIGIN with which a proxy passes o to a node.
func (o Origin) BuildCommand() []string {
	if o.LacksDeadline {
		return []string{"CLIENT", "ORIGIN", o.ResendingLibrary, "NODEADLINE"}
	}
	return []string{"CLIENT", "ORIGIN", o.ResendingLibrary, "DEADLINE"}
}

// CheckWrite returns the refusal of a write command of user, or nil. isDeduplicated is set under ONCE or CLIENT CALL.
// It does not allocate unless it refuses.
func (o Origin) CheckWrite(user *security.User, spec *command.Spec, isDeduplicated bool) error {
	switch {
	case !isDeduplicated && user.HasAttribute(security.AttributeRequireOnce):
		return newRefusal(user, security.AttributeRequireOnce, "send it as ONCE id-key seconds "+strings.ToUpper(spec.Name)+" ...")
	case !isDeduplicated && o.ResendingLibrary != "" && user.HasAttribute(security.AttributeRefuseResends):
		return newRefusal(user, security.AttributeRefuseResends, describeResendRemedy(o.ResendingLibrary))
	case o.LacksDeadline && user.HasAttribute(security.AttributeRequireDeadline):
		return newRefusal(user, security.AttributeRequireDeadline, "send CLIENT DEADLINE before it, or before its MULTI")
	}
	return nil
}

func describeResendRemedy(library string) string {
	remedy := "turn its resends off and put " + NoResendsMarker + " in the connection's name"
	if settings, isKnown := remedies[library]; isKnown {
		remedy = "set " + settings
	}
	return fmt.Sprintf("%s may resend a write whose reply was lost, which would apply it twice; %s, or use ONCE", library, remedy)
}

// newRefusal uses a code after which no library resends.
func newRefusal(user *security.User, attribute security.Attribute, remedy string) error {
	return fmt.Errorf("NOPERM the write was not executed, because user %s has %s: %s (docs/clients.md)", user.GetName(), attribute, remedy)
}
