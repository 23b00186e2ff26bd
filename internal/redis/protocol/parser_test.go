package protocol

import (
	"fmt"
	"slices"
	"testing"
)

// parseStream returns the commands of data, and whether it is malformed, if it arrives segmentSize bytes at a time.
func parseStream(data []byte, segmentSize int) (commands []string, isMalformed bool) {
	var p Parser
	var input []byte
	for segment := range slices.Chunk(data, segmentSize) {
		for input = append(input, segment...); len(input) > 0; {
			size, err := p.ParseCommand(input)
			if err != nil {
				return commands, true
			}
			if size == 0 {
				break
			}
			commands, input = append(commands, fmt.Sprintf("%q", p.Arguments)), input[size:]
		}
	}
	return commands, false
}

func TestParseCommands(t *testing.T) {
	input := "*2\r\n$3\r\nGET\r\n$0\r\n\r\n*0\r\n" + `SET  "a \x41\n\"" 'b\'\n' ""` + "\r\n*1\r\n$4\r\nPI"
	expected := []string{`["GET" ""]`, `[]`, `["SET" "a A\n\"" "b'\\n" ""]`}
	for segmentSize := range len(input) {
		if commands, isMalformed := parseStream([]byte(input), segmentSize+1); isMalformed || !slices.Equal(commands, expected) {
			t.Fatalf("segment size %d: commands are %v, isMalformed is %t", segmentSize+1, commands, isMalformed)
		}
	}
}

func FuzzParser(f *testing.F) {
	for _, seed := range []string{string(AppendCommand(nil, "SET", "a", "b")) + "GET 'a' \"\\x41\"\r\n", "*1\r\n$-1\r\n", "*999999999999999999999\r\n"} {
		f.Add([]byte(seed), uint8(0))
	}
	f.Fuzz(func(t *testing.T, data []byte, segmentSize uint8) {
		expected, isExpectedMalformed := parseStream(data, len(data)+1)
		commands, isMalformed := parseStream(data, int(segmentSize)+1)
		if !slices.Equal(commands, expected) || isMalformed != isExpectedMalformed {
			t.Fatalf("in segments: %v, %t; at once: %v, %t", commands, isMalformed, expected, isExpectedMalformed)
		}
	})
}
