//go:build thirdparty

package compat

// The members in tests/compat use the Java and Python clients, and answer each line with their state. They
// take endpoints, and these variables: VIEWS, prefixes to follow; KEY, to register with a TTL of 8 s;
// ELECTION, to stand in; TLS, a folder of PEM files; AFTER_WARNING, to connect only once those have
// failed to load; in Java PASSWORD, to log in as root; and in Python HOSTS, a file of names.

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tidewater/tests/internal/cluster"
)

// memberState has, as x, the number under the key "x" of the first view.
type memberState struct {
	token, thrown, keys, x int
	silence                time.Duration
}

// memberSite is one node behind a gate, and one member.
type memberSite struct {
	*rig
	admin   *clientv3.Client
	front   *gate
	program program
	member  *process
}

func (p program) site(t *testing.T, flags ...string) *memberSite {
	t.Parallel()
	nodes := cluster.StartT(t, cluster.Config{Size: 1, Flags: flags})
	ctx, cancel := context.WithTimeout(t.Context(), 4*patience)
	t.Cleanup(cancel)
	r := &rig{nodes, t, ctx}
	return &memberSite{rig: r, admin: r.dial(r.Endpoints()...), front: r.gate(0), program: p}
}

func (s *memberSite) join(settings ...string) { s.joinAt(s.front.URL, settings...) }

func (s *memberSite) joinAt(endpoints string, settings ...string) {
	cmd := s.command(s.program[0], slices.Concat(s.program[1:], []string{endpoints})...)
	cmd.Env = append(os.Environ(), settings...)
	s.member = s.start(cmd)
}

func (s *memberSite) state() (state memberState) {
	_, err := fmt.Fprintln(s.member.stdin)
	require.NoError(s.t, err)
	_, err = fmt.Sscan(s.member.line(), &state.token, &state.thrown, &state.keys, &state.x, &state.silence)
	require.NoError(s.t, err)
	state.silence *= time.Millisecond
	return state
}

func (s *memberSite) untilLeading(leads bool) {
	s.until(fmt.Sprint("leading is ", leads), func() bool { return (s.state().token != 0) == leads })
}

func (s *memberSite) untilKeys(count int) {
	s.until(fmt.Sprint("the views have ", count, " keys"), func() bool { return s.state().keys == count })
}

func (s *memberSite) untilMore(kind string, count int) {
	count += s.front.count(kind)
	s.until("more calls: "+kind, func() bool { return s.front.count(kind) >= count })
}

func (s *memberSite) do(op clientv3.Op) clientv3.OpResponse {
	reply, err := s.admin.Do(s.ctx, op)
	require.NoError(s.t, err)
	return reply
}

func (s *memberSite) tidewater(args ...string) {
	s.output(s.command(os.Getenv(cluster.BinaryEnv), append(args, "--endpoints", s.Endpoints()[0])...))
}

