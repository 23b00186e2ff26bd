package sim

import (
	"github.com/leasekv/leasekv/internal/testing/model"
)

// stepKind is an index of commandForms. The forms that scripts use have names.
type stepKind uint8

const (
	getStep stepKind = iota
	setStep
	deleteStep
	incrementStep
	watchStep
	getAllStep
)

func (k stepKind) getForm() *model.Form { return (*model.Form)(&commandForms[k]) }

// commandForm permits unkeyed fields in commandForms. bindStep replaces the placeholders of a template.
type commandForm model.Form

var commandForms = []commandForm{
	getStep:       {Template: "GET key"},
	setStep:       {"SET key id", model.StoreEffect, model.Always, model.ClearExpiration, model.StatusReply},
	deleteStep:    {"DEL key", model.DeleteEffect, model.IfPresent, model.ClearExpiration, model.CountReply},
	incrementStep: {"INCRBY counter amount", model.AddEffect, model.Always, model.KeepExpiration, model.NewValueReply},
	watchStep:     {Template: "WATCH key"},
	getAllStep:    {Template: "MGET key other counter", Reply: model.OldValuesReply},

	{Template: "EXISTS key", Condition: model.IfPresent, Reply: model.CountReply},
	{Template: "STRLEN key", Reply: model.LengthReply},
	{Template: "TYPE key", Reply: model.TypeReply},
	{Template: "TTL key", Reply: model.ExpirationReply},
	{Template: "PTTL key", Reply: model.ExpirationReply},
	{Template: "EXPIRETIME key", Reply: model.ExpirationReply},
	{Template: "PEXPIRETIME key", Reply: model.ExpirationReply},

	{"SET key id NX", model.StoreEffect, model.IfAbsent, model.ClearExpiration, model.StatusReply},
	{"SET key id XX", model.StoreEffect, model.IfPresent, model.ClearExpiration, model.StatusReply},
	{"SET key id IFEQ comparand", model.StoreEffect, model.IfEqual, model.ClearExpiration, model.StatusReply},
	{"SET key id IFNE comparand", model.StoreEffect, model.IfNotEqual, model.ClearExpiration, model.StatusReply},
	{"SET key id GET", model.StoreEffect, model.Always, model.ClearExpiration, model.OldValueReply},
	{"SET key id KEEPTTL", model.StoreEffect, model.Always, model.KeepExpiration, model.StatusReply},
	{"SET key id EX seconds", model.StoreEffect, model.Always, model.SetExpiration, model.StatusReply},
	{"SET key id PX milliseconds", model.StoreEffect, model.Always, model.SetExpiration, model.StatusReply},
	{"SET key id PX long-milliseconds", model.StoreEffect, model.Always, model.SetExpiration, model.StatusReply},
	{"SET key id NX PX milliseconds", model.StoreEffect, model.IfAbsent, model.SetExpiration, model.StatusReply},
	{"SET key id EXAT unix-seconds", model.StoreEffect, model.Always, model.SetExpiration, model.StatusReply},
	{"SET key id PXAT unix-milliseconds", model.StoreEffect, model.Always, model.SetExpiration, model.StatusReply},
	{"SETNX key id", model.StoreEffect, model.IfAbsent, model.ClearExpiration, model.CountReply},
	{"SETEX key seconds id", model.StoreEffect, model.Always, model.SetExpiration, model.StatusReply},
	{"PSETEX key milliseconds id", model.StoreEffect, model.Always, model.SetExpiration, model.StatusReply},
	{"GETSET key id", model.StoreEffect, model.Always, model.ClearExpiration, model.OldValueReply},
	{"SETIFUNCHANGED key last-index 1000000000000 0 id", model.StoreEffect, model.Always, model.ClearExpiration, model.CountReply},
	{"MSET key id other id", model.StoreEffect, model.Always, model.ClearExpiration, model.StatusReply},
	{"MSETNX key id other id", model.StoreEffect, model.IfAbsent, model.ClearExpiration, model.CountReply},

	{"UNLINK key", model.DeleteEffect, model.IfPresent, model.ClearExpiration, model.CountReply},
	{"GETDEL key", model.DeleteEffect, model.IfPresent, model.ClearExpiration, model.OldValueReply},
	{"DELIFEQ key comparand", model.DeleteEffect, model.IfEqual, model.ClearExpiration, model.CountReply},
	{"DELEX key IFEQ comparand", model.DeleteEffect, model.IfEqual, model.ClearExpiration, model.CountReply},
	{"DELEX key IFNE comparand", model.DeleteEffect, model.IfPresentAndNotEqual, model.ClearExpiration, model.CountReply},

	{"INCR counter", model.AddEffect, model.Always, model.KeepExpiration, model.NewValueReply},
	{"DECR counter", model.AddEffect, model.Always, model.KeepExpiration, model.NewValueReply},
	{"DECRBY counter amount", model.AddEffect, model.Always, model.KeepExpiration, model.NewValueReply},
	{"INCREX counter BYINT amount UBOUND bound", model.AddEffect, model.IfSumAtMost, model.KeepExpiration, model.NewValueAndIncrementReply},
	{"INCREX counter BYINT -amount LBOUND bound", model.AddEffect, model.IfSumAtLeast, model.KeepExpiration, model.NewValueAndIncrementReply},
	{"INCREX counter BYINT amount UBOUND bound PX milliseconds ENX", model.AddEffect, model.IfSumAtMost, model.SetFirstExpiration, model.NewValueAndIncrementReply},

	{"ONCE id-key 86400 INCRBY counter amount", model.AddEffect, model.Always, model.KeepExpiration, model.NewValueReply},
	{"ONCE id-key 86400 INCREX counter BYINT amount UBOUND bound", model.AddEffect, model.IfSumAtMost, model.KeepExpiration, model.NewValueAndIncrementReply},
	{"ONCE id-key 86400 SET key id GET", model.StoreEffect, model.Always, model.ClearExpiration, model.OldValueReply},
	{"ONCE id-key 86400 SET key id IFEQ comparand", model.StoreEffect, model.IfEqual, model.ClearExpiration, model.StatusReply},

	{"EXPIRE key seconds", model.ExpirationEffect, model.IfPresent, model.SetExpiration, model.CountReply},
	{"PEXPIRE key milliseconds", model.ExpirationEffect, model.IfPresent, model.SetExpiration, model.CountReply},
	{"PEXPIRE key milliseconds NX", model.ExpirationEffect, model.IfPersistent, model.SetExpiration, model.CountReply},
	{"PEXPIRE key milliseconds XX", model.ExpirationEffect, model.IfVolatile, model.SetExpiration, model.CountReply},
	{"EXPIREAT key unix-seconds", model.ExpirationEffect, model.IfPresent, model.SetExpiration, model.CountReply},
	{"PEXPIREAT key unix-milliseconds", model.ExpirationEffect, model.IfPresent, model.SetExpiration, model.CountReply},
	{"PERSIST key", model.ExpirationEffect, model.IfVolatile, model.ClearExpiration, model.CountReply},
	{"GETEX key PX milliseconds", model.ExpirationEffect, model.IfPresent, model.SetExpiration, model.OldValueReply},
	{"GETEX key PERSIST", model.ExpirationEffect, model.IfPresent, model.ClearExpiration, model.OldValueReply},
}

// stepKindsByEffect lists the forms that have each effect.
var stepKindsByEffect = func() (kinds [model.AddEffect + 1][]stepKind) {
	for index, form := range commandForms {
		kinds[form.Effect] = append(kinds[form.Effect], stepKind(index))
	}
	return kinds
}()
