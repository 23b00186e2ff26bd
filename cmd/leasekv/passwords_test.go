package main

import (
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testPassword = "hunter2"

func assertRedactedError(t *testing.T, err error, arguments []string) {
	t.Helper()
	if assert.Error(t, err, arguments) {
		assert.NotContains(t, err.Error(), testPassword, arguments)
	}
}

func TestNoArgumentOfAnyCommandDisclosesURLPassword(t *testing.T) {
	const url = "redis://reader:" + testPassword + `,"é/@` + testPassword + "@127.0.0.1"
	parser := newParser(t.Context(), io.Discard)
	for _, leaf := range parser.Model.Leaves(false) {
		var prefix []string
		for node := leaf; node.Type == kong.CommandNode; node = node.Parent {
			prefix = slices.Insert(prefix, 0, node.Name)
		}
		suffixes := [][]string{{"--unknown=" + url}}
		if leaf.Name != "import" {
			suffixes = append(suffixes, []string{url}, []string{"a", "b", "c", url})
		}
		for _, flag := range slices.Concat(leaf.AllFlags(false)[1:]...) { // The first group has --help and --version.
			if flag.PlaceHolder != "GLOB" && flag.PlaceHolder != "PATTERN" {
				suffixes = append(suffixes, []string{"--" + flag.Name + "=" + url})
			}
		}
		for _, suffix := range suffixes {
			arguments := slices.Concat(prefix, suffix)
			_, err := parseArguments(parser, arguments)
			assertRedactedError(t, err, arguments)
		}
	}
}

func TestFailedCommandDisclosesNoPassword(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, runArguments(t, "init", "--site", "a:europe:127.0.0.1"))
	require.NoError(t, os.WriteFile("app.password", []byte(testPassword+"\n"), 0o600))
	require.NoError(t, os.WriteFile("other.toml", []byte("requirepass = '"+testPassword+"'\n"), 0o600))
	require.NoError(t, os.WriteFile("invalid.toml", []byte("password = "+testPassword+"\n"), 0o600))
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://key:"+testPassword+"@127.0.0.1/bucket")
	for _, line := range []string{
		"import https://reader:PW@127.0.0.1", "import redis:/reader:PW@127.0.0.1", "import redis//reader:PW@127.0.0.1", `import reader:PW"PW@127.0.0.1`,
		"import :PW@127.0.0.1", "import redis://reader:PW%@127.0.0.1", "import redis://127.0.0.1:1/PW@127.0.0.1", "import redis://127.0.0.1:1?PW@127.0.0.1",
		"import redis://reader:PW", "import 127.0.0.1?password=PW", "import app.password redis://:PW@127.0.0.1", "import app.password",
		"import - --user app:PW", "import - --password=PW", "import - --pass PW", "import - -a PW", "import - -aPW", "redis://:PW@127.0.0.1",
		"redis://reader:PW", "status redis://:1PW", "user add reader PW", "user rotate-password reader PW", "status --config app.password", "status --config other.toml", "status --config invalid.toml",
		"backup verify --from s3://key:PW@bucket", "backup verify --from key:PW@bucket", "backup verify --from s3://bucket",
	} {
		arguments := strings.Fields(strings.ReplaceAll(line, "PW", testPassword))
		assertRedactedError(t, runArguments(t, arguments...), arguments)
	}
}

func TestKeyPatternsAndPathsMayResembleCredentials(t *testing.T) {
	for _, line := range []string{
		"export --match https://*@example.com", "user add reader --keys=https://*@*", "backup verify --from 10:15@london", "import valkey://reader:1@127.0.0.1",
	} {
		_, err := parseArguments(newParser(t.Context(), io.Discard), strings.Fields(line))
		require.NoError(t, err, line)
	}
}
