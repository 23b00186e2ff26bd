package topology

import (
	"encoding/json"
	"errors"
	"fmt"
)

// formatVersion is the first byte of an encoded cluster. JSON follows it.
const formatVersion = 1

// Encode returns the stored form of the cluster. Equal clusters have equal encodings.
func (c *Cluster) Encode() []byte {
	document, err := json.Marshal(c.SelectKeyspace(GlobalKeyspace))
	if err != nil {
		panic(fmt.Sprintf("encode cluster version %d: %v", c.Version, err)) // Every field is encodable.
	}
	return append([]byte{formatVersion}, document...)
}

// Decode parses and validates the output of Encode.
func Decode(data []byte) (*Cluster, error) {
	cluster := new(Cluster)
	if err := cluster.decode(data); err != nil {
		return nil, fmt.Errorf("decode cluster: %w", err)
	}
	return cluster, nil
}

func (c *Cluster) decode(data []byte) error {
	if len(data) == 0 {
		return errors.New("data is empty")
	}
	if data[0] != formatVersion {
		return fmt.Errorf("format version is %d, expected %d", data[0], formatVersion)
	}
	return json.Unmarshal(data[1:], c)
}

// UnmarshalJSON implements json.Unmarshaler, with the validation of Decode.
func (c *Cluster) UnmarshalJSON(document []byte) error {
	type fields Cluster // Without this method.
	*c = Cluster{}
	if err := json.Unmarshal(document, (*fields)(c)); err != nil {
		return err
	}
	return c.buildIndexes()
}
