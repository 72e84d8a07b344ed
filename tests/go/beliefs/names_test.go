//go:build thirdparty

package beliefs

// These scenarios need root, for a name server's port and a member's own /etc/resolv.conf.

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/dns/dnsmessage"

	"tidewater/tests/internal/cluster"
)

// nameServer gives every name the same addresses, and fails while it has none.
type nameServer struct {
	mu    sync.Mutex
	nodes []*cluster.Node
}

func (n *nameServer) name(nodes ...*cluster.Node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.nodes = nodes
}

func (n *nameServer) goDown() { n.name() }

func addressOf(node *cluster.Node) netip.AddrPort {
	return netip.MustParseAddrPort(cluster.Address(node.ClientURL))
}

func (n *nameServer) answer(query []byte) []byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	var message dnsmessage.Message
	if message.Unpack(query) != nil || len(message.Questions) != 1 {
		return nil
	}
	message.Response, message.RecursionAvailable, message.Additionals = true, true, nil
	if len(n.nodes) == 0 {
		message.RCode = dnsmessage.RCodeServerFailure
	}
	for _, node := range n.nodes {
		if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
			message.Answers = append(message.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
				Body:   &dnsmessage.AResource{A: addressOf(node).Addr().As4()},
			})
		}
	}
	packed, _ := message.Pack()
	return packed
}

// joinByName starts a member whose one endpoint is a name for these nodes.
func (s *memberSite) joinByName(nodes []*cluster.Node, settings ...string) *nameServer {
	names, first := &nameServer{nodes: nodes}, addressOf(s.Nodes()[0])
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(first.Addr(), 53)))
	require.NoError(s.t, err)
	s.t.Cleanup(func() { socket.Close() })
	go func() {
		query := make([]byte, 1500)
		for n, from, err := socket.ReadFrom(query); err == nil; n, from, err = socket.ReadFrom(query) {
			_, _ = socket.WriteTo(names.answer(query[:n]), from)
		}
	}()
	etc := s.t.TempDir()
	require.NoError(s.t, errors.Join(
		os.WriteFile(filepath.Join(etc, "resolv.conf"), []byte("nameserver "+first.Addr().String()+"\n"), 0o644),
		os.WriteFile(filepath.Join(etc, "nsswitch.conf"), []byte("hosts: files dns\n"), 0o644)))
	const mounts = `for file in "$0"/*; do mount --bind "$file" "/etc/${file##*/}" || exit; done; exec "$@"`
	endpoint := strings.Replace(s.Nodes()[0].ClientURL, first.Addr().String(), "store.test", 1)
	s.member = s.start(slices.Concat([]string{"unshare", "--mount", "sh", "-c", mounts, etc}, s.client.playing("member", endpoint)), settings...)
	s.untilDone("get")
	return names
}

func (s *memberSite) untilDone(call string) {
	s.until("its "+call+" is done", func() bool { return s.member.ask(call) == "done" })
}

func (s *memberSite) hasKeys(node *cluster.Node) bool {
	reply, err := s.dial(node.ClientURL).Get(s.ctx, "", clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(s.t, err)
	return reply.Count > 0
}

func (r *rig) requireLogins(password string) {
	admin := r.dial(r.Endpoints()...)
	_, role := admin.RoleAdd(r.ctx, "root")
	_, user := admin.UserAdd(r.ctx, "root", password)
	_, grant := admin.UserGrantRole(r.ctx, "root", "root")
	_, enable := admin.AuthEnable(r.ctx)
	require.NoError(r.t, errors.Join(role, user, grant, enable))
}

func TestRuleOfNames(t *testing.T) {
	t.Parallel()
	site := func(t *testing.T, member client, size int) *memberSite {
		return &memberSite{rig: newRig(t, cluster.Config{Size: size}, 4*patience), client: member}
	}
	checking := func(name string, play func(t *testing.T, member client)) {
		scenario(t, name, func(t *testing.T, member client) {
			play(t, member)
		})
	}
	scenario(t, "one name for all nodes", func(t *testing.T, member client) {
		s := site(t, member, 3)
		s.joinByName(s.Nodes(), "VIEWS=v/")
		s.followPastEachPause()
	})
	checking("nodes outlast their name server", func(t *testing.T, member client) {
		s := site(t, member, 3)
		s.joinByName(s.Nodes(), "VIEWS=v/").goDown()
		s.followPastEachPause()
	})
	for name, isDown := range map[string]bool{"address that its name has left": false, "stranger while the name server is down": true} {
		checking(name, func(t *testing.T, member client) {
			s := site(t, member, 1)
			own, stranger := s.Nodes()[0], cluster.StartT(t, cluster.Config{Size: 1}).Nodes()[0]
			stranger.Kill()
			names := s.joinByName([]*cluster.Node{own, stranger}, "KEY=instance")
			if names.name(own); isDown {
				names.goDown()
			}
			require.NoError(t, errors.Join(stranger.Start(), stranger.WaitReady(s.ctx)))
			own.Kill()
			require.Equal(t, "failed", s.member.ask("get"), "another cluster answered its read")
			require.NotEqual(t, "done", s.member.ask("put"))
			require.False(t, s.hasKeys(stranger))

			require.NoError(t, own.Start())
			s.untilDone("put")
			require.False(t, s.hasKeys(stranger))

			// Nothing but the name kept it from the other cluster.
			names.name(stranger)
			own.Kill()
			s.untilDone("put")
			require.True(t, s.hasKeys(stranger))
		})
	}
	t.Run("java/name in a hosts file of its own", func(t *testing.T) {
		s := site(t, "java", 1)
		own, stranger := s.Nodes()[0], cluster.StartT(t, cluster.Config{Size: 1}).Nodes()[0]
		hosts := filepath.Join(t.TempDir(), "hosts")
		name := func(node *cluster.Node) {
			require.NoError(t, os.WriteFile(hosts, []byte(addressOf(node).Addr().String()+" other store.test # moves\n"), 0o644))
		}
		name(own)
		endpoint := strings.Replace(own.ClientURL, addressOf(own).Addr().String(), "store.test", 1)
		s.joinAt(endpoint, "JAVA_TOOL_OPTIONS=-Dsun.net.inetaddr.ttl=1 -Djdk.net.hosts.file="+hosts)
		s.untilDone("get")
		name(stranger)
		own.Kill()
		s.untilDone("put")
		require.True(t, s.hasKeys(stranger))
	})
	checking("stranger that rejects the login", func(t *testing.T, member client) {
		s := site(t, member, 1)
		other := &rig{cluster.StartT(t, cluster.Config{Size: 1}), t, s.ctx}
		s.requireLogins("own")
		other.requireLogins("other")
		own, stranger := s.Nodes()[0], other.Nodes()[0]
		stranger.Kill()
		s.joinByName([]*cluster.Node{own, stranger}, "PASSWORD=own").goDown()
		require.NoError(t, stranger.Start())
		own.Kill()
		require.Equal(t, "failed", s.member.ask("get"))
		require.NoError(t, own.Start())
		s.untilDone("put")
	})
	checking("successor while the name server is down", func(t *testing.T, member client) {
		s := site(t, member, 1)
		own := s.Nodes()[0]
		successor, err := s.StartSuccessor(s.ctx)
		require.NoError(t, err)
		successor.Kill()
		s.joinByName([]*cluster.Node{own, successor}).goDown()
		own.Kill()
		require.NoError(t, successor.Start())
		s.untilDone("put")
	})
}
