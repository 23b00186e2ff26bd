//go:build !long

package sim

const defaultSeedCount = 60
