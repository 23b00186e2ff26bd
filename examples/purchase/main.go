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

	"github.com/leasekv/leasekv/client"
)

// site is the client of the applications at one site.
type site struct{ *client.Client }

// formatKey puts the card in a hash tag, so that one command reads its keys atomically.
func formatKey(card, field string) string { return "{card:" + card + "}:" + field }

// purchase is a terminal's request. A terminal that repeats it, at any site, sends the same fields.
type purchase struct {
	id, card, token string
	amount          int64
	time            time.Time
}

const day = 24 * time.Hour

// debitCard adds the amount to the total of the purchase's UTC day, if that stays within limit. The ID makes every
// repeat within a day return the first result, so after any error the terminal can send the purchase again.
func (s site) debitCard(ctx context.Context, p purchase, limit int64) (total, debited int64, err error) {
	// Each day has its own total, so the limit resets at midnight. An old total expires once nothing can repeat.
	totalKey, expiresAt := formatKey(p.card, "spent:"+p.time.UTC().Format(time.DateOnly)), p.time.Add(2*day).Unix()
	debit := client.NewCommand("INCREX", totalKey, "BYINT", fmt.Sprint(p.amount), "UBOUND", fmt.Sprint(limit), "EXAT", fmt.Sprint(expiresAt), "ENX")
	result, err := s.RunCommand(ctx, debit.WithID(formatKey(p.card, "purchase:"+p.id), day))
	if err != nil {
		return 0, 0, fmt.Errorf("debit of purchase %s: %w", p.id, err)
	}
	return result.Elements[0].Integer, result.Elements[1].Integer, nil
}

// authorizePurchase returns the decision. Calling it again for the same purchase never debits twice, and
// fails if the limit has changed meanwhile.
func (s site) authorizePurchase(ctx context.Context, p purchase) (string, error) {
	// The check is one local, linearizable read.
	values, err := s.GetMany(ctx, formatKey(p.card, "freeze"), formatKey(p.card, "revoked:"+p.token), formatKey(p.card, "limit"))
	if err != nil {
		return "", err
	}
	if isFrozen, isRevoked := values[0] != nil, values[1] != nil; isFrozen || isRevoked {
		// A purchase that was debited earlier has a stored result, which debitCard returns.
		switch storedResult, err := s.Get(ctx, formatKey(p.card, "purchase:"+p.id)); {
		case err != nil:
			return "", err
		case storedResult == nil && isFrozen:
			return "declined: the card is frozen", nil
		case storedResult == nil:
			return "declined: the token is revoked", nil
		}
	}
	limit, err := strconv.ParseInt(string(values[2]), 10, 64)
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
	if err := issuer.Set(ctx, formatKey(card, "limit"), []byte("100"), 0); err != nil {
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
	if err := issuer.Set(ctx, formatKey(card, "freeze"), []byte("stolen"), 0); err != nil {
		return err
	}
	if err := sendPurchase("third", 10); err != nil {
		return err
	}
	return sendPurchase("first", 70) // A late repeat still gets its first result.
}

// connectToSite needs one address, from which the client learns the others. A real application sets Options.ConfigPath.
func connectToSite(address string) site {
	connected, err := client.Connect(context.Background(), client.Options{Addresses: []string{address}})
	if err != nil {
		log.Fatal(err)
	}
	return site{connected}
}

func main() {
	shopAddress := flag.String("shop", "127.0.0.1:7003", "client address of a node at the site that authorizes purchases")
	issuerAddress := flag.String("issuer", "127.0.0.1:7007", "client address of a node at the site that freezes the card")
	flag.Parse()
	shop, issuer := connectToSite(*shopAddress), connectToSite(*issuerAddress)
	defer shop.Close()
	defer issuer.Close()
	if err := runExample(context.Background(), shop, issuer); err != nil {
		log.Fatal(err)
	}
}
