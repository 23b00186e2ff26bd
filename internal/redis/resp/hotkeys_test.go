package resp

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHotKeysShowOnlyReadableKeys(t *testing.T) {
	site := startSite(t, Options{Users: createUsers(t)})
	owner, edge, operator := site.dialAsUser(t, "default"), site.dialAsUser(t, "edge"), site.dialAsUser(t, "operator")
	const batchSize = 500
	for key, batchCount := range map[string]int{"secret": 40, "{card}:freeze": 4} {
		for range batchCount {
			owner.sendText(strings.Repeat(encodeCommand("GET", key), batchSize))
			owner.expectReplies(slices.Repeat([]string{"nil"}, batchSize)...)
		}
	}
	require.Regexp(t, `^\[\[secret :\d+ :[12]\d{4} :0 :60000\] \[{card}:freeze `, owner.runCommand("HOTKEYS GET"))
	require.Regexp(t, `^\[\[{card}:freeze [^[]*$`, edge.runCommand("HOTKEYS GET"))
	require.Regexp(t, `^\[\[\(redacted\) [^[]*$`, operator.runCommand("HOTKEYS GET 1"))
	operator.runScript("HOTKEYS GET x => -ERR count...\nHOTKEYS GET 1 2 => -ERR wrong number...")
}

func TestHotKeysCoverOnlyRecentSamples(t *testing.T) {
	sampler, now := new(keySampler), time.Now()
	sampler.addSample([]byte("old"), false, now.Add(-2*maxKeySampleAge))
	sampler.addSample([]byte("new"), true, now)
	keys, _ := sampler.listHotKeys(now)
	require.Equal(t, []hotKey{{key: "new", writeCount: keySampleInterval}}, keys)

	for range keySampleCount {
		sampler.addSample([]byte("busy"), false, now)
	}
	keys, window := sampler.listHotKeys(now.Add(time.Second))
	require.Equal(t, []hotKey{{key: "busy", readCount: keySampleCount * keySampleInterval}}, keys)
	require.Equal(t, time.Second, window)
}
