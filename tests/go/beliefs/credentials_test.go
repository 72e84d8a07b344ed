//go:build thirdparty

package beliefs

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewater/tests/internal/cluster"
)

func TestRuleOfCertificates(t *testing.T) {
	t.Parallel()
	// A folder maps each file's name to the files that it is joined from.
	type folder map[string][]string
	plain := func(files cluster.Credentials) folder {
		return folder{"ca.pem": {files.CA}, "cert.pem": {files.Cert}, "key.pem": {files.Key}}
	}
	combined := func(ca string, parts ...string) folder {
		return folder{"ca.pem": {ca}, "cert.pem": parts, "key.pem": parts}
	}
	// The member starts with the first folder, gets the changes, and must then lead.
	type plan func(good, stranger cluster.Credentials) (first, changes folder)
	runWith := func(key crypto.Signer, name string, plan plan, settings ...string) {
		scenario(t, name, func(t *testing.T, member client) {
			s := &memberSite{rig: newRig(t, cluster.Config{Size: 1, Key: key}, 4*patience), client: member}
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
			first, changes := plan(s.SecureT(t), stranger)
			install(first)
			s.joinAt(s.Endpoints()[0], append(settings, "TLS="+dir, "KEY=instance", "ELECTION=e")...)
			require.Equal(t, "loaded", s.member.line())
			install(changes)
			s.member.tell("changed")
			s.untilLeading(true)
		})
	}
	_, edwards, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	p521, err := ecdsa.GenerateKey(elliptic.P521(), rand.Reader)
	require.NoError(t, err)
	for kind, key := range map[string]crypto.Signer{"Ed25519": edwards, "P-521": p521} {
		runWith(key, "certificates with "+kind, func(good, _ cluster.Credentials) (folder, folder) { return plain(good), nil })
	}
	run := func(name string, plan plan, settings ...string) { runWith(nil, name, plan, settings...) }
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

func TestRuleOfLogins(t *testing.T) {
	t.Parallel()
	withLogin := func(t *testing.T, member client) *memberSite {
		s := member.site(t, "--auth-token=jwt,ttl=5s")
		_, err := s.admin.UserAdd(s.ctx, "root", "secret")
		require.NoError(t, err)
		_, err = s.admin.UserGrantRole(s.ctx, "root", "root")
		require.NoError(t, err)
		_, err = s.admin.AuthEnable(s.ctx)
		require.NoError(t, err)
		return s
	}
	scenarioOnBothPaths(t, "session outlasts its tokens", func(t *testing.T, member client) {
		s := withLogin(t, member)
		s.join("PASSWORD=secret", "KEY=instance")
		s.untilMore("authenticate", 3)
		s.untilMore("keepalive", 2)
	})
	scenarioOnBothPaths(t, "leader outlasts its tokens and failed logins", func(t *testing.T, member client) {
		s := withLogin(t, member)
		s.join("PASSWORD=secret", "KEY=instance", "ELECTION=e")
		s.untilLeading(true)
		s.untilMore("authenticate", 2)
		s.front.set("authenticate", badGateway)
		s.untilLeading(false)
		s.front.set("authenticate", nil)
		s.untilLeading(true)
		require.Zero(t, s.state().thrown)
	})
	scenarioOnBothPaths(t, "leader outlasts a changed password", func(t *testing.T, member client) {
		s, folder := withLogin(t, member), t.TempDir()
		change := func(from, to string) {
			for _, password := range []string{from, to} {
				require.NoError(t, os.WriteFile(filepath.Join(folder, password), []byte(password), 0o600))
			}
			s.run(tidewater("user", "passwd", "root", "--user=root",
				"--password-file", filepath.Join(folder, from), "--new-password-file", filepath.Join(folder, to)))
		}
		s.join("PASSWORD=secret", "KEY=instance", "ELECTION=e")
		s.untilLeading(true)
		change("secret", "other")
		s.untilLeading(false)
		change("other", "secret")
		s.untilLeading(true)
		require.Zero(t, s.state().thrown)
	})
	scenario(t, "wrong password", func(t *testing.T, member client) {
		s := withLogin(t, member)
		s.join("PASSWORD=wrong", "KEY=instance")
		<-s.member.exited
		require.False(t, s.member.ProcessState.Success())
		require.NoError(t, s.ctx.Err(), "it gave up by itself")
	})
}
