package security

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"slices"
	"strings"
)

// GetAuthorityDigest returns a short hash of the trusted CA certificates, without the text around them, and of the
// revoked serial numbers.
func (c *Credentials) GetAuthorityDigest() string {
	digest := sha256.New()
	for block, rest := pem.Decode(c.identity.Load().bundleContent); block != nil; block, rest = pem.Decode(rest) {
		digest.Write(block.Bytes)
	}
	digest.Write([]byte(strings.Join(c.revocations.ListSerialNumbers(), " ")))
	return hex.EncodeToString(digest.Sum(nil)[:4])
}

// GetUsersDigest returns a short hash of the users, which does not depend on their order.
func GetUsersDigest(entries []UserEntry) string {
	sorted := slices.SortedFunc(slices.Values(entries), func(left, right UserEntry) int { return strings.Compare(left.Name, right.Name) })
	document, _ := json.Marshal(sorted) // Every field is encodable.
	digest := sha256.Sum256(document)
	return hex.EncodeToString(digest[:4])
}
