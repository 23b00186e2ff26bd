package resp

// The errors that the proxy sends in place of a node.
const (
	ErrNoAuth  = errNoAuth
	ErrCaching = errCaching
)

// ForbidResend gives a refusal the code that a library gets once it has pipelined a write.
func ForbidResend(reply []byte) []byte { return forbidResend(reply) }

// Parser splits a client's byte stream into commands, exactly as a Server does.
type Parser struct{ parser parser }

// ParseCommand parses the command at the start of data, which is not empty. arguments aliases data, and is empty for a blank
// line. size is zero if the command is incomplete; the next call must then pass the same bytes followed by more.
func (p *Parser) ParseCommand(data []byte) (arguments [][]byte, size int, err error) {
	size, err = p.parser.parseCommand(data)
	return p.parser.arguments, size, err
}
