//go:build thirdparty

package beliefs

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// With PATIENT, a member's views are patient.
func TestRuleOfPatientViews(t *testing.T) {
	t.Parallel()
	scenario(t, "only a patient view's stream may wait", func(t *testing.T, member client) {
		s := member.site(t)
		var patient, prompt atomic.Int64
		count := func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
			if r.Header.Get("tidewater-patient") == "1" {
				patient.Add(1)
			} else {
				prompt.Add(1)
			}
			forward.ServeHTTP(w, r)
		}
		s.front.set("watch", count)
		s.join("VIEWS=v/", "KEY=instance", "ELECTION=e", "PATIENT=1")
		s.until("its views and its keys have a stream each", func() bool { return patient.Load() > 0 && prompt.Load() > 0 })
		s.do(clientv3.OpPut("v/x", "1"))
		written := time.Now()
		s.until("it is known to be current", func() bool { return time.Since(written) > s.state().silence+time.Second })
		require.Equal(t, 1, s.state().x)

		s.member.kill()
		s.front = s.gate(0)
		s.front.set("watch", count)
		before := patient.Load()
		s.join("VIEWS=v/")
		s.untilKeys(1)
		s.do(clientv3.OpPut("v/y", ""))
		s.untilKeys(2)
		require.Equal(t, before, patient.Load(), "a view was patient unasked")
	})
}
