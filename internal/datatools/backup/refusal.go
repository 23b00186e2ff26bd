package backup

import "errors"

// refusalError is a failure that the arguments or the state of the backup cause, so that a repeated run would fail too.
type refusalError struct{ error }

func (e refusalError) Unwrap() error { return e.error }

// IsRefusal reports whether a restore was refused before its first write, rather than interrupted by a fault.
func IsRefusal(err error) bool {
	return errors.As(err, new(refusalError)) || errors.Is(err, ErrDamaged)
}
