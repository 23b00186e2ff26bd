package settings

import "encoding/json"

// Stored is a node's file of the settings. Decode and earlier releases ignore IsUnverified.
type Stored struct {
	*Settings
	// IsUnverified is set from a start without that file until the voters have shown that no change is missing.
	IsUnverified bool `json:"unverified,omitempty"`
}

// Encode returns the content of the file.
func (s Stored) Encode() []byte {
	document, _ := json.Marshal(s) // Every field is encodable.
	return document
}

// DecodeStored parses and validates the output of Stored.Encode. Empty data stands for a missing file.
func DecodeStored(data []byte) (stored Stored, err error) {
	if stored.Settings, err = Decode(data); err != nil || len(data) == 0 {
		return Stored{stored.Settings, true}, err
	}
	err = json.Unmarshal(data, &stored)
	return stored, err
}
