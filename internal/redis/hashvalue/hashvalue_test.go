package hashvalue

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpdatesMatchMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	drawText := func() []byte { return bytes.Repeat([]byte{byte(random.IntN(4) * 85)}, random.IntN(4)*64) }
	var h Hash
	for range 2000 {
		var fields []Field
		var deletedNames [][]byte
		for range random.IntN(5) {
			field := Field{drawText(), drawText()}
			fields, expected[string(field.Name)] = append(fields, field), string(field.Value)
		}
		for range random.IntN(8) {
			deletedNames = append(deletedNames, drawText())
			delete(expected, string(deletedNames[len(deletedNames)-1]))
		}
		h = h.SetFields(fields).DeleteFields(deletedNames)
		require.Equal(t, len(expected), h.CountFields())
		for name, expectedValue := range expected {
			value, isFound := h.FindValue([]byte(name))
			require.True(t, isFound)
			require.Equal(t, expectedValue, string(value))
		}
		_, err := Parse(h)
		require.Equal(t, len(expected) > 0, err == nil, err)
	}
}

func TestEncodingIsStable(t *testing.T) {
	require.Equal(t, Hash("\x08\x00\x00\x00\x0a\x00\x00\x00\x01a\x01b12"), Build([]Field{{[]byte("b"), []byte("12")}, {[]byte("a"), nil}}))
}

// FuzzParse checks that every accepted input is the only encoding of its fields.
func FuzzParse(f *testing.F) {
	f.Add([]byte(Build([]Field{{nil, []byte("1")}, {[]byte("name"), nil}, {make([]byte, 200), []byte("2")}})))
	f.Add([]byte("\x04\x00\x00\x00\x81\x00a"))
	f.Add([]byte("\x08\x00\x00\x00\x0a\x00\x00\x00\x01a\x01a"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := Parse(data); err == nil {
			var fields []Field
			for name, value := range h.IterateFields {
				fields = append(fields, Field{name, value})
			}
			require.Equal(t, h, Build(fields))
		}
	})
}
