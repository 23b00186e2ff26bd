package script

import (
	"fmt"
	"sync"

	"github.com/leasekv/leasekv/internal/redis/script/lua"
)

// Host executes a script's commands.
type Host interface {
	// ExecuteCommand appends one encoded reply, which may be an error, to buffer. It must not retain buffer or arguments.
	// The reply is in RESP2 unless isRESP3. stepCount is its work beyond the bytes of the arguments and of the reply.
	ExecuteCommand(buffer []byte, arguments [][]byte, isRESP3 bool) (reply []byte, stepCount int)
}

// Call is the input of a run.
type Call struct {
	Keys, Arguments [][]byte
	Host            Host
	// IsRESP3 selects the protocol of the script's reply.
	IsRESP3 bool
	// UsedStepCount is the part of MaxStepCount that earlier scripts of the same transaction have used.
	UsedStepCount int
	// Pause, if not nil, is called about every 0.2 ms of the run.
	Pause func()
}

// Result describes a run.
type Result struct {
	// IsFailed reports that the script raised an error or exceeded a limit, so that its writes must be discarded.
	// A script that returns an error reply has not failed.
	IsFailed  bool
	StepCount int
}

const (
	maxLineSize = 8 << 10 // A longer error or status is truncated, because readers limit the length of a line.
	// The capacities of an execution's reused buffers.
	argumentBufferSize, replyBufferSize, reusedArgumentCount = 4 << 10, 32 << 10, 16
)

// execution runs one script at a time.
type execution struct {
	state lua.State
	callState

	argumentBuffer [argumentBufferSize]byte
	replyBuffer    [replyBufferSize]byte
	arguments      [reusedArgumentCount][]byte
}

// callState is the part of an execution that each run resets.
type callState struct {
	Call
	keyTable, argumentTable *lua.Table // Created at their first use.
	usesRESP3               bool       // redis.setresp(3).
	freeReplyBuffer         []byte     // Empty. Strings of the script alias the part of replyBuffer before it.
}

var executionPool = sync.Pool{New: func() any {
	e := &execution{}
	e.state.Context = e
	return e
}}

func getExecution(s *lua.State) *execution { return s.Context.(*execution) }

// Run appends the script's encoded reply to buffer.
func (s *Script) Run(buffer []byte, call Call) (reply []byte, result Result) {
	e := executionPool.Get().(*execution)
	e.Call, e.freeReplyBuffer = call, e.replyBuffer[:0]
	e.state.Pause = call.Pause
	stepCount, failure := e.state.RunWithBudget(MaxStepCount-call.UsedStepCount, func() {
		reply = e.appendReply(buffer, e.state.CallFunction(s.main), 0)
	})
	if failure != nil {
		message := lineSanitizer.Replace(failure.Message[:min(len(failure.Message), maxLineSize)])
		if !failure.HasErrorCode {
			message = "ERR " + message
		}
		reply = fmt.Appendf(buffer, "-%s script: on @%s:%d.\r\n", message, lua.ChunkName, failure.Line)
	}
	e.callState = callState{}
	executionPool.Put(e)
	return reply, Result{IsFailed: failure != nil, StepCount: stepCount}
}

var getGlobals = sync.OnceValue(func() *lua.Table {
	server := lua.WrapTable(newServerLibrary())
	return lua.NewGlobals(map[string]lua.Value{
		"bit":      lua.WrapTable(newBitLibrary()),
		"cjson":    lua.WrapTable(newJSONLibrary()),
		"cmsgpack": lua.WrapTable(newMessagePackLibrary()),
		"redis":    server,
		"server":   server,
		"struct":   lua.WrapTable(newStructLibrary()),
	}, getCallGlobal)
})

// getCallGlobal provides the globals that differ between calls.
func getCallGlobal(s *lua.State, a lua.Arguments) lua.Value {
	e, name := getExecution(s), a.RequireString(s, 1)
	table, elements := &e.keyTable, e.Keys
	if name == "ARGV" {
		table, elements = &e.argumentTable, e.Arguments
	} else if name != "KEYS" {
		s.RaiseError("Script attempted to access nonexistent global variable '%s'", name)
	}
	if *table == nil {
		*table = s.NewTable(len(elements))
		for index, element := range elements {
			(*table).SetElement(s, index+1, lua.WrapBytes(element))
		}
	}
	return lua.WrapTable(*table)
}
