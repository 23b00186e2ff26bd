package storage

import "github.com/leasekv/leasekv/internal/base/keyvalue"

// A store keeps the types of package keyvalue, which clients use too.
type (
	Record                   = keyvalue.Record
	Write                    = keyvalue.Write
	Encoding                 = keyvalue.Encoding
	UnsupportedEncodingError = keyvalue.UnsupportedEncodingError
)

// The values of Encoding.
const (
	PlainString = keyvalue.PlainString
	PlainHash   = keyvalue.PlainHash
)
