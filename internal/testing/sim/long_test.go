//go:build long

package sim

const defaultSeedCount = 5000
const defaultFailoverSeedCount = 200
