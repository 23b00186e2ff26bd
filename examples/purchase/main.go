// Command purchase authorizes purchases at one site while another site freezes the card.
//
// Start a cluster with "leasekv dev", and then run "go run ./examples/purchase".
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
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
