package protocol

import "time"

// MinReportedWait is the shortest wait, in a client or at a node, for which a write can be refused as a late renewal.
const MinReportedWait = 10 * time.Millisecond

// ReplyLateRenewal refuses a write that arrived in time to renew its key, and would find it expired. A resend would report the key as absent.
const ReplyLateRenewal = "-TRYAGAIN the key expired while the command was waiting\r\n"
