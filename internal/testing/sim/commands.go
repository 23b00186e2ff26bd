package sim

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

// effect is what a command does to its keys if its condition holds.
type effect uint8

const (
	noEffect effect = iota
	deleteEffect
	deadlineEffect
	storeEffect // The value becomes the operation's ID.
	addEffect
)

// condition must hold for every key of a command.
type condition uint8

const (
	always condition = iota
	ifAbsent
	ifPresent
	ifEqual
	ifNotEqual
	ifPresentAndNotEqual
	ifPersistent
	ifVolatile
	ifSumAtMost
	ifSumAtLeast
)

// deadlineChange is what a write does to the deadline of its key.
type deadlineChange uint8

const (
	clearDeadline deadlineChange = iota
	keepDeadline
	setDeadline
	setFirstDeadline // An existing deadline stays.
)

type replyKind uint8

const (
	oldValueReply replyKind = iota
	oldValuesReply
	statusReply
	countReply // 1 if the condition holds, and otherwise 0.
	newValueReply
	newValueAndIncrementReply
	lengthReply
	typeReply
	deadlineReply
)

// commandForm specifies a command with one combination of options, independently of package command.
type commandForm struct {
	// template has placeholders in lower case, which bindStep replaces.
	template  string
	effect    effect
	condition condition
	deadline  deadlineChange
	reply     replyKind
}

var commandForms = []commandForm{
	getStep:       {template: "GET key"},
	setStep:       {"SET key id", storeEffect, always, clearDeadline, statusReply},
	deleteStep:    {"DEL key", deleteEffect, ifPresent, clearDeadline, countReply},
	incrementStep: {"INCRBY counter amount", addEffect, always, keepDeadline, newValueReply},
	watchStep:     {template: "WATCH key"},
	getAllStep:    {template: "MGET key other counter", reply: oldValuesReply},

	{template: "EXISTS key", condition: ifPresent, reply: countReply},
	{template: "STRLEN key", reply: lengthReply},
	{template: "TYPE key", reply: typeReply},
	{template: "TTL key", reply: deadlineReply},
	{template: "PTTL key", reply: deadlineReply},
	{template: "EXPIRETIME key", reply: deadlineReply},
	{template: "PEXPIRETIME key", reply: deadlineReply},

	{"SET key id NX", storeEffect, ifAbsent, clearDeadline, statusReply},
	{"SET key id XX", storeEffect, ifPresent, clearDeadline, statusReply},
	{"SET key id IFEQ comparand", storeEffect, ifEqual, clearDeadline, statusReply},
	{"SET key id IFNE comparand", storeEffect, ifNotEqual, clearDeadline, statusReply},
	{"SET key id GET", storeEffect, always, clearDeadline, oldValueReply},
	{"SET key id KEEPTTL", storeEffect, always, keepDeadline, statusReply},
	{"SET key id EX seconds", storeEffect, always, setDeadline, statusReply},
	{"SET key id PX milliseconds", storeEffect, always, setDeadline, statusReply},
	{"SET key id PX long-milliseconds", storeEffect, always, setDeadline, statusReply},
	{"SET key id NX PX milliseconds", storeEffect, ifAbsent, setDeadline, statusReply},
	{"SET key id EXAT unix-seconds", storeEffect, always, setDeadline, statusReply},
	{"SET key id PXAT unix-milliseconds", storeEffect, always, setDeadline, statusReply},
	{"SETNX key id", storeEffect, ifAbsent, clearDeadline, countReply},
	{"SETEX key seconds id", storeEffect, always, setDeadline, statusReply},
	{"PSETEX key milliseconds id", storeEffect, always, setDeadline, statusReply},
	{"GETSET key id", storeEffect, always, clearDeadline, oldValueReply},
	{"SETIFUNCHANGED key 1000000000000 1000000000000 0 id", storeEffect, always, clearDeadline, countReply},
	{"MSET key id other id", storeEffect, always, clearDeadline, statusReply},
	{"MSETNX key id other id", storeEffect, ifAbsent, clearDeadline, countReply},

	{"UNLINK key", deleteEffect, ifPresent, clearDeadline, countReply},
	{"GETDEL key", deleteEffect, ifPresent, clearDeadline, oldValueReply},
	{"DELIFEQ key comparand", deleteEffect, ifEqual, clearDeadline, countReply},
	{"DELEX key IFEQ comparand", deleteEffect, ifEqual, clearDeadline, countReply},
	{"DELEX key IFNE comparand", deleteEffect, ifPresentAndNotEqual, clearDeadline, countReply},

	{"INCR counter", addEffect, always, keepDeadline, newValueReply},
	{"DECR counter", addEffect, always, keepDeadline, newValueReply},
	{"DECRBY counter amount", addEffect, always, keepDeadline, newValueReply},
	{"INCREX counter BYINT amount UBOUND bound", addEffect, ifSumAtMost, keepDeadline, newValueAndIncrementReply},
	{"INCREX counter BYINT -amount LBOUND bound", addEffect, ifSumAtLeast, keepDeadline, newValueAndIncrementReply},
	{"INCREX counter BYINT amount UBOUND bound PX milliseconds ENX", addEffect, ifSumAtMost, setFirstDeadline, newValueAndIncrementReply},

	{"ONCE id-key 86400 INCRBY counter amount", addEffect, always, keepDeadline, newValueReply},
	{"ONCE id-key 86400 INCREX counter BYINT amount UBOUND bound", addEffect, ifSumAtMost, keepDeadline, newValueAndIncrementReply},
	{"ONCE id-key 86400 SET key id GET", storeEffect, always, clearDeadline, oldValueReply},
	{"ONCE id-key 86400 SET key id IFEQ comparand", storeEffect, ifEqual, clearDeadline, statusReply},

	{"EXPIRE key seconds", deadlineEffect, ifPresent, setDeadline, countReply},
	{"PEXPIRE key milliseconds", deadlineEffect, ifPresent, setDeadline, countReply},
	{"PEXPIRE key milliseconds NX", deadlineEffect, ifPersistent, setDeadline, countReply},
	{"PEXPIRE key milliseconds XX", deadlineEffect, ifVolatile, setDeadline, countReply},
	{"EXPIREAT key unix-seconds", deadlineEffect, ifPresent, setDeadline, countReply},
	{"PEXPIREAT key unix-milliseconds", deadlineEffect, ifPresent, setDeadline, countReply},
	{"PERSIST key", deadlineEffect, ifVolatile, clearDeadline, countReply},
	{"GETEX key PX milliseconds", deadlineEffect, ifPresent, setDeadline, oldValueReply},
	{"GETEX key PERSIST", deadlineEffect, ifPresent, clearDeadline, oldValueReply},
}

// stepKindsByEffect lists the forms that have each effect.
var stepKindsByEffect = func() (kinds [addEffect + 1][]stepKind) {
	for index, form := range commandForms {
		kinds[form.effect] = append(kinds[form.effect], stepKind(index))
	}
	return kinds
}()
