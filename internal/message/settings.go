package message

// SettingsTimestamp precedes a HolderReport if the holder's settings have changed since its last report on that stream.
type SettingsTimestamp uint64

// AppendTo appends the record.
func (m SettingsTimestamp) AppendTo(buffer []byte) []byte {
	return appendRecord(buffer, SettingsTimestampKind, 0, uint64(m))
}

// ReadSettingsTimestamp decodes the current record.
func (d *Decoder) ReadSettingsTimestamp() SettingsTimestamp {
	return SettingsTimestamp(d.body.ReadUvarint())
}

// Settings is the encoded form of the cluster-wide settings.
type Settings []byte

// AppendTo appends the record.
func (m Settings) AppendTo(buffer []byte) []byte {
	buffer, offset := beginRecord(buffer, SettingsKind, 0)
	return finishWithBytes(buffer, offset, m)
}

// ReadSettings decodes the current record.
func (d *Decoder) ReadSettings() Settings { return d.body.ReadBytes() }
