package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/leasekv/leasekv/client"
)

// One site freezes a card, and the next check at another site sees that.
func Example() {
	ctx := context.Background()
	issuer, err := client.Connect(ctx, client.Options{ConfigPath: configPath}) // The path of cluster.toml.
	if err != nil {
		log.Fatal(err)
	}
	defer issuer.Close()
	shop, err := client.Connect(ctx, client.Options{ConfigPath: configPath, Site: "edge", UserName: "edge-reader"})
	if err != nil {
		log.Fatal(err)
	}
	defer shop.Close()

	if err := issuer.Set(ctx, "{card:7}:freeze", []byte("stolen"), 0); err != nil {
		log.Fatal(err)
	}
	values, err := shop.GetMany(ctx, "{card:7}:freeze", "{card:7}:revoked:phone")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("frozen:", values[0] != nil, "revoked:", values[1] != nil)
	// Output: frozen: true revoked: false
}

// A terminal sends a purchase twice, and the card is debited once.
func ExampleCommand_WithID() {
	ctx := context.Background()
	store, err := client.Connect(ctx, client.Options{ConfigPath: configPath})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	debit := client.NewIncrement("{card:8}:spent", 70).WithID("{card:8}:purchase:8841", 24*time.Hour)
	for range 2 {
		switch result, err := store.RunCommand(ctx, debit); {
		case errors.Is(err, client.ErrUncertain):
			fmt.Println("send the purchase again to learn the outcome")
		case err != nil:
			fmt.Println("this attempt debited nothing:", err)
		default:
			fmt.Println("spent:", result.Integer)
		}
	}
	// Output:
	// spent: 70
	// spent: 70
}

func ExampleClient_RunPipeline() {
	ctx := context.Background()
	store, err := client.Connect(ctx, client.Options{ConfigPath: configPath})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	results, err := store.RunPipeline(ctx,
		client.NewSet("{card:1}:limit", []byte("100"), 0),
		client.NewSet("{card:2}:limit", []byte("250"), 0),
		client.NewGet("{card:2}:limit"),
		client.NewCommand("STRLEN", "{card:1}:limit"))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(string(results[2].Value), results[3].Integer)
	// Output: 250 3
}

// The limit is raised only if the card is not frozen at that instant.
func ExampleClient_RunWatchedTransaction() {
	ctx := context.Background()
	store, err := client.Connect(ctx, client.Options{ConfigPath: configPath})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	_, err = store.RunWatchedTransaction(ctx, []string{"{card:9}:freeze"}, func() ([]client.Command, error) {
		reason, err := store.Get(ctx, "{card:9}:freeze")
		if reason != nil {
			return nil, fmt.Errorf("the card is frozen: %s", reason)
		}
		return []client.Command{client.NewSet("{card:9}:limit", []byte("500"), 0)}, err
	})
	fmt.Println("raised:", err == nil, "conflict:", errors.Is(err, client.ErrConflict))
	// Output: raised: true conflict: false
}

func ExampleClient_FollowChanges() {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	store, err := client.Connect(ctx, client.Options{ConfigPath: configPath})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	cursor, err := store.GetCursor(ctx)
	if err == nil {
		err = store.Set(ctx, "{card:10}:freeze", []byte("lost"), 0)
	}
	if err == nil {
		err = store.FollowChanges(ctx, cursor, client.ChangeConsumer{Pattern: "*:freeze", HandleChanges: func(changes []client.Change) error {
			fmt.Printf("%s set %s to %s\n", changes[0].UserName, changes[0].Key, changes[0].Value)
			stop()
			return nil
		}})
	}
	fmt.Println(err)
	// Output:
	// app set {card:10}:freeze to lost
	// context canceled
}
