package workload

import (
	"math"
	"math/rand/v2"
	"sort"
)

const (
	zipfExponent       = 0.99
	zipfTableLength    = 1024
	maxCardWriteRate   = 600
	busySiteFactor     = 5
	compareAndSetShare = 0.10
	incrementShare     = 0.05
	counterWriteRate   = 20   // The most increments per second that one shared counter takes.
	uniformHotShare    = 0.05 // The share of checks that read the hot key, if uniform keys have one.
)

// traffic draws requests from the distributions of a Profile. It is immutable.
type traffic struct {
	Profile
	cardCount     cardID
	counterCount  cardID
	siteCount     int
	busySiteIndex int // Negative if there is none.
	// ordinaryWriteRate excludes the hot writes.
	ordinaryWriteRate float64
	// zipfWeights is cumulative, for the first ranks. Later ranks use the integral, whose relative error is below 1e-7.
	zipfWeights  []float64
	totalWeight  float64
	sampledCards map[cardID]bool
}

func newTraffic(options *Options) *traffic {
	t := &traffic{
		Profile: options.Profile, cardCount: cardID(options.KeyCount / keysPerCard),
		siteCount: len(options.Sites), busySiteIndex: options.findSite(options.BusySite),
		ordinaryWriteRate: max(options.WriteRate-options.HotWriteRate, options.WriteRate/2),
	}
	t.sampledCards = selectSampledCards(t.cardCount)
	t.counterCount = cardID(t.ordinaryWriteRate*incrementShare/counterWriteRate) + 1
	for rank := range min(t.cardCount, zipfTableLength) {
		t.totalWeight += math.Pow(float64(rank+1), -zipfExponent)
		t.zipfWeights = append(t.zipfWeights, t.totalWeight)
	}
	t.totalWeight += integrateZipf(int(t.cardCount)) - integrateZipf(len(t.zipfWeights))
	return t
}

// integrateZipf approximates, up to a constant, the total weight of the first rankCount ranks.
func integrateZipf(rankCount int) float64 {
	return math.Pow(float64(rankCount)+0.5, 1-zipfExponent) / (1 - zipfExponent)
}

func (t *traffic) getProbability(card cardID) float64 {
	if t.Distribution == Uniform {
		return 1 / float64(t.cardCount)
	}
	return math.Pow(float64(card+1), -zipfExponent) / t.totalWeight
}

func (t *traffic) drawRank(random *rand.Rand) cardID {
	if t.Distribution == Uniform {
		return t.drawUniformCard(random)
	}
	weight := random.Float64() * t.totalWeight
	if excess := weight - t.zipfWeights[len(t.zipfWeights)-1]; excess > 0 {
		rank := math.Pow((excess+integrateZipf(len(t.zipfWeights)))*(1-zipfExponent), 1/(1-zipfExponent)) - 0.5
		return min(cardID(rank), t.cardCount-1)
	}
	return cardID(sort.SearchFloat64s(t.zipfWeights, weight))
}

func (t *traffic) drawUniformCard(random *rand.Rand) cardID {
	return cardID(random.Uint64N(uint64(t.cardCount)))
}

// applyLocality may replace card by the one of nearly the same rank whose home is the site.
func (t *traffic) applyLocality(random *rand.Rand, card cardID, siteIndex int) cardID {
	local := card - card%cardID(t.siteCount) + cardID(siteIndex)
	if random.Float64() < t.Locality && local < t.cardCount {
		return local
	}
	return card
}

// getSiteShare returns the fraction of the load that a site sends.
func (t *traffic) getSiteShare(siteIndex int) float64 {
	busyShare := busySiteFactor / float64(t.siteCount)
	switch {
	case t.busySiteIndex < 0:
		return 1 / float64(t.siteCount)
	case siteIndex == t.busySiteIndex:
		return busyShare
	}
	return (1 - busyShare) / float64(t.siteCount-1)
}

func (t *traffic) drawSite(random *rand.Rand) int {
	if t.busySiteIndex < 0 {
		return random.IntN(t.siteCount)
	}
	if random.Float64() < t.getSiteShare(t.busySiteIndex) {
		return t.busySiteIndex
	}
	return (t.busySiteIndex + 1 + random.IntN(t.siteCount-1)) % t.siteCount
}

func (t *traffic) drawPurchaseRead(random *rand.Rand, siteIndex int) request {
	card := t.applyLocality(random, t.drawRank(random), siteIndex)
	if t.Distribution == Uniform && t.HotWriteRate > 0 && random.Float64() < uniformHotShare {
		card = hotCard
	}
	return request{command: purchaseReadCommand, siteIndex: siteIndex, key: card.getKey(freezeField)}
}

func (t *traffic) getPurchaseReadRate() float64 { return t.ReadRate / keysPerCard }

func (t *traffic) getTotalWriteRate() float64 { return t.ordinaryWriteRate + t.HotWriteRate }

func (t *traffic) drawWrite(random *rand.Rand, siteIndex int) request {
	r := request{command: setCommand, siteIndex: siteIndex, key: hotCard.getKey(limitField)}
	if random.Float64()*t.getTotalWriteRate() < t.HotWriteRate {
		if t.IsHotCounter {
			r.command, r.key = incrementCommand, hotCard.getKey(counterField)
		}
		return r
	}
	switch fraction := random.Float64(); {
	case fraction < incrementShare:
		card := firstCounterCard + cardID(random.Uint64N(uint64(t.counterCount)))
		r.command, r.key = incrementCommand, card.getKey(counterField)
		return r
	case fraction < incrementShare+compareAndSetShare:
		r.command = getThenSetCommand
	}
	card, maxRate := t.drawRank(random), float64(maxCardWriteRate)
	if card == hotCard {
		maxRate -= t.HotWriteRate
	}
	if random.Float64()*t.getProbability(card)*t.ordinaryWriteRate*(1-incrementShare) > maxRate {
		card = t.drawUniformCard(random)
	}
	card = t.applyLocality(random, card, siteIndex)
	r.key = card.getKey(field(random.IntN(keysPerCard)))
	if r.key.isAbsent() {
		r.key = card.getKey(limitField)
	}
	return r
}

// selectSampledCards returns the cards that every site reads back, and whose histories separate processes merge:
// some of the hottest, about 500 evenly spaced others, and one shared counter.
func selectSampledCards(cardCount cardID) map[cardID]bool {
	cards := map[cardID]bool{firstCounterCard: true}
	for card := cardID(4); card < min(cardCount, 1024); card *= 4 {
		cards[card] = true
	}
	// The stride ends in 1, so that the sample has its share of absent tokens.
	for card := hotCard; card < cardCount; card += (cardCount+2500)/5000*10 + 1 {
		cards[card] = true
	}
	return cards
}

// isSampledValue selects the values of a sampled card whose operations are merged. It keeps about 40 a second, and
// fewer in a long run, so that a result stays small.
func (t *traffic) isSampledValue(card cardID, value uint64) bool {
	const maxSampledWriteCount = 1500
	sampledWriteRate := min(40, maxSampledWriteCount/(t.WarmUp+t.Duration).Seconds())
	rate := min(t.getProbability(card)*t.ordinaryWriteRate, maxCardWriteRate)
	if card == hotCard {
		rate += t.HotWriteRate
	}
	return card >= t.cardCount || float64(hashPair(value, 0))/math.MaxUint64*rate < sampledWriteRate
}
