// Command purchase authorizes purchases at one site while another site freezes the card.
//
// Start a cluster with "leasekv dev", and then run "go run ./examples/purchase".
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"
)

// site has separate connection pools, so that a read never waits for a connection that a write occupies.
type site struct{ reader, writer *redis.ClusterClient }

func connectToSite(address string) site {
	connect := func() *redis.ClusterClient {
		// The server answers within 4 s. A resent debit could be applied twice, so nothing is resent.
		return redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{address}, ReadTimeout: 5 * time.Second, MaxRedirects: -1})
	}
	return site{connect(), connect()}
}

// formatKey puts the card in a hash tag, so that one command reads its keys atomically.
func formatKey(card, field string) string { return "{card:" + card + "}:" + field }

// authorizePurchase returns the decision. After an error that starts with UNCERTAIN, the debit may have been made.
func (s site) authorizePurchase(ctx context.Context, card, token string, amount int64) (string, error) {
	// The check is one local, linearizable read.
	values, err := s.reader.MGet(ctx, formatKey(card, "freeze"), formatKey(card, "revoked:"+token), formatKey(card, "limit")).Result()
	switch {
	case err != nil:
		return "", err
	case values[0] != nil:
		return "declined: the card is frozen", nil
	case values[1] != nil:
		return "declined: the token is revoked", nil
	}
	limit, err := strconv.ParseInt(fmt.Sprint(values[2]), 10, 64)
	if err != nil {
		return "", fmt.Errorf("limit of card %s: %w", card, err)
	}
	// The debit is one global write, which applies only if the total stays within the limit. The total lasts a day.
	result, err := s.writer.Do(ctx, "INCREX", formatKey(card, "spent"), "BYINT", amount, "UBOUND", limit, "EX", 86400, "ENX").Int64Slice()
	if err != nil {
		return "", err
	}
	total, debited := result[0], result[1]
	if debited != amount {
		return fmt.Sprintf("declined: %d of %d is spent", total, limit), nil
	}
	return fmt.Sprintf("approved: %d of %d is spent", total, limit), nil
}

func runExample(ctx context.Context, shop, issuer site) error {
	card := "example-" + rand.Text() // No real card has this ID.
	purchase := func(amount int64) error {
		decision, err := shop.authorizePurchase(ctx, card, "phone", amount)
		if err == nil {
			fmt.Printf("purchase of %d %s\n", amount, decision)
		}
		return err
	}
	if err := issuer.writer.Set(ctx, formatKey(card, "limit"), 100, 0).Err(); err != nil {
		return err
	}
	for _, amount := range []int64{70, 50} {
		if err := purchase(amount); err != nil {
			return err
		}
	}
	// Once this returns, every read at every site sees the freeze.
	if err := issuer.writer.Set(ctx, formatKey(card, "freeze"), "stolen", 0).Err(); err != nil {
		return err
	}
	return purchase(10)
}

func main() {
	shopAddress := flag.String("shop", "127.0.0.1:7003", "client address of a node at the site that authorizes purchases")
	issuerAddress := flag.String("issuer", "127.0.0.1:7007", "client address of a node at the site that freezes the card")
	flag.Parse()
	if err := runExample(context.Background(), connectToSite(*shopAddress), connectToSite(*issuerAddress)); err != nil {
		log.Fatal(err)
	}
}
