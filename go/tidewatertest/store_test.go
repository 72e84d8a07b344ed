package tidewatertest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewater"
	"tidewater/tidewatertest"
)

func TestAnExpiredSessionLosesItsLock(t *testing.T) {
	client := tidewatertest.Start(t).Client(t)
	session, err := client.NewSession(t.Context(), time.Minute)
	require.NoError(t, err)
	lock, err := session.Lock(t.Context(), "lock")
	require.NoError(t, err)

	require.NoError(t, tidewatertest.Expire(t.Context(), client, session))
	<-lock.Context().Done()
	require.ErrorIs(t, lock.Err(), tidewater.ErrFenced)
}

func TestAMissingCommandIsNamed(t *testing.T) {
	t.Setenv("TIDEWATER_BIN", "./missing")
	_, err := tidewatertest.Launch()
	require.ErrorContains(t, err, "TIDEWATER_BIN")
}
