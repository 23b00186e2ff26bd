package proxy

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSenderKeepsTheOrderWithoutLargeCopies(t *testing.T) {
	output, random := new(sender), rand.New(rand.NewPCG(1, 2))
	var expected, sent []byte
	isOriginal := make(map[*byte]bool)
	for index := range 200 {
		data := bytes.Repeat([]byte{byte(index)}, 1<<random.IntN(18))
		output.enqueueBytes(data)
		expected, isOriginal[&data[0]] = append(expected, data...), true
	}
	output.startSending(func(data []byte) {
		assert.True(t, len(data) <= readBufferSize || isOriginal[&data[0]], "a copy of %d bytes", len(data))
		sent = append(sent, data...)
	})
	output.waitUntilSent()
	require.True(t, bytes.Equal(expected, sent))
}
