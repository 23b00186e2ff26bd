package command

import (
	"bytes"
	"fmt"
	"strings"
)

// splitFenceIndex splits the index argument of SETIFUNCHANGED, which is "INDEX" or, from cluster version 10, "INDEX@KEYSPACE".
func splitFenceIndex(argument []byte) (index, keyspaceName []byte, hasKeyspace bool) {
	return bytes.Cut(argument, []byte("@"))
}

// CheckFenceKeyspace returns an error if a SETIFUNCHANGED has indexes of another keyspace than the named one, whose leader
// evaluates it. They count the entries of another log, so they say nothing of the key's writes. isNameRequired also refuses
// an index without a keyspace.
func (r *Request) CheckFenceKeyspace(name string, isNameRequired bool) error {
	for index := range r.operations {
		if o := &r.operations[index]; strings.HasSuffix(o.spec.Name, "setifunchanged") {
			if _, named, hasKeyspace := splitFenceIndex(o.arguments[2]); hasKeyspace && string(named) != name {
				return fmt.Errorf("ERR index is of keyspace %.80q, but the key is in keyspace %q", named, name)
			} else if !hasKeyspace && isNameRequired {
				return fmt.Errorf("ERR index names no keyspace, expected INDEX@%s", name)
			}
		}
	}
	return nil
}
