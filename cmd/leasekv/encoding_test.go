package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

func writeText(t *testing.T, path, text string, format encoding.Encoding) {
	t.Helper()
	encoded, err := format.NewEncoder().Bytes([]byte(text))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
}

func TestEditedFilesAreReadInEveryEncoding(t *testing.T) {
	t.Chdir(t.TempDir())
	writeText(t, "hosts", "a,\"América, Sur\",h1\nb,asia,h2\n", encoding.Nop)
	writeText(t, "wan.json", "{\"sites\": [{\"name\": \"a\", \"region\": \"América\"}],\n\"rtt_ms\": [[0]]}\n", encoding.Nop)
	require.NoError(t, runArguments(t, "init", "--hosts=hosts"))
	for path, readFile := range map[string]func() (any, error){
		"hosts":        func() (any, error) { return readHostsFile("hosts") },
		"wan.json":     func() (any, error) { return wan.LoadTopology("wan.json") },
		"cluster.toml": func() (any, error) { return config.Load("cluster.toml") },
		"users.toml":   func() (any, error) { return security.ReadUsersFile(".") },
		"private/app.password": func() (any, error) {
			access, err := security.LoadClientAccess(".", "app")
			return access.Password, err
		},
	} {
		t.Run(path, func(t *testing.T) {
			expected, err := readFile()
			require.NoError(t, err)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			for _, format := range []encoding.Encoding{
				unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
			} {
				for _, lineEnding := range []string{"\n", "\r\n", "\r", " \t\r\n\r\n"} {
					writeText(t, path, strings.ReplaceAll(string(content), "\n", lineEnding), format)
					actual, err := readFile()
					require.NoError(t, err, "%v with %q", format, lineEnding)
					require.Equal(t, expected, actual, "%v with %q", format, lineEnding)
				}
			}
			writeText(t, path, string(content), unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM))
			_, err = readFile()
			require.ErrorContains(t, err, "line 1 has a NUL byte")
			writeText(t, path, string(content)+"trailing text\n", encoding.Nop)
			_, err = readFile()
			require.Regexp(t, `line \d+`, err)
		})
	}
}
