package module

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater"
)

func TestClientNeverGoesBackFromASuccessor(t *testing.T) {
	skipOnEtcd(t, "etcd's restore records no predecessor")
	s := start(t, 1)
	old, successor := s.Nodes()[0], must(s.StartSuccessor(s.ctx))
	old.Kill()
	log, logger := s.newLog()
	client := s.client(tidewater.Config{Logger: logger})
	must(client.Put(s.ctx, "where", "successor"))
	successor.Kill()
	require.NoError(t, old.Start())
	s.put("where", "old")

	s.until("the old cluster has refused the client", func() bool {
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		_, err := client.Put(ctx, "stray", "")
		require.Error(t, err)
		return errors.Is(err, tidewater.ErrUnavailable) && strings.Contains(log.String(), "superseded")
	})
	require.Zero(t, s.list("stray").Count)

	require.NoError(t, successor.Start())
	require.Equal(t, "successor", string(must(client.Get(s.ctx, "where")).Kvs[0].Value))
}
