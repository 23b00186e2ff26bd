package protocol

// ErrReadMustWait refuses a read that a node cannot answer at once, on a connection with CLIENT NO-WAIT ON.
const ErrReadMustWait Error = "TRYAGAIN the read must wait, and the connection has CLIENT NO-WAIT ON"

// ReplyReadMustWait is the encoding of ErrReadMustWait.
const ReplyReadMustWait = "-" + string(ErrReadMustWait) + "\r\n"
