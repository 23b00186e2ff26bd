package main

import (
	"context"
	_ "embed"
	"fmt"
	"time"

	"github.com/leasekv/leasekv/client"
)

// idRetention is how long a repeat of a purchase gets the first result.
const idRetention = 24 * time.Hour

//go:embed purchase.lua
var purchaseSource string

var purchaseScript = client.NewScript(purchaseSource)

// site is the client of the applications at one site.
type site struct{ *client.Client }

// formatKey puts the card in a hash tag, so that one command uses its keys atomically.
func formatKey(card, name string) string { return "{card:" + card + "}:" + name }

// purchase is a terminal's request. A terminal that repeats it, at any site, sends the same fields.
type purchase struct {
	id, card, token string
	amount          uint32
	// time selects the day whose limit applies, and must come from a trusted clock: the script checks only its month.
	time time.Time
}

// getTotalsKey returns the hash with the total of the purchase's UTC month, and of each of its days.
func (p purchase) getTotalsKey() string {
	return formatKey(p.card, "spent:"+p.time.UTC().Format("2006-01"))
}

// authorization is the answer to a purchase. The totals include the purchase if it is approved.
type authorization struct {
	decision                 string
	dailyTotal, monthlyTotal int64
}

func (a authorization) isApproved() bool { return a.decision == "approved" }

func (a authorization) String() string {
	if !a.isApproved() {
		return a.decision
	}
	return fmt.Sprintf("approved: %d spent that day, %d that month", a.dailyTotal, a.monthlyTotal)
}

func (s site) setLimits(ctx context.Context, card string, dailyLimit, monthlyLimit int64) error {
	_, err := s.SetFields(ctx, formatKey(card, "limits"), map[string][]byte{"daily": fmt.Append(nil, dailyLimit), "monthly": fmt.Append(nil, monthlyLimit)})
	return err
}

// authorizePurchase debits at most once for each ID, so after any error the terminal can send the purchase again.
func (s site) authorizePurchase(ctx context.Context, p purchase) (authorization, error) {
	freezeKey, revocationKey, idKey := formatKey(p.card, "freeze"), formatKey(p.card, "revoked:"+p.token), formatKey(p.card, "purchase:"+p.id)
	// The check is one local, linearizable read. It declines a stolen card without a write.
	switch values, err := s.GetMany(ctx, idKey, freezeKey, revocationKey); {
	case err != nil:
		return authorization{}, err
	case values[0] != nil: // An earlier attempt has stored its result, which the write returns.
	case values[1] != nil:
		return authorization{decision: "declined: the card is frozen"}, nil
	case values[2] != nil:
		return authorization{decision: "declined: the token is revoked"}, nil
	}
	// The debit is one global write. Its script checks again, so no purchase follows a freeze.
	year, month, day := p.time.UTC().Date()
	startsAt := time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
	expiresAt := startsAt.AddDate(0, 2, 0)
	debit := purchaseScript.NewCall([]string{freezeKey, revocationKey, formatKey(p.card, "limits"), p.getTotalsKey()},
		fmt.Sprint(day), fmt.Sprint(p.amount), fmt.Sprint(startsAt.Unix()), fmt.Sprint(expiresAt.Unix()))
	result, err := s.RunCommand(ctx, debit.WithID(idKey, idRetention))
	if err != nil {
		return authorization{}, fmt.Errorf("debit of purchase %s: %w", p.id, err)
	}
	return authorization{string(result.Elements[0].Value), result.Elements[1].Integer, result.Elements[2].Integer}, nil
}
