package command

import "slices"

func parseSet(o *operation) error {
	o.value = o.arguments[2]
	var expiryOption string
	var expiryArgument []byte
	for rest := o.arguments[3:]; len(rest) > 0; rest = rest[1:] {
		option := NormalizeOption(rest[0])
		condition, isCondition := conditionsByName[option]
		_, isExpiry := unitsByName[option]
		var argument []byte
		if isExpiry || condition.hasComparand() {
			if rest = rest[1:]; len(rest) == 0 {
				return ErrSyntax
			}
			argument = rest[0]
		}
		switch {
		case option == "GET":
			o.returnsOldValue = true
		case isCondition && (o.condition == conditionNone || o.condition == condition && !condition.hasComparand()):
			o.condition, o.comparand = condition, argument
		case (isExpiry || option == "KEEPTTL") && (expiryOption == "" || expiryOption == option):
			expiryOption, expiryArgument = option, argument
		default:
			return ErrSyntax
		}
	}
	o.isBlind = o.condition == conditionNone && !o.returnsOldValue && expiryOption != "KEEPTTL"
	switch expiryOption {
	case "":
		return nil
	case "KEEPTTL":
		o.expiry.kind = expiryKeep
		return nil
	default:
		return o.parsePositiveExpiry(unitsByName[expiryOption], expiryArgument)
	}
}

func newExpiringSetParser(unit timeUnit) func(*operation) error {
	return func(o *operation) error {
		o.value, o.isBlind = o.arguments[3], true
		return o.parsePositiveExpiry(unit, o.arguments[2])
	}
}

func evaluateSet(e *evaluation, o *operation) error {
	record := e.getRecord(o)
	expiresAt, err := e.computeExpiresAt(o, record)
	if err != nil {
		return err
	}
	isAllowed := o.isConditionMet(record)
	if isAllowed {
		e.setEncodedValue(o.keyIndexes[0], o.spec.getEncoding(), o.value, expiresAt)
	}
	switch {
	case o.returnsOldValue:
		e.reply = appendValue(e.reply, e.protocol, &record)
	case isAllowed:
		e.reply = append(e.reply, ReplyOK...)
	default:
		e.reply = AppendNull(e.reply, e.protocol)
	}
	return nil
}

func evaluateSetIfAbsent(e *evaluation, o *operation) error {
	isAbsent := !e.getRecord(o).Exists
	if isAbsent {
		e.setValue(o.keyIndexes[0], o.arguments[2], 0)
	}
	e.reply = appendBoolean(e.reply, isAbsent)
	return nil
}

func parseGetAndSet(o *operation) error {
	o.value, o.returnsOldValue = o.arguments[2], true
	return nil
}

func checkPairs(o *operation) error {
	if len(o.arguments)%2 == 0 {
		return NewArityError(o.spec.Name)
	}
	return nil
}

func parseMultipleSet(o *operation) error {
	o.isBlind = true
	return checkPairs(o)
}

func (e *evaluation) setPairs(o *operation) {
	for index, keyIndex := range o.keyIndexes {
		e.setValue(keyIndex, o.arguments[2+2*index], 0)
	}
}

func evaluateMultipleSet(e *evaluation, o *operation) error {
	e.setPairs(o)
	e.reply = append(e.reply, ReplyOK...)
	return nil
}

func evaluateMultipleSetIfAbsent(e *evaluation, o *operation) error {
	isAbsent := !slices.ContainsFunc(o.keyIndexes, func(keyIndex int) bool { return e.states[keyIndex].Exists })
	if isAbsent {
		e.setPairs(o)
	}
	e.reply = appendBoolean(e.reply, isAbsent)
	return nil
}

func parseDeleteIfEqual(o *operation) error {
	o.condition, o.comparand = conditionEqual, o.arguments[2]
	return nil
}

func parseConditionalDelete(o *operation) error {
	if len(o.arguments) == 2 {
		return nil
	}
	if len(o.arguments) != 4 {
		return NewArityError(o.spec.Name)
	}
	o.condition, o.comparand = conditionsByName[NormalizeOption(o.arguments[2])], o.arguments[3]
	if !o.condition.hasComparand() {
		return Error("ERR Invalid condition. Use IFEQ or IFNE")
	}
	return nil
}

func evaluateDelete(e *evaluation, o *operation) error {
	var deletedCount int64
	for _, keyIndex := range o.keyIndexes {
		if record := e.states[keyIndex].Record; record.Exists && o.isConditionMet(record) {
			e.deleteKey(keyIndex)
			deletedCount++
		}
	}
	e.reply = AppendInteger(e.reply, deletedCount)
	return nil
}

func evaluateGetAndDelete(e *evaluation, o *operation) error {
	record := e.getRecord(o)
	if record.Exists {
		e.deleteKey(o.keyIndexes[0])
	}
	e.reply = appendValue(e.reply, e.protocol, &record)
	return nil
}

func evaluateRename(e *evaluation, o *operation) error {
	record := e.getRecord(o)
	if !record.Exists {
		return Error("ERR no such key")
	}
	if source, destination := o.keyIndexes[0], o.keyIndexes[1]; source != destination {
		e.deleteKey(source)
		e.setEncodedValue(destination, record.Encoding, record.Value, record.ExpiresAt)
	}
	e.reply = append(e.reply, ReplyOK...)
	return nil
}
