//go:build !long

package sim

const defaultSeedCount = 60
const defaultFailoverSeedCount = 2
