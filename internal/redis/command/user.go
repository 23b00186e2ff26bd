package command

import "github.com/leasekv/leasekv/internal/base/wire"

// These markers take the position of the encoding version. The user's name follows, then for restrictedUserMarker the
// count and the elements of readOnlyKeyIndexes, and then the request.
const userMarker, restrictedUserMarker = 0x55, 0x56

// AppendWithUser is Append with User, and the effect of RestrictScriptWrites.
func (r *Request) AppendWithUser(buffer []byte) []byte {
	if len(r.readOnlyKeyIndexes) > 0 {
		buffer = wire.AppendBytes(append(buffer, restrictedUserMarker), []byte(r.User))
		buffer = wire.AppendUvarints(wire.AppendUvarints(buffer, uint64(len(r.readOnlyKeyIndexes))), r.readOnlyKeyIndexes...)
	} else if r.User != "" {
		buffer = wire.AppendBytes(append(buffer, userMarker), []byte(r.User))
	}
	return r.Append(buffer)
}

// DecodeWithUser is Decode for the output of Append or AppendWithUser.
func DecodeWithUser(data []byte) (*Request, error) {
	reader := wire.NewReader(data)
	marker := reader.ReadUint8()
	if marker != userMarker && marker != restrictedUserMarker {
		return Decode(data)
	}
	user := reader.ReadBytes()
	var readOnlyKeyIndexes []uint64
	if marker == restrictedUserMarker {
		for range reader.ReadCount() {
			readOnlyKeyIndexes = append(readOnlyKeyIndexes, reader.ReadUvarint())
		}
	}
	request, err := Decode(data[len(data)-reader.GetRemainingSize():])
	if err == nil {
		request.User, request.readOnlyKeyIndexes = string(user), readOnlyKeyIndexes
	}
	return request, err
}
