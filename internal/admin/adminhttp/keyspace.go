package adminhttp

import (
	"net/http"
	"net/url"
)

const keyspaceParameter = "keyspace"

// AddKeyspaceName returns path with a query that names a keyspace, unless name is empty.
func AddKeyspaceName(path, name string) string {
	if name == "" {
		return path
	}
	return path + "?" + url.Values{keyspaceParameter: {name}}.Encode()
}

// GetKeyspaceName returns the name of AddKeyspaceName, or the empty string.
func GetKeyspaceName(request *http.Request) string { return request.URL.Query().Get(keyspaceParameter) }
