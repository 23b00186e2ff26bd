package importer

import (
	"errors"
	"net/url"
	"strings"

	"github.com/redis/go-redis/v9"
)

// redisSchemes maps each scheme of redis-cli and valkey-cli to that of the client library.
var redisSchemes = map[string]string{"redis": "redis", "rediss": "rediss", "valkey": "redis", "valkeys": "rediss"}

// errInvalidURL replaces the errors of the parsers, which quote parts of the URL.
var errInvalidURL = errors.New("the source is not a URL of the form redis[s]://[USER[:PASSWORD]@]HOST[:PORT][/DATABASE] or valkey[s]://...; " +
	"percent-encode the password, or pass it in REDISCLI_AUTH")

// IsURL reports whether source names a server instead of a file.
func IsURL(source string) bool { return strings.Contains(source, "://") }

func parseRedisURL(text string) (*redis.Options, error) {
	parsed, err := url.Parse(text)
	// An @ after the host shows that an unescaped delimiter has split the password, whose start would be used as the address.
	if err != nil || redisSchemes[parsed.Scheme] == "" || strings.Contains(parsed.Opaque+parsed.Path+parsed.RawQuery+parsed.Fragment, "@") {
		return nil, errInvalidURL
	}
	parsed.Scheme = redisSchemes[parsed.Scheme]
	options, err := redis.ParseURL(parsed.String())
	if err != nil {
		return nil, errInvalidURL
	}
	return options, nil
}
