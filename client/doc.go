// Package client is the Go client of leasekv. It needs no tuning: create one [Client] with [Connect], and share it.
//
// # Reads
//
// A read goes to a node of the home site that holds its key, and is linearizable. If the reply is late, the read also goes
// to the site's other copy, and later to a nearby site. Reads share no connection with writes, and a read that waits for
// a write of its key normally delays no other read. The manual's page on this client has the exceptions.
//
// # Writes
//
// Each write carries a deadline, from which no node accepts it. The client repeats an attempt that had no effect. After a
// lost reply it repeats only a write that the cluster deduplicates, so that it takes effect at most once.
//
// # Errors
//
// The error of a command wraps [ErrRefused] or [ErrUncertain], together with its cause, such as a [ServerError] or the
// error of the context. After either, it is safe to write the key again: the failed write cannot overwrite the new one.
// The error of a pipeline, or of a transaction that has run, wraps neither, because other commands may have taken effect.
//
// # Contexts
//
// Without a deadline in its context, a read ends after 4 s, and a write after 10 s. A canceled read returns at once. A
// canceled write that was already sent first waits for its reply, for up to 4 s, or 20 s in bulk mode, because only its deadline
// withdraws it.
package client
