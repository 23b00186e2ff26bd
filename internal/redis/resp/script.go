package resp

import (
	"context"
	"errors"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/script"
)

// authorizeAndResolveScript is authorizeCommand after ScriptRegistry.ResolveScript, which can turn a write into a read. In a
// transaction, a script that is unknown or invalid fails only its own command.
func (c *connection) authorizeAndResolveScript(spec *command.Spec, arguments [][]byte) (_ *command.Spec, compiled *script.Script, _ error) {
	if spec.Flags&(command.FlagScript|command.FlagNested) == 0 || c.needsAuthentication() {
		return spec, nil, c.authorizeCommand(spec, arguments)
	}
	if c.hasFurtherInput { // One short script may run on the event loop, but not a pipeline of them.
		c.socket.LeaveLoop()
	}
	isWrite := spec.Flags&command.FlagWrite != 0
	spec, compiled, scriptError := c.server.scripts.ResolveScript(spec, arguments, func() time.Time {
		c.prepareLongWait()
		return c.computeDeadline(isWrite).startBy
	})
	if errors.Is(scriptError, command.ErrCompilationTimeout) { // Without the script, the permission that it needs is unknown.
		return spec, nil, scriptError
	}
	switch err := c.authorizeCommand(spec, arguments); {
	case err != nil:
		return spec, nil, err
	case spec.Flags&command.FlagWrite == 0 && c.lacksScriptSupport(): // The engine decides on a write.
		return spec, nil, command.ErrNeedsVersion9
	case c.transaction != nil:
		return spec, nil, nil
	default:
		return spec, compiled, scriptError
	}
}

// lacksScriptSupport is false until the voters have confirmed the settings, because a node with an empty disk assumes the
// earliest version. A local script is safe in any version.
func (c *connection) lacksScriptSupport() bool {
	backend, areConfirmed := c.server.backend, c.server.options.AreSettingsConfirmed
	if backend.GetCluster().SupportsScripts() || areConfirmed != nil && !areConfirmed() {
		return false
	}
	return !backend.GetCluster().SupportsScripts() // The version may have arrived just before its confirmation.
}

func (c *connection) isKeyWritable(key []byte) bool {
	return c.user == nil || c.user.IsAllowed(key, true)
}

func (c *connection) handleScript(arguments [][]byte) (err error) {
	if c.lacksScriptSupport() {
		return command.ErrNeedsVersion9
	}
	c.output, err = c.server.scripts.ExecuteSubcommand(c.output, arguments, c.computeDeadline(false).answerAt)
	return err
}

func (c *connection) handleTime([][]byte) error {
	c.output = command.AppendTimeReply(c.output, time.Now())
	return nil
}

func (c *connection) handleKeylessScript(arguments [][]byte) error {
	request, err := command.Parse(c.protocol, arguments)
	if err != nil {
		return err
	}
	return c.evaluateKeylessRequest(request)
}

// evaluateKeylessRequest runs long scripts one at a time, so that they leave the other CPUs to reads.
func (c *connection) evaluateKeylessRequest(request *command.Request) error {
	request.Scripts = &c.server.scripts.Cache
	unixTime := time.Now().UnixNano()
	now := clock.Interval{Earliest: unixTime, Latest: unixTime}
	reply := request.EvaluateShortRead(nil, now)
	if reply == nil {
		c.prepareLongWait()
		ctx, cancel := context.WithDeadline(context.Background(), c.getReceiveTime().Add(c.server.options.AnswerTimeout))
		defer cancel()
		if c.server.longScripts.Acquire(ctx, 1) != nil {
			return command.ErrTooManyLongScripts
		}
		defer c.server.longScripts.Release(1)
		reply = request.EvaluateLongRead(nil, now)
	}
	c.output = append(c.output, reply...)
	return nil
}
