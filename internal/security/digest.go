package security

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/pem"
)

// GetAuthorityDigest returns a short hash of the trusted CA certificates, without the text around them.
func (c *Credentials) GetAuthorityDigest() string {
	digest := sha256.New()
	for block, rest := pem.Decode(c.identity.Load().bundleContent); block != nil; block, rest = pem.Decode(rest) {
		digest.Write(block.Bytes)
	}
	return hex.EncodeToString(digest.Sum(nil)[:4])
}
