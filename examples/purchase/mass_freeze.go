package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/leasekv/leasekv/client"
)

// freezeCards returns nil once every card is frozen. The client must have Options.IsLowPriority, so that the writes yield to
// all others. RunPipeline sends the cards of each hash slot as one transaction.
func (s site) freezeCards(ctx context.Context, cards []string, reason string) error {
	for len(cards) > 0 {
		commands := make([]client.Command, len(cards))
		for index, card := range cards {
			commands[index] = client.NewSet(formatKey(card, "freeze"), []byte(reason), 0)
		}
		results, _ := s.RunPipeline(ctx, commands...) // Each result has its own error.
		var remainingCards []string
		for index, result := range results {
			if result.Err == nil {
				continue
			}
			// The client repeats refused writes itself. A node's failure leaves some uncertain, and a SET is safe to repeat.
			if ctx.Err() != nil || !errors.Is(result.Err, client.ErrUncertain) {
				return fmt.Errorf("freeze card %s: %w", cards[index], result.Err)
			}
			remainingCards = append(remainingCards, cards[index])
		}
		cards = remainingCards
	}
	return nil
}
