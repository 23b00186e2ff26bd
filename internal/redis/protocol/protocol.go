// Package protocol is the Redis protocol as nodes, the proxy and clients share it: commands, replies, error codes,
// limits and the answer timeout. It imports only the standard library.
package protocol

import "time"

// AnswerTimeout is the time within which a node answers a command. Every other timeout of a command derives from it.
const AnswerTimeout = 4 * time.Second

// BulkTimeoutFactor multiplies AnswerTimeout for a connection in bulk mode.
const BulkTimeoutFactor = 5

// Limits of one command and its reply.
const (
	MaxKeySize       = 4 << 10
	MaxRequestSize   = 16 << 20
	MaxReplySize     = 16 << 20
	MaxArgumentCount = 1 << 16
)
