package main

import (
	"fmt"
	"strings"
)

// dimension is what the second run of a case multiplies by ten.
type dimension int

const (
	valueDimension dimension = iota
	keyDimension
	datasetDimension // The case runs after each bulk load.
	noDimension
)

// benchmarkCase is a pipeline of commands, separated by ";". In it KEY, KEYS, PAIRS and VALUE stand for the keys of
// one operation and the value. Unless isAbsent is set, those keys have that value beforehand.
type benchmarkCase struct {
	template                       string
	dimension                      dimension
	valueSize, keyCount            int
	isWrite, isAbsent, isForwarded bool
	isCounter                      bool // The value is "1".
}

const usualValueSize, usualKeyCount, largeValueSize = 2048, 3, (1 << 20) / 10

func listCases() (cases []benchmarkCase) {
	addCases := func(common benchmarkCase, templates ...string) {
		for _, template := range templates {
			c := common
			if c.template, c.keyCount = template, 1; strings.Contains(template, "KEYS") || strings.Contains(template, "PAIRS") {
				c.dimension, c.keyCount = keyDimension, usualKeyCount
			}
			cases = append(cases, c)
		}
	}
	addCases(benchmarkCase{valueSize: usualValueSize}, "GET KEY", "MGET KEYS", "EXISTS KEYS", "STRLEN KEY", "TYPE KEY", "TTL KEY",
		"PTTL KEY", "EXPIRETIME KEY", "PEXPIRETIME KEY", "MULTI;MGET KEYS;EXEC", "WATCH KEYS;UNWATCH", "ECHO VALUE")
	addCases(benchmarkCase{isAbsent: true, dimension: noDimension}, "GET KEY", "MGET KEYS")
	addCases(benchmarkCase{valueSize: usualValueSize, isForwarded: true}, "GET KEY", "MGET KEYS")
	for _, valueSize := range []int{16, largeValueSize} {
		addCases(benchmarkCase{valueSize: valueSize}, "GET KEY", "EXISTS KEY")
		addCases(benchmarkCase{valueSize: valueSize, isForwarded: true}, "GET KEY")
		addCases(benchmarkCase{valueSize: valueSize, isWrite: true}, "SET KEY VALUE", "EXPIRE KEY 3600", "DEL KEY")
	}
	addCases(benchmarkCase{valueSize: usualValueSize, isWrite: true}, "SET KEY VALUE", "SET KEY VALUE IFEQ VALUE", "SETEX KEY 3600 VALUE",
		"PSETEX KEY 3600000 VALUE", "GETSET KEY VALUE", "MSET PAIRS", "DEL KEYS", "UNLINK KEYS", "GETDEL KEY", "DELIFEQ KEY VALUE",
		"DELEX KEY IFEQ VALUE", "EXPIRE KEY 3600", "PEXPIRE KEY 3600000", "EXPIREAT KEY 9000000000", "PEXPIREAT KEY 9000000000000",
		"PERSIST KEY", "GETEX KEY EX 3600", "WATCH KEYS;MULTI;MSET PAIRS;EXEC")
	addCases(benchmarkCase{valueSize: usualValueSize, isWrite: true, isAbsent: true}, "SETNX KEY VALUE", "MSETNX PAIRS")
	addCases(benchmarkCase{valueSize: 1, isCounter: true, isWrite: true, dimension: noDimension},
		"INCR KEY", "DECR KEY", "INCRBY KEY 7", "DECRBY KEY 7", "INCREX KEY BYINT 7 UBOUND 100")
	addCases(benchmarkCase{isAbsent: true, dimension: noDimension}, "PING", "HELLO 2", "SELECT 0", "READONLY;READWRITE", "MULTI;DISCARD",
		"CLIENT INFO", "INFO", "COMMAND", "CONFIG GET *", "CLUSTER SLOTS", "CLUSTER SHARDS", "CLUSTER NODES", "CLUSTER INFO")
	addCases(benchmarkCase{isAbsent: true, dimension: datasetDimension}, "DBSIZE", "SCAN 0 COUNT 100")
	return cases
}

func (c benchmarkCase) getLabel() string {
	label := "`" + c.template + "`"
	if c.valueSize > 1 {
		label += fmt.Sprintf(", %d B", c.valueSize)
	}
	if c.isAbsent && strings.Contains(c.template, "KEY") {
		label += ", absent"
	}
	if c.isForwarded {
		label += ", forwarded"
	}
	return label
}

func (c benchmarkCase) multiplyByTen() benchmarkCase {
	if c.dimension == keyDimension {
		c.keyCount *= 10
	} else {
		c.valueSize *= 10
	}
	return c
}

// expandTemplate returns the arguments of each command.
func expandTemplate(template string, keys []string, value string) (commands [][]any) {
	for text := range strings.SplitSeq(template, ";") {
		var arguments []any
		for word := range strings.FieldsSeq(text) {
			switch word {
			case "KEY", "KEYS", "PAIRS":
				for _, key := range keys {
					if arguments = append(arguments, key); word == "PAIRS" {
						arguments = append(arguments, value)
					}
				}
			case "VALUE":
				arguments = append(arguments, value)
			default:
				arguments = append(arguments, word)
			}
		}
		commands = append(commands, arguments)
	}
	return commands
}
