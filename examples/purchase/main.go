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
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

// site has separate connection pools, so that a read never waits for a connection that a write occupies.
type site struct{ reader, writer *redis.ClusterClient }

// connectToSite needs one address because each site of "leasekv dev" has one node. For a larger site, put the cluster
// client ports of at least two nodes into Addrs.
func connectToSite(address string) site {
	connect := func(timeout time.Duration, retryCount int) *redis.ClusterClient {
		return redis.NewClusterClient(&redis.ClusterOptions{
			Addrs: []string{address}, ReadTimeout: timeout, MaxRedirects: retryCount, ClusterStateReloadInterval: time.Second,
		})
	}
	// The server answers within 4 s. A resent write could be applied twice, so only debitCard resends.
	return site{reader: connect(time.Second, 3), writer: connect(5*time.Second, -1)}
}

// formatKey puts the card in a hash tag, so that one command reads its keys atomically.
func formatKey(card, field string) string { return "{card:" + card + "}:" + field }

// purchase is a terminal's request. A terminal that repeats it, at any site, sends the same fields.
type purchase struct {
	id, card, token string
	amount          int64
	time            time.Time
}

const (
	day             = 24 * time.Hour
	maxAttemptCount = 5
	retryDelay      = 500 * time.Millisecond
)

// debitCard adds the amount to the total of the purchase's UTC day, if that stays within limit. ONCE makes every
// repeat within a day return the first result, so an attempt with an unknown outcome is simply sent again.
func (s site) debitCard(ctx context.Context, p purchase, limit int64) (total, debited int64, err error) {
	// Each day has its own total, so the limit resets at midnight. An old total expires once nothing can repeat.
	totalKey, expiresAt := formatKey(p.card, "spent:"+p.time.UTC().Format(time.DateOnly)), p.time.Add(2*day).Unix()
	for attemptCount := 1; ; attemptCount++ {
		result, err := s.writer.Do(ctx, "ONCE", formatKey(p.card, "purchase:"+p.id), int(day.Seconds()),
			"INCREX", totalKey, "BYINT", p.amount, "UBOUND", limit, "EXAT", expiresAt, "ENX").Int64Slice()
		if err == nil {
			return result[0], result[1], nil
		}
		if attemptCount == maxAttemptCount || strings.HasPrefix(err.Error(), "ERR ") {
			return 0, 0, fmt.Errorf("debit of purchase %s, which may have been applied: %w", p.id, err)
		}
		time.Sleep(retryDelay)
	}
}

// authorizePurchase returns the decision. Calling it again for the same purchase never debits twice, and
// fails if the limit has changed meanwhile.
func (s site) authorizePurchase(ctx context.Context, p purchase) (string, error) {
	// The check is one local, linearizable read.
	values, err := s.reader.MGet(ctx, formatKey(p.card, "freeze"), formatKey(p.card, "revoked:"+p.token), formatKey(p.card, "limit")).Result()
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
		return "", fmt.Errorf("limit of card %s: %w", p.card, err)
	}
	// The debit is one global write.
	total, debited, err := s.debitCard(ctx, p, limit)
	if err != nil {
		return "", err
	}
	if debited != p.amount {
		return fmt.Sprintf("declined: %d of %d is spent", total, limit), nil
	}
	return fmt.Sprintf("approved: %d of %d is spent", total, limit), nil
}

func runExample(ctx context.Context, shop, issuer site) error {
	card := "example-" + rand.Text() // No real card has this ID.
	now := time.Now()
	sendPurchase := func(id string, amount int64) error {
		decision, err := shop.authorizePurchase(ctx, purchase{id: id, card: card, token: "phone", amount: amount, time: now})
		if err == nil {
			fmt.Printf("purchase of %d %s\n", amount, decision)
		}
		return err
	}
	if err := issuer.writer.Set(ctx, formatKey(card, "limit"), 100, 0).Err(); err != nil {
		return err
	}
	if err := sendPurchase("first", 70); err != nil {
		return err
	}
	// The terminal has missed the reply, and its repeat reaches another site.
	decision, err := issuer.authorizePurchase(ctx, purchase{id: "first", card: card, token: "phone", amount: 70, time: now})
	if err != nil {
		return err
	}
	fmt.Println("its repeat at another site", decision)
	if err := sendPurchase("second", 50); err != nil {
		return err
	}
	// Once this returns, every read at every site sees the freeze.
	if err := issuer.writer.Set(ctx, formatKey(card, "freeze"), "stolen", 0).Err(); err != nil {
		return err
	}
	return sendPurchase("third", 10)
}

func main() {
	shopAddress := flag.String("shop", "127.0.0.1:7003", "client address of a node at the site that authorizes purchases")
	issuerAddress := flag.String("issuer", "127.0.0.1:7007", "client address of a node at the site that freezes the card")
	flag.Parse()
	if err := runExample(context.Background(), connectToSite(*shopAddress), connectToSite(*issuerAddress)); err != nil {
		log.Fatal(err)
	}
}
