package clock

import "errors"

func measureKernel() (measurement, error) {
	return measurement{}, errors.New("the clock source kernel requires Linux")
}