func testCandidates(t *testing.T, member program) {
	leading := func(t *testing.T) *memberSite {
		s := member.site(t)
		s.join("KEY=instance", "ELECTION=e")
		s.untilLeading(true)
		return s
	}
	t.Run("deposed while writes are refused", func(t *testing.T) {
		s := leading(t)
		s.tidewater("limit", "set", "--prefix", "e/", "--writes", "0")
		s.untilMore("txn", 2)
		s.do(clientv3.OpDelete("e/", clientv3.WithPrefix()))
		s.untilLeading(false)
		s.untilMore("txn", 3)
		s.tidewater("limit", "set", "--prefix", "e/", "--writes", "1000")
		s.untilLeading(true)
		require.Zero(t, s.state().thrown)
	})
	t.Run("renewals alone keep no grant", func(t *testing.T) {
		s := leading(t)
		s.front.set("txn", unanswered)
		s.untilLeading(false)
		s.front.set("txn", nil)
		s.untilLeading(true)
	})
	t.Run("slow link", func(t *testing.T) {
		s := leading(t)
		s.front.set(anyKind, answeredAfter(1300*time.Millisecond))
		// So many take longer than the last quick renewal counts.
		s.untilMore("keepalive", 8)
		s.untilLeading(true)
	})
	t.Run("renewal beside a late one", func(t *testing.T) {
		s := member.site(t)
		s.join("KEY=instance")
		var waiting atomic.Int32
		s.front.set("keepalive", func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
			waiting.Add(1)
			defer waiting.Add(-1)
			// On a busy machine the time may run out first. A slow answer then starts another round.
			select {
			case <-r.Context().Done():
			case <-time.After(5 * time.Second):
				passed(w, r, forward)
			}
		})
		s.until("three are out at once", func() bool { return waiting.Load() >= 3 })
	})
	t.Run("bad gateway", func(t *testing.T) {
		s := leading(t)
		s.front.set(anyKind, badGateway)
		s.untilLeading(false)
		s.front.set(anyKind, nil)
		s.untilLeading(true)
		require.Zero(t, s.state().thrown)
	})
	t.Run("plain key", func(t *testing.T) {
		s := member.site(t)
		lease, err := s.admin.Grant(s.ctx, 600)
		require.NoError(t, err)
		s.do(clientv3.OpPut("e/first", "", clientv3.WithLease(lease.ID)))
		s.join("KEY=instance", "ELECTION=e")
		s.until("it waits", func() bool { return s.front.count("watch") > 0 })
		s.do(clientv3.OpPut("e/first", ""))
		s.until("it is told", func() bool { return s.state().thrown > 0 })
		s.do(clientv3.OpDelete("e/first"))
		s.untilLeading(true)
	})
	t.Run("newer instance", func(t *testing.T) {
		s := member.site(t)
		s.join("KEY=instance")
		has := func(key, value string) bool {
			kvs := s.do(clientv3.OpGet(key)).Get().Kvs
			return len(kvs) == 1 && string(kvs[0].Value) == value
		}
		s.until("it registers", func() bool { return has("instance", "member") })
		s.do(clientv3.OpPut("instance", "newer"))
		leases, err := s.admin.Leases(s.ctx)
		require.NoError(t, err)
		for _, lease := range leases.Leases {
			// It may have expired.
			_, _ = s.admin.Revoke(s.ctx, lease.ID)
		}
		s.until("its other key is back", func() bool { return has("instance2", "member") })
		require.True(t, has("instance", "newer"))
		s.do(clientv3.OpDelete("instance"))
		s.until("it registers again", func() bool { return has("instance", "member") })
	})
}

