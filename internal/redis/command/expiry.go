package command

import (
	"fmt"
	"math"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/storage"
)

type expiryKind uint8

const (
	expiryClear expiryKind = iota
	expiryKeep
	expiryRelative
	expiryAbsolute
)

// expiry is what a write does to the expiration time of its key.
type expiry struct {
	kind         expiryKind
	milliseconds int64
}

// timeUnit is the meaning of a time argument or reply.
type timeUnit struct {
	kind         expiryKind
	milliseconds int64
}

var (
	unitEX      = timeUnit{expiryRelative, 1000}
	unitPX      = timeUnit{expiryRelative, 1}
	unitEXAT    = timeUnit{expiryAbsolute, 1000}
	unitPXAT    = timeUnit{expiryAbsolute, 1}
	unitsByName = map[string]timeUnit{"EX": unitEX, "PX": unitPX, "EXAT": unitEXAT, "PXAT": unitPXAT}
)

// expiryConditions restricts a change of expiration time.
type expiryConditions struct{ ifNone, ifSet, ifGreater, ifLess bool }

// pastExpiration has passed on every clock, even an unbounded one. It is never stored.
const pastExpiration = -1

const nanosecondsPerMillisecond = int64(time.Millisecond)

func (e *evaluation) hasExpired(expiresAt int64) bool {
	return expiresAt != 0 && expiresAt <= e.now.Earliest/nanosecondsPerMillisecond
}

// getLatestMilliseconds rounds up, so that a key never expires early.
func getLatestMilliseconds(now clock.Interval) int64 {
	return (now.Latest-1)/nanosecondsPerMillisecond + 1
}

func (o *operation) newExpiryError() error {
	return fmt.Errorf("ERR invalid expire time in '%s' command", o.spec.Name)
}

func (o *operation) parseExpiry(unit timeUnit, argument []byte) error {
	amount, err := ParseInteger(argument)
	if err != nil {
		return err
	}
	if amount > math.MaxInt64/unit.milliseconds || amount < math.MinInt64/unit.milliseconds {
		return o.newExpiryError()
	}
	o.expiry = expiry{unit.kind, amount * unit.milliseconds}
	return nil
}

func (o *operation) parsePositiveExpiry(unit timeUnit, argument []byte) error {
	err := o.parseExpiry(unit, argument)
	if err == nil && o.expiry.milliseconds <= 0 {
		return o.newExpiryError()
	}
	return err
}

// computeExpiresAt returns the ExpiresAt that the operation gives to record.
func (e *evaluation) computeExpiresAt(o *operation, record storage.Record) (int64, error) {
	switch {
	case o.expiry.kind == expiryClear:
		return 0, nil
	case o.expiry.kind == expiryKeep:
		return record.ExpiresAt, nil
	case o.expiry.milliseconds <= 0:
		return pastExpiration, nil
	case o.expiry.kind == expiryAbsolute:
		return o.expiry.milliseconds, nil
	case !e.now.IsBounded():
		return 0, errClockUnbounded
	}
	expiresAt, hasOverflowed := addIntegers(getLatestMilliseconds(e.now), o.expiry.milliseconds)
	if hasOverflowed {
		return 0, o.newExpiryError()
	}
	return expiresAt, nil
}

func newExpireParser(unit timeUnit) func(*operation) error {
	return func(o *operation) error {
		conditions := &o.expiryConditions
		for _, argument := range o.arguments[3:] {
			switch NormalizeOption(argument) {
			case "NX":
				conditions.ifNone = true
			case "XX":
				conditions.ifSet = true
			case "GT":
				conditions.ifGreater = true
			case "LT":
				conditions.ifLess = true
			default:
				return fmt.Errorf("ERR Unsupported option %.128s", argument)
			}
		}
		if conditions.ifNone && (conditions.ifSet || conditions.ifGreater || conditions.ifLess) {
			return Error("ERR NX and XX, GT or LT options at the same time are not compatible")
		}
		if conditions.ifGreater && conditions.ifLess {
			return Error("ERR GT and LT options at the same time are not compatible")
		}
		return o.parseExpiry(unit, o.arguments[2])
	}
}

// allowsChange treats a current expiration time of zero as infinitely late.
func (c expiryConditions) allowsChange(current, proposed int64) bool {
	if current == 0 {
		return !c.ifSet && !c.ifGreater
	}
	return !c.ifNone && (!c.ifGreater || proposed > current) && (!c.ifLess || proposed < current)
}

func evaluateExpire(e *evaluation, o *operation) error {
	record := e.getRecord(o)
	expiresAt, err := e.computeExpiresAt(o, record)
	if err != nil {
		return err
	}
	isAllowed := record.Exists && o.expiryConditions.allowsChange(record.ExpiresAt, expiresAt)
	if isAllowed {
		e.setEncodedValue(o.keyIndexes[0], record.Encoding, record.Value, expiresAt)
	}
	e.reply = appendBoolean(e.reply, isAllowed)
	return nil
}

func parseGetAndExpire(o *operation) error {
	if len(o.arguments) == 2 {
		o.expiry.kind = expiryKeep
		return nil
	}
	option := NormalizeOption(o.arguments[2])
	if unit, isExpiry := unitsByName[option]; isExpiry && len(o.arguments) == 4 {
		return o.parsePositiveExpiry(unit, o.arguments[3])
	}
	if option != "PERSIST" || len(o.arguments) != 3 {
		return ErrSyntax
	}
	return nil
}

func evaluateGetAndExpire(e *evaluation, o *operation) error {
	record := e.getRecord(o)
	expiresAt, err := e.computeExpiresAt(o, record)
	if err != nil {
		return err
	}
	if record.Exists && expiresAt != record.ExpiresAt {
		e.setEncodedValue(o.keyIndexes[0], record.Encoding, record.Value, expiresAt)
	}
	e.reply = appendValue(e.reply, e.protocol, &record)
	return nil
}

func evaluatePersist(e *evaluation, o *operation) error {
	record := e.getRecord(o)
	hasExpiration := record.Exists && record.ExpiresAt != 0
	if hasExpiration {
		e.setEncodedValue(o.keyIndexes[0], record.Encoding, record.Value, 0)
	}
	e.reply = appendBoolean(e.reply, hasExpiration)
	return nil
}

func newExpiryReader(unit timeUnit) readFunction {
	return func(reply []byte, _ int, _ [][]byte, records []storage.Record, now clock.Interval) []byte {
		milliseconds := records[0].ExpiresAt
		switch {
		case !records[0].Exists:
			return AppendInteger(reply, -2)
		case milliseconds == 0:
			return AppendInteger(reply, -1)
		case unit.kind == expiryRelative && !now.IsBounded():
			return AppendError(reply, errClockUnbounded)
		case unit.kind == expiryRelative:
			milliseconds = max(milliseconds-getLatestMilliseconds(now), 0)
		}
		return AppendInteger(reply, int64((uint64(milliseconds)+uint64(unit.milliseconds/2))/uint64(unit.milliseconds)))
	}
}
