package wan

import (
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	// DrawAsymmetries makes one in asymmetricPairStride site pairs asymmetric by drawnAsymmetryPercent.
	asymmetricPairStride  = 10
	drawnAsymmetryPercent = 10
)

// Asymmetry makes the delay of Link longer than half of the round trip by Percent, and that of the reverse
// direction as much shorter. The round trip does not change.
type Asymmetry struct {
	Link
	Percent float64 `json:"percent"`
}

// DrawAsymmetries returns an asymmetry of 10% for a tenth of the site pairs, rounded up. seed fixes the pairs and
// their directions.
func (t *Topology) DrawAsymmetries(seed uint64) []Asymmetry {
	random := rand.New(rand.NewPCG(seed, 0))
	var candidates []Asymmetry
	for index, first := range t.Sites {
		for _, second := range t.Sites[:index] {
			link := Link{From: first.Name, To: second.Name}
			if random.IntN(2) == 0 {
				link = link.GetReverse()
			}
			candidates = append(candidates, Asymmetry{link, drawnAsymmetryPercent})
		}
	}
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return candidates[:(len(candidates)+asymmetricPairStride-1)/asymmetricPairStride]
}

// getOneWayDelay returns the delay of link without faults.
func (t *Topology) getOneWayDelay(link Link) time.Duration {
	percent := 100.0
	for _, asymmetry := range t.Asymmetries {
		switch asymmetry.Link {
		case link:
			percent += asymmetry.Percent
		case link.GetReverse():
			percent -= asymmetry.Percent
		}
	}
	return time.Duration(float64(t.GetRoundTrip(link.From, link.To)) * percent / 200)
}

func (t *Topology) validateAsymmetries() error {
	isListed := map[Link]bool{}
	for index, asymmetry := range t.Asymmetries {
		field := fmt.Sprintf("asymmetries[%d]", index)
		if err := t.CheckLink(asymmetry.Link); err != nil {
			return fmt.Errorf("%s: %w", field, err)
		}
		if isListed[asymmetry.Link] || isListed[asymmetry.GetReverse()] {
			return fmt.Errorf("%s repeats the pair of %q and %q", field, asymmetry.From, asymmetry.To)
		}
		isListed[asymmetry.Link] = true
		if err := checkRange(field+".percent", asymmetry.Percent, 100); err != nil {
			return err
		}
	}
	return nil
}
