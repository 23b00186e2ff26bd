// Command purchase authorizes purchases at one site while another site freezes the card.
//
// Start a cluster with "leasekv dev", and then run "go run ./examples/purchase". With -freeze-file, it freezes the
// cards whose IDs that file lists instead.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/leasekv/leasekv/client"
)

func runExample(ctx context.Context, shop, issuer site) (err error) {
	card := "example-" + rand.Text() // No real card has this ID.
	year, month, _ := time.Now().UTC().Date()
	sendPurchase := func(receiver site, id string, day int, amount uint32) {
		p := purchase{id: id, card: card, token: "phone", amount: amount, time: time.Date(year, month, day, 12, 0, 0, 0, time.UTC)}
		if answer, purchaseError := receiver.authorizePurchase(ctx, p); purchaseError != nil {
			err = errors.Join(err, purchaseError)
		} else {
			fmt.Printf("%s for %d on day %d is %v\n", id, amount, day, answer)
		}
	}
	if err := issuer.setLimits(ctx, card, 100, 150); err != nil {
		return err
	}
	sendPurchase(shop, "coat", 1, 70)
	sendPurchase(issuer, "coat", 1, 70) // The terminal has missed the reply, and its repeat reaches another site.
	sendPurchase(shop, "lamp", 1, 50)
	sendPurchase(shop, "desk", 2, 90)
	sendPurchase(shop, "book", 2, 20)
	// Once this returns, every read at every site sees the freeze.
	if err := issuer.Set(ctx, formatKey(card, "freeze"), []byte("stolen"), 0); err != nil {
		return err
	}
	sendPurchase(shop, "hat", 2, 10)
	sendPurchase(shop, "coat", 1, 70) // A late repeat still gets its first result.
	return err
}

func runMassFreeze(address, cardsPath string) error {
	content, err := os.ReadFile(cardsPath)
	if err != nil {
		return err
	}
	issuer := connectToSite(address, true)
	defer issuer.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	cards, startTime := strings.Fields(string(content)), time.Now()
	if err := issuer.freezeCards(ctx, cards, "breach"); err != nil {
		return err
	}
	fmt.Printf("%d cards are frozen after %.1f s\n", len(cards), time.Since(startTime).Seconds())
	return nil
}

// connectToSite needs one address, from which the client learns the others. A real application sets Options.ConfigPath.
func connectToSite(address string, isLowPriority bool) site {
	connected, err := client.Connect(context.Background(), client.Options{Addresses: []string{address}, IsLowPriority: isLowPriority})
	if err != nil {
		log.Fatal(err)
	}
	return site{connected}
}

func main() {
	shopAddress := flag.String("shop", "127.0.0.1:7003", "client address of a node at the site that authorizes purchases")
	issuerAddress := flag.String("issuer", "127.0.0.1:7007", "client address of a node at the site that freezes the card")
	cardsPath := flag.String("freeze-file", "", "freeze the cards whose IDs this file lists, one on each line")
	flag.Parse()
	if *cardsPath != "" {
		if err := runMassFreeze(*issuerAddress, *cardsPath); err != nil {
			log.Fatal(err)
		}
		return
	}
	shop, issuer := connectToSite(*shopAddress, false), connectToSite(*issuerAddress, false)
	defer shop.Close()
	defer issuer.Close()
	if err := runExample(context.Background(), shop, issuer); err != nil {
		log.Fatal(err)
	}
}