func testViews(t *testing.T, member program) {
	t.Run("large revision", func(t *testing.T) {
		s := member.site(t)
		for n := range 5 {
			s.do(clientv3.OpPut(fmt.Sprint("v/", n, strings.Repeat("k", 1<<20)), ""))
		}
		s.join("VIEWS=v/")
		s.untilKeys(5)
		s.do(clientv3.OpDelete("v/", clientv3.WithPrefix()))
		s.untilKeys(0)
	})
	t.Run("watch that brings nothing", func(t *testing.T) {
		s := member.site(t)
		s.front.set("watch", onlyCreated)
		s.join("VIEWS=v/")
		s.untilKeys(0)
		s.front.set("txn", unanswered)
		s.do(clientv3.OpPut("v/x", "1"))
		s.until("it says that it is stale", func() bool { return s.state().silence > 15*time.Second })
		s.front.set("txn", nil)
		s.untilKeys(1)
	})
	t.Run("healthy watch needs no list", func(t *testing.T) {
		s := member.site(t)
		s.join("VIEWS=v/ w/")
		s.untilKeys(0)
		x := 0
		s.until("a change comes by the watch alone", func() bool {
			lists := s.front.count("txn")
			x++
			s.do(clientv3.OpPut("v/x", strconv.Itoa(x)))
			s.do(clientv3.OpPut("elsewhere", ""))
			written := time.Now()
			s.until("it is known to be current", func() bool { return time.Since(written) > s.state().silence+time.Second })
			require.Equal(t, x, s.state().x)
			return s.front.count("txn") == lists
		})
	})
	t.Run("few streams", func(t *testing.T) {
		s := member.site(t)
		s.front = s.gate(2)
		s.join("VIEWS=a/ b/ c/ d/")
		s.untilKeys(0)
		for _, name := range "abcd" {
			s.do(clientv3.OpPut(string(name)+"/y", ""))
		}
		s.untilKeys(4)
	})
	t.Run("slow list", func(t *testing.T) {
		s := member.site(t)
		s.do(clientv3.OpPut("v/x", "1"))
		s.front.set("txn", answeredAfter(5500*time.Millisecond))
		s.join("VIEWS=v/")
		s.untilKeys(1)
	})
	t.Run("rebuilt cluster", func(t *testing.T) {
		s := member.site(t)
		s.do(clientv3.OpPut("v/old", ""))
		s.join("VIEWS=v/")
		s.untilKeys(1)
		rebuilt := cluster.StartT(t, cluster.Config{Size: 1})
		s.admin = s.dial(rebuilt.Endpoints()...)
		for _, key := range []string{"v/x", "a", "b"} {
			s.do(clientv3.OpPut(key, "1"))
		}
		s.front.leadTo(rebuilt.Nodes()[0])
		s.Nodes()[0].Kill()
		s.until("it has the new key", func() bool { return s.state().x == 1 })
		require.Equal(t, 1, s.state().keys)
	})
	t.Run("silent node is not watched again", func(t *testing.T) {
		s := member.site(t)
		gates, silent := []*gate{s.front, s.gate(0)}, make(chan *gate, 1)
		var first sync.Once
		for _, g := range gates {
			g.set("watch", func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
				meddle := fault(passed)
				first.Do(func() {
					g.set(anyKind, unanswered)
					g.set("watch", nil)
					silent <- g
					meddle = onlyCreated
				})
				meddle(w, r, forward)
			})
		}
		s.joinAt(gates[0].URL+","+gates[1].URL, "VIEWS=v/")
		s.until("it watches", func() bool { return len(silent) == 1 })
		s.do(clientv3.OpPut("v/x", "1"))
		s.untilKeys(1)
		require.Equal(t, 1, (<-silent).count("watch"))
	})
	t.Run("one name for all nodes", func(t *testing.T) {
		s := &memberSite{rig: newRigFor(t, 3, 4*patience), program: member}
		var lines, host, port string
		for _, node := range s.Nodes() {
			host, port, _ = strings.Cut(address(node.ClientURL), ":")
			lines += host + " store.test\n"
		}
		hosts := filepath.Join(t.TempDir(), "hosts")
		require.NoError(t, os.WriteFile(hosts, []byte(lines), 0o600))
		s.joinAt("http://store.test:"+port, "VIEWS=v/", "HOSTS="+hosts, "JAVA_TOOL_OPTIONS=-Djdk.net.hosts.file="+hosts)
		for paused, node := range s.Nodes() {
			s.untilKeys(paused)
			node.Pause()
			others := s.dial(cluster.Endpoints(cluster.Except(s.Nodes(), node))...)
			s.until("a key is put", func() bool {
				_, err := others.Put(s.ctx, "v/"+node.Name, "")
				return err == nil
			})
			s.untilKeys(paused + 1)
			node.Resume()
		}
	})
	t.Run("busy view tells its age", func(t *testing.T) {
		const keys, batch, changes = 40_000, 100, 3000
		s := member.site(t)
		for first := 0; first < keys; first += batch {
			var puts []clientv3.Op
			for n := range batch {
				puts = append(puts, clientv3.OpPut(fmt.Sprintf("v/host-%05d", first+n), ""))
			}
			s.do(clientv3.OpTxn(nil, puts, nil))
		}
		s.join("VIEWS=v/")
		s.untilKeys(keys)
		var written []time.Time
		isComplete := func() bool {
			asked, state := time.Now(), s.state()
			if state.x < len(written) {
				lacked := asked.Sub(written[state.x])
				require.LessOrEqual(t, lacked, state.silence+time.Millisecond, "the oldest change that it lacks")
			}
			return state.x == changes
		}
		// A slow disk makes for fewer changes, but for the last.
		for began := time.Now(); len(written) < changes-1 && time.Since(began) < 10*time.Second; {
			s.do(clientv3.OpPut("v/x", strconv.Itoa(len(written)+1)))
			if written = append(written, time.Now()); len(written)%100 == 0 {
				isComplete()
			}
		}
		s.do(clientv3.OpPut("v/x", strconv.Itoa(changes)))
		s.until("it catches up", isComplete)
	})
}

func TestPythonMembers(t *testing.T) {
	python := program{tool("python/bin/python"), "-B"}
	member := append(slices.Clone(python), "../../compat/python/member.py")
	testCandidates(t, member)
	testViews(t, member)
	testCertificates(t, member)
	t.Run("deposal stays", func(t *testing.T) {
		r := &rig{t: t, ctx: t.Context()}
		r.output(r.command(python[0], append(python[1:], "../../compat/python/deposal.py")...))
	})
}

