package lua

import (
	"math"
	"math/rand/v2"
)

const (
	mathStepCount    = 4 // For a transcendental function.
	radiansPerDegree = math.Pi / 180
)

func newMathLibrary() *Table {
	builtins := map[string]Builtin{
		"fmod": computeRemainder,
		"mod":  computeRemainder,
		"frexp": func(s *State, a Arguments) Value {
			fraction, exponent := math.Frexp(a.RequireNumber(s, 0))
			return s.PushResults(WrapNumber(fraction), WrapNumber(exponent))
		},
		"ldexp": func(s *State, a Arguments) Value {
			exponent := a.requireInteger(s, 1)
			return WrapNumber(math.Ldexp(a.RequireNumber(s, 0), exponent))
		},
		"max":    func(s *State, a Arguments) Value { return findExtreme(s, a, 1) },
		"min":    func(s *State, a Arguments) Value { return findExtreme(s, a, -1) },
		"modf":   splitFraction,
		"random": generateRandomNumber,
		"randomseed": func(s *State, a Arguments) Value {
			s.random.setSeed(uint32(a.requireInteger(s, 0)))
			return PushedResults
		},
	}
	for name, compute := range map[string]func(float64) float64{
		"abs": math.Abs, "acos": math.Acos, "asin": math.Asin, "atan": math.Atan, "ceil": math.Ceil, "cos": math.Cos,
		"cosh": math.Cosh, "exp": math.Exp, "floor": math.Floor, "log": math.Log, "log10": computeLog10, "sin": math.Sin,
		"sinh": math.Sinh, "sqrt": math.Sqrt, "tan": math.Tan, "tanh": math.Tanh,
		"deg": func(x float64) float64 { return x / radiansPerDegree },
		"rad": func(x float64) float64 { return x * radiansPerDegree },
	} {
		builtins[name] = func(s *State, a Arguments) Value { return WrapNumber(compute(a.RequireNumber(s, 0))) }
	}
	for name, compute := range map[string]func(x, y float64) float64{"atan2": math.Atan2, "pow": math.Pow} {
		builtins[name] = func(s *State, a Arguments) Value {
			s.ChargeSteps(mathStepCount)
			y := a.RequireNumber(s, 1)
			return WrapNumber(compute(a.RequireNumber(s, 0), y))
		}
	}
	return NewLibrary(builtins, map[string]Value{"huge": WrapNumber(math.Inf(1)), "pi": WrapNumber(math.Pi)}, nil)
}

// computeLog10 is exact for powers of ten, as in C. math.Log10(1000) is below 3, which would miscount digits.
func computeLog10(x float64) float64 {
	logarithm := math.Log10(x)
	if rounded := math.Round(logarithm); IsFinite(rounded) && math.Pow10(int(rounded)) == x {
		return rounded
	}
	return logarithm
}

func computeRemainder(s *State, a Arguments) Value {
	divisor, dividend := a.RequireNumber(s, 1), a.RequireNumber(s, 0)
	s.chargeExponent(dividend)
	s.chargeExponent(divisor)
	return WrapNumber(math.Mod(dividend, divisor))
}

func splitFraction(s *State, a Arguments) Value {
	integer, fraction := math.Modf(a.RequireNumber(s, 0))
	if math.IsInf(integer, 0) {
		fraction = math.Copysign(0, integer)
	}
	return s.PushResults(WrapNumber(integer), WrapNumber(fraction))
}

// findExtreme returns the maximum if sign is 1, and the minimum if it is -1.
func findExtreme(s *State, a Arguments, sign float64) Value {
	extreme := a.RequireNumber(s, 0)
	for index := 1; index < len(a); index++ {
		if number := a.RequireNumber(s, index); sign*number > sign*extreme {
			extreme = number
		}
	}
	return WrapNumber(extreme)
}

// randomSource is POSIX's lrand48 after setSeed, so that a seed gives the same sequence as in Valkey. Until then it is the
// process's generator: any state of 48 bits would repeat among a few million runs.
type randomSource struct {
	state   uint64
	hasSeed bool
}

func (r *randomSource) setSeed(seed uint32) { *r = randomSource{uint64(seed)<<16 | 0x330e, true} }

func (r *randomSource) generateFraction() float64 {
	if !r.hasSeed {
		return rand.Float64()
	}
	r.state = (r.state*0x5deece66d + 0xb) % (1 << 48)
	return float64(r.state>>17%math.MaxInt32) / math.MaxInt32
}

func generateRandomNumber(s *State, a Arguments) Value {
	fraction, low := s.random.generateFraction(), 1
	switch {
	case len(a) == 0:
		return WrapNumber(fraction)
	case len(a) == 2:
		low = a.requireInteger(s, 0)
	case len(a) > 2:
		s.RaiseError("wrong number of arguments")
	}
	high := a.requireInteger(s, len(a)-1)
	s.CheckArgument(low <= high, len(a)-1, "interval is empty")
	return WrapNumber(math.Floor(fraction*float64(high-low+1)) + float64(low))
}
