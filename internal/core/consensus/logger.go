package consensus

import "fmt"

// assertionLogger discards Raft's messages without formatting them, and keeps its assertions.
type assertionLogger struct{}

func (assertionLogger) Debug(...any)            {}
func (assertionLogger) Debugf(string, ...any)   {}
func (assertionLogger) Info(...any)             {}
func (assertionLogger) Infof(string, ...any)    {}
func (assertionLogger) Warning(...any)          {}
func (assertionLogger) Warningf(string, ...any) {}
func (assertionLogger) Error(...any)            {}
func (assertionLogger) Errorf(string, ...any)   {}

func (assertionLogger) Fatal(values ...any)                 { panic(fmt.Sprint(values...)) }
func (assertionLogger) Fatalf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
func (assertionLogger) Panic(values ...any)                 { panic(fmt.Sprint(values...)) }
func (assertionLogger) Panicf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
