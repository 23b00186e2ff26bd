package model

// Effect is what a command does to its keys if its condition holds.
type Effect uint8

const (
	NoEffect Effect = iota
	DeleteEffect
	ExpirationEffect
	StoreEffect // The value becomes Command.Value.
	AddEffect
)

// Condition must hold for every key of a command.
type Condition uint8

const (
	Always Condition = iota
	IfAbsent
	IfPresent
	IfEqual
	IfNotEqual
	IfPresentAndNotEqual
	IfPersistent
	IfVolatile
	IfSumAtMost
	IfSumAtLeast
)

// ExpirationChange is what a write does to the expiration time of its key.
type ExpirationChange uint8

const (
	ClearExpiration ExpirationChange = iota
	KeepExpiration
	SetExpiration
	SetFirstExpiration // An existing expiration time stays.
)

// ReplyKind selects the reply of a command.
type ReplyKind uint8

const (
	OldValueReply ReplyKind = iota
	OldValuesReply
	StatusReply
	CountReply // 1 if the condition holds, and otherwise 0.
	NewValueReply
	NewValueAndIncrementReply
	LengthReply
	TypeReply
	ExpirationReply
)

// Form specifies a command with one combination of options, independently of package command.
type Form struct {
	// Template has placeholders in lower case.
	Template   string
	Effect     Effect
	Condition  Condition
	Expiration ExpirationChange
	Reply      ReplyKind
}

// Command is a Form with the values of its placeholders.
type Command struct {
	*Form
	// Keys are indexes below KeyCount.
	Keys []int
	// Value is what StoreEffect stores, and Increment what AddEffect adds.
	Value, Increment int64
	// Comparand is the value or the bound of the condition.
	Comparand int64
}

func (c *Command) isAllowed(record Record) bool {
	isEqual := record.Exists && record.Value == c.Comparand
	return [...]bool{
		Always: true, IfAbsent: !record.Exists, IfPresent: record.Exists,
		IfEqual: isEqual, IfNotEqual: !isEqual, IfPresentAndNotEqual: record.Exists && !isEqual,
		IfPersistent: record.Exists && !record.hasExpiration(), IfVolatile: record.hasExpiration(),
		IfSumAtMost: record.Value+c.Increment <= c.Comparand, IfSumAtLeast: record.Value+c.Increment >= c.Comparand,
	}[c.Condition]
}

func (c *Command) changeRecord(record *Record, op *Operation) {
	switch c.Effect {
	case NoEffect:
		return
	case DeleteEffect:
		*record = Record{}
	case StoreEffect:
		record.Exists, record.Value = true, c.Value
	case AddEffect:
		record.Exists, record.Value = true, record.Value+c.Increment
	case ExpirationEffect:
	}
	switch {
	case c.Expiration == ClearExpiration:
		record.expiry = ExpiryWindow{}
	case c.Expiration == SetExpiration, c.Expiration == SetFirstExpiration && !record.hasExpiration():
		record.expiry = op.NewExpiry
	}
}
