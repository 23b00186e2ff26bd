package storage

// CopyValue appends the value to buffer. It returns a record that refers to the copy, and the extended buffer.
func (r Record) CopyValue(buffer []byte) (Record, []byte) {
	if r.Exists {
		start := len(buffer)
		buffer = append(buffer, r.Value...)
		r.Value = buffer[start:len(buffer):len(buffer)]
	}
	return r, buffer
}
