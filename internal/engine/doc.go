// Package engine groups the protocol's state machine and its components. Start with package replica, whose Engine
// applies the rules of the core packages to the ranges of one node.
//
//   - message defines the records that engines exchange.
//   - policy makes the timing decisions, on which no safety rule depends.
//   - clockquorum, expiryscan, logwriter, readsample and settingssync each own a part of an Engine's state.
//   - runner runs an Engine on goroutines and real time, in the order that callqueue defines. It is the only package
//     of the group that the simulator replaces.
package engine
