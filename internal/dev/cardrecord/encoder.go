package cardrecord

import (
	"math/bits"
	"math/rand/v2"
	"strconv"
	"time"
)

const (
	hexAlphabet    = "0123456789abcdef"
	base64Alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
)

// encoder appends JSON members with random values, without allocation. No text of the package needs escaping.
// An empty name adds an element to an array.
type encoder struct {
	buffer []byte
	random rand.PCG
}

func (e *encoder) drawUniform(count int) int {
	high, _ := bits.Mul64(e.random.Uint64(), uint64(count))
	return int(high)
}

// drawSkewed prefers low numbers: the lowest fifth of [0, count) gets half of the draws.
func (e *encoder) drawSkewed(count int) int { return e.drawUniform(1 + e.drawUniform(count)) }

func (e *encoder) drawPercent(percent int) bool { return e.drawUniform(100) < percent }

func (e *encoder) startMember(name string) {
	if last := e.buffer[len(e.buffer)-1]; last != '{' && last != '[' {
		e.buffer = append(e.buffer, ',')
	}
	if name != "" {
		e.buffer = append(append(append(e.buffer, '"'), name...), '"', ':')
	}
}

func (e *encoder) openValue(name string, delimiter byte) {
	e.startMember(name)
	e.buffer = append(e.buffer, delimiter)
}

func (e *encoder) closeValue(delimiter byte) { e.buffer = append(e.buffer, delimiter) }

func (e *encoder) addString(name, value string) {
	e.openValue(name, '"')
	e.buffer = append(append(e.buffer, value...), '"')
}

func (e *encoder) addChoice(name string, choices []string) {
	e.addString(name, choices[e.drawSkewed(len(choices))])
}

func (e *encoder) addNumber(name string, value int) {
	e.startMember(name)
	e.buffer = strconv.AppendInt(e.buffer, int64(value), 10)
}

func (e *encoder) addFlag(name string, truePercent int) {
	e.startMember(name)
	e.buffer = strconv.AppendBool(e.buffer, e.drawPercent(truePercent))
}

// addDigits adds a string of at most 18 digits.
func (e *encoder) addDigits(name string, length int) {
	e.openValue(name, '"')
	for word := e.random.Uint64(); length > 0; length, word = length-1, word/10 {
		e.buffer = append(e.buffer, '0'+byte(word%10))
	}
	e.closeValue('"')
}

// appendRandomText needs an alphabet whose length is a power of two, up to 64.
func (e *encoder) appendRandomText(alphabet string, length int) {
	const charactersPerWord, bitsPerCharacter = 10, 6
	buffer, mask := e.buffer, uint64(len(alphabet)-1)
	for ; length > 0; length -= charactersPerWord {
		word := e.random.Uint64()
		for range min(length, charactersPerWord) {
			buffer, word = append(buffer, alphabet[word&mask]), word>>bitsPerCharacter
		}
	}
	e.buffer = buffer
}

func (e *encoder) addRandomText(name, alphabet string, length int) {
	e.openValue(name, '"')
	e.appendRandomText(alphabet, length)
	e.closeValue('"')
}

func (e *encoder) addUUID(name string) {
	const length = 36
	e.openValue(name, '"')
	e.appendRandomText(hexAlphabet, length)
	text := e.buffer[len(e.buffer)-length:]
	text[8], text[13], text[14], text[18], text[19], text[23] = '-', '-', '4', '-', "89ab"[e.drawUniform(4)], '-'
	e.closeValue('"')
}

// addTime adds a time within three years, with milliseconds.
func (e *encoder) addTime(name string) {
	const firstSecond, secondCount = 1_700_000_000, 100_000_000
	e.openValue(name, '"')
	e.buffer = time.Unix(int64(firstSecond+e.drawUniform(secondCount)), 0).UTC().AppendFormat(e.buffer, time.RFC3339)
	zoneIndex := len(e.buffer) - 1
	e.buffer = append(strconv.AppendInt(e.buffer[:zoneIndex], int64(1000+e.drawUniform(1000)), 10), 'Z', '"')
	e.buffer[zoneIndex] = '.'
}

// addName adds one of commonNames, or more often one of millions of rare names, which no dictionary can hold.
func (e *encoder) addName(name string, commonNames []string) {
	if e.drawPercent(35) {
		e.addChoice(name, commonNames)
		return
	}
	e.openValue(name, '"')
	start := len(e.buffer)
	for range 2 + e.drawUniform(3) {
		e.buffer = append(e.buffer, syllables[e.drawUniform(len(syllables))]...)
	}
	e.buffer[start] -= 'a' - 'A'
	e.closeValue('"')
}
