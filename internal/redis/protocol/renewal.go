package protocol

// ReplyLateRenewal refuses a write that arrived in time to renew its key, and would find it expired. A resend would report the key as absent.
const ReplyLateRenewal = "-TRYAGAIN the key expired while the command was waiting\r\n"
