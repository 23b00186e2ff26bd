package transport

import (
	"cmp"
	"maps"
	"time"
)

// LeasePeriodSetting is the name of Options.LeasePeriod in Options.SharedSettings.
const LeasePeriodSetting = "lease_period"

// SetLeasePeriod replaces Options.LeasePeriod by a replicated value, unless that is zero. The peers may then have any
// value, because they need a connection to adopt it.
func (t *Transport) SetLeasePeriod(period time.Duration) { t.leasePeriod.Store(int64(period)) }

func (t *Transport) getSharedSettings() map[string]string {
	shared := maps.Clone(t.options.SharedSettings)
	if t.leasePeriod.Load() != 0 {
		delete(shared, LeasePeriodSetting)
	}
	return shared
}

func (t *Transport) getReceiptTimeout() time.Duration {
	return cmp.Or(computeReceiptTimeout(time.Duration(t.leasePeriod.Load())), t.timeouts.receipt)
}

func computeReceiptTimeout(leasePeriod time.Duration) time.Duration { return leasePeriod * 3 / 8 }
