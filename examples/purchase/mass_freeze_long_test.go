//go:build long

package main

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
)

func TestMassFreezeOutlastsItsNode(t *testing.T) {
	cluster, sites := startSites(t)
	issuerNode := cluster.Nodes[len(cluster.Nodes)-1]
	issuer, err := client.Connect(t.Context(), client.Options{ConfigPath: cluster.GetConfigPath(), Site: issuerNode.Site, IsLowPriority: true})
	require.NoError(t, err)
	defer issuer.Close()
	var cards, keys []string
	for number := range 5000 {
		cards, keys = append(cards, fmt.Sprint(number)), append(keys, formatKey(fmt.Sprint(number), "freeze"))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	killed := make(chan error, 1)
	time.AfterFunc(500*time.Millisecond, func() { killed <- cluster.KillNode(ctx, issuerNode.Name) })
	require.NoError(t, site{issuer}.freezeCards(ctx, cards, "breach"))
	require.NoError(t, <-killed)
	values, err := sites[0].GetMany(ctx, keys...)
	require.NoError(t, err)
	require.Equal(t, slices.Repeat([][]byte{[]byte("breach")}, len(cards)), values)
}
