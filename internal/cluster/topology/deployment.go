package topology

import (
	"cmp"
	"fmt"
	"strconv"
)

// FormatID returns a random ID as 16 hexadecimal digits, or the empty string for zero.
func FormatID(id uint64) string {
	if id == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", id)
}

// ParseID is the inverse of FormatID.
func ParseID(text string) (uint64, error) {
	id, err := strconv.ParseUint(cmp.Or(text, "0"), 16, 64)
	if err != nil || len(text) != len(FormatID(id)) {
		return 0, fmt.Errorf("ID is %.40q, expected 16 hexadecimal digits", text)
	}
	return id, nil
}

// CheckDeployment returns an error unless two values of deployment_id name the same deployment. A configuration
// without one has the value zero, which stands for clusterID.
func CheckDeployment(senderID, localID, clusterID uint64) error {
	if cmp.Or(senderID, clusterID) != cmp.Or(localID, clusterID) {
		return fmt.Errorf("the sender's cluster.toml has deployment_id %q, but this node's has %q: they describe different clusters",
			FormatID(senderID), FormatID(localID))
	}
	return nil
}