func testCertificates(t *testing.T, member program) {
	// A folder maps each file's name to the files that it is joined from.
	type folder map[string][]string
	plain := func(files cluster.Credentials) folder {
		return folder{"ca.pem": {files.CA}, "cert.pem": {files.Cert}, "key.pem": {files.Key}}
	}
	combined := func(ca string, parts ...string) folder {
		return folder{"ca.pem": {ca}, "cert.pem": parts, "key.pem": parts}
	}
	// The member starts with the first folder, gets the changes, and must then lead.
	run := func(name string, plan func(good, stranger cluster.Credentials) (first, changes folder), settings ...string) {
		t.Run(name, func(t *testing.T) {
			s := &memberSite{rig: newRigFor(t, 1, 4*patience), program: member}
			dir := t.TempDir()
			install := func(files folder) {
				for name, parts := range files {
					var text []byte
					for _, part := range parts {
						more, err := os.ReadFile(part)
						require.NoError(t, err)
						text = append(text, more...)
					}
					path := filepath.Join(dir, name)
					require.NoError(t, os.WriteFile(path+".new", text, 0o600))
					require.NoError(t, os.Rename(path+".new", path))
				}
			}
			stranger, err := cluster.Certify(t.TempDir())
			require.NoError(t, err)
			first, changes := plan(s.secure(), stranger)
			install(first)
			s.joinAt(s.Endpoints()[0], append(settings, "TLS="+dir, "KEY=instance", "ELECTION=e")...)
			require.Equal(t, "loaded", s.member.line())
			install(changes)
			s.untilLeading(true)
		})
	}
	run("certificates renewed in place", func(good, stranger cluster.Credentials) (folder, folder) {
		return plain(stranger), plain(good)
	})
	run("certificates and keys in one file", func(good, stranger cluster.Credentials) (folder, folder) {
		return combined(stranger.CA, stranger.Cert, stranger.Key), combined(good.CA, good.Key, good.Cert)
	})
	for _, name := range []string{"ca.pem", "cert.pem", "key.pem"} {
		run("certificates outlast an empty "+name, func(good, _ cluster.Credentials) (folder, folder) {
			return plain(good), folder{name: nil}
		}, "AFTER_WARNING=1")
	}
	run("certificates outlast half a renewal", func(good, stranger cluster.Credentials) (folder, folder) {
		return plain(good), folder{"cert.pem": {stranger.Cert}}
	}, "AFTER_WARNING=1")
}

func TestJavaMembers(t *testing.T) {
	member := program{"java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "--class-path", javaClassPath(), "Member"}
	testCandidates(t, member)
	testViews(t, member)

	testCertificates(t, member)

	t.Run("late renewal is heard out", func(t *testing.T) {
		s := member.site(t)
		s.join("KEY=instance")
		var renewals, waiting atomic.Int32
		var overlapped atomic.Bool
		s.front.set("keepalive", func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
			if renewals.Add(1)%2 == 1 {
				waiting.Add(1)
				defer waiting.Add(-1)
				<-r.Context().Done()
				return
			}
			overlapped.CompareAndSwap(false, waiting.Load() > 0)
			passed(w, r, forward)
		})
		s.until("one is still awaited as it is repeated", overlapped.Load)
	})

	withLogin := func(t *testing.T) *memberSite {
		s := member.site(t, "--auth-token=jwt,ttl=5s")
		_, err := s.admin.UserAdd(s.ctx, "root", "secret")
		require.NoError(t, err)
		_, err = s.admin.UserGrantRole(s.ctx, "root", "root")
		require.NoError(t, err)
		_, err = s.admin.AuthEnable(s.ctx)
		require.NoError(t, err)
		return s
	}
	t.Run("session outlasts its tokens", func(t *testing.T) {
		s := withLogin(t)
		s.join("PASSWORD=secret", "KEY=instance")
		s.untilMore("authenticate", 3)
		s.untilMore("keepalive", 2)
	})
	t.Run("leader outlasts its tokens and failed logins", func(t *testing.T) {
		s := withLogin(t)
		s.join("PASSWORD=secret", "KEY=instance", "ELECTION=e")
		s.untilLeading(true)
		s.untilMore("authenticate", 2)
		s.front.set("authenticate", badGateway)
		s.untilLeading(false)
		s.front.set("authenticate", nil)
		s.untilLeading(true)
		require.Zero(t, s.state().thrown)
	})
	t.Run("wrong password", func(t *testing.T) {
		s := withLogin(t)
		s.join("PASSWORD=wrong", "KEY=instance")
		require.Error(t, s.member.Wait())
		require.NoError(t, s.ctx.Err(), "it gave up by itself")
	})
}
