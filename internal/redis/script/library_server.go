package script

import (
	"strings"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/script/lua"
)

// commandStepCount is the fixed cost of redis.call.
const commandStepCount = 30

const highestLogLevel, allReplicationFlags = 3, 3

func newServerLibrary() *lua.Table {
	// REDIS_VERSION is the version of the scripting interface, as in Valkey.
	constants := map[string]lua.Value{"REDIS_VERSION": lua.WrapString("7.2.4"), "SERVER_NAME": lua.WrapString("leasekv")}
	for name, number := range map[string]int{
		"LOG_DEBUG": 0, "LOG_VERBOSE": 1, "LOG_NOTICE": 2, "LOG_WARNING": highestLogLevel,
		"REPL_NONE": 0, "REPL_AOF": 1, "REPL_REPLICA": 2, "REPL_SLAVE": 2, "REPL_ALL": allReplicationFlags,
		"REDIS_VERSION_NUM": 0x070204,
	} {
		constants[name] = lua.WrapNumber(number)
	}
	return lua.NewLibrary(map[string]lua.Builtin{
		"breakpoint": func(*lua.State, lua.Arguments) lua.Value { return lua.WrapBoolean(false) },
		"call": func(s *lua.State, a lua.Arguments) lua.Value {
			reply, isError := getExecution(s).executeCommand(a)
			if isError {
				s.RaiseValue(reply)
			}
			return reply
		},
		"debug":       func(*lua.State, lua.Arguments) lua.Value { return lua.PushedResults },
		"error_reply": buildErrorReply,
		"log":         discardLogMessage,
		"pcall": func(s *lua.State, a lua.Arguments) lua.Value {
			reply, _ := getExecution(s).executeCommand(a)
			return reply
		},
		"replicate_commands": func(*lua.State, lua.Arguments) lua.Value { return lua.WrapBoolean(true) },
		"set_repl":           checkReplicationFlags,
		"setresp":            setProtocol,
		"sha1hex":            computeHexSHA,
		"status_reply":       buildStatusReply,
	}, constants, nil)
}

func newErrorTable(s *lua.State, message string) lua.Value {
	return wrapInField(s, "err", lua.WrapString(message))
}

// checkUsage raises an error table unless isValid.
func checkUsage(s *lua.State, isValid bool, message string) {
	if !isValid {
		s.RaiseValue(newErrorTable(s, message))
	}
}

func (e *execution) executeCommand(values lua.Arguments) (reply lua.Value, isError bool) {
	s := &e.state
	s.ChargeSteps(commandStepCount)
	if len(values) == 0 {
		return newErrorTable(s, "ERR Please specify at least one argument for this call"), true
	}
	arguments, buffer := e.arguments[:0], e.argumentBuffer[:0]
	for _, value := range values {
		text := value.GetString()
		if value.GetKind() == lua.KindNumber {
			text = formatDouble(s, value.GetNumber())
		} else if value.GetKind() != lua.KindString {
			return newErrorTable(s, "ERR Command arguments must be strings or integers"), true
		}
		buffer = s.AppendString(buffer, text)
		arguments, buffer = append(arguments, buffer[:len(text):len(text)]), buffer[len(text):]
	}
	encoded, stepCount := e.Host.ExecuteCommand(e.freeReplyBuffer, arguments, e.usesRESP3)
	clear(e.arguments[:min(len(arguments), reusedArgumentCount)])
	if len(encoded) <= cap(e.freeReplyBuffer) {
		e.freeReplyBuffer = e.freeReplyBuffer[len(encoded):len(encoded)]
	}
	s.ChargeSteps(stepCount + len(encoded)/BytesPerStep)
	reply, _ = e.decodeReply(encoded)
	return reply, protocol.IsErrorReply(encoded)
}

const wrongReplyArguments = "ERR wrong number or type of arguments"

func buildErrorReply(s *lua.State, a lua.Arguments) lua.Value {
	if len(a) != 1 || a[0].GetKind() != lua.KindString {
		return newErrorTable(s, wrongReplyArguments)
	}
	s.ChargeScan(len(a[0].GetString()))
	code, message, hasCode := strings.Cut(strings.TrimPrefix(a[0].GetString(), "-"), " ")
	if !hasCode {
		code, message = "ERR", code
	}
	return newErrorTable(s, code+" "+strings.Trim(message, "\r\n"))
}

func buildStatusReply(s *lua.State, a lua.Arguments) lua.Value {
	if len(a) != 1 || a[0].GetKind() != lua.KindString {
		return newErrorTable(s, wrongReplyArguments)
	}
	return wrapInField(s, "ok", a[0])
}

// discardLogMessage only checks the arguments of redis.log, because a script can be evaluated several times.
func discardLogMessage(s *lua.State, a lua.Arguments) lua.Value {
	checkUsage(s, len(a) >= 2, "ERR server.log() requires two arguments or more.")
	level, isNumber := s.ConvertToNumber(a[0])
	checkUsage(s, isNumber, "ERR First argument must be a number (log level).")
	checkUsage(s, level > -1 && level < highestLogLevel+1, "ERR Invalid log level.")
	return lua.PushedResults
}

func checkReplicationFlags(s *lua.State, a lua.Arguments) lua.Value {
	checkUsage(s, len(a) == 1, "ERR server.set_repl() requires one argument.")
	flags, isNumber := s.ConvertToNumber(a[0])
	checkUsage(s, isNumber && flags == allReplicationFlags, "ERR server.set_repl() accepts only REPL_ALL: every write is replicated.")
	return lua.PushedResults
}

func setProtocol(s *lua.State, a lua.Arguments) lua.Value {
	checkUsage(s, len(a) == 1, "ERR server.setresp() requires one argument.")
	version, isNumber := s.ConvertToNumber(a[0])
	checkUsage(s, isNumber && (version == 2 || version == 3), "ERR RESP version must be 2 or 3.")
	getExecution(s).usesRESP3 = version == 3
	return lua.PushedResults
}

func computeHexSHA(s *lua.State, a lua.Arguments) lua.Value {
	checkUsage(s, len(a) == 1, "ERR wrong number of arguments")
	text, _ := s.ConvertToString(a[0])
	s.ChargeScan(64 + len(text)) // With the block of padding.
	return lua.WrapString(ComputeSHA([]byte(text)).String())
}
