package command

import "github.com/leasekv/leasekv/internal/base/wire"

// userMarker takes the position of the encoding version. The user's name and the request follow.
const userMarker = 0x55

// AppendWithUser is Append with User.
func (r *Request) AppendWithUser(buffer []byte) []byte {
	if r.User != "" {
		buffer = wire.AppendBytes(append(buffer, userMarker), []byte(r.User))
	}
	return r.Append(buffer)
}

// DecodeWithUser is Decode for the output of Append or AppendWithUser.
func DecodeWithUser(data []byte) (*Request, error) {
	reader := wire.NewReader(data)
	if reader.ReadUint8() != userMarker {
		return Decode(data)
	}
	user := reader.ReadBytes()
	request, err := Decode(data[len(data)-reader.GetRemainingSize():])
	if err == nil {
		request.User = string(user)
	}
	return request, err
}
