// Command certcases generates certificate chains, good and bad, and prints each as a line of JSON
// with the outcome of a handshake in Go's crypto/tls. crates/x509/tests/go_oracle.rs repeats each
// handshake with Tidewater's verifier, and compares.
package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"time"
)

// agreement says how Tidewater's verdict must compare with Go's.
type agreement string

const (
	same agreement = "same"
	// stricter marks a documented difference: Go accepts the chain, and Tidewater refuses it.
	stricter agreement = "stricter"
	// noLooser lets Tidewater refuse a damaged encoding that Go overlooks.
	noLooser agreement = "no_looser"
)

// now is the time at both ends of every handshake.
var now = time.Date(2030, 6, 1, 12, 0, 0, 0, time.UTC)

type testCase struct {
	Name      string    `json:"name"`
	Agreement agreement `json:"agreement"`
	Trusted   [][]byte  `json:"trusted"`
	Chain     [][]byte  `json:"chain"`
	Key       []byte    `json:"key"`
	// Host is the name that a server's chain is checked for. It is empty for a client's chain.
	Host       string `json:"host"`
	TLS12      bool   `json:"tls12"`
	Time       int64  `json:"time"`
	GoError    string `json:"go_error"`
	CommonName string `json:"common_name"`
}

func main() {
	seed := flag.Uint64("seed", 1, "the seed of the random cases")
	count := flag.Int("count", 3000, "how many cases of each random family to generate")
	flag.Parse()
	random := rand.New(rand.NewPCG(*seed, 0))
	singleTraits()
	keyTypes()
	hostNames()
	nameConstraints()
	chainShapes()
	documentedDifferences()
	for range *count {
		randomTraits(random)
		randomConstraints(random)
		randomPolicies(random)
		randomGraph(random)
		randomDamage(random)
	}
}

// emit prints a case with Go's verdict on it.
func emit(c testCase, key *keyPair) {
	c.Key, c.Time = key.pkcs8, now.Unix()
	var err error
	if c.CommonName, err = handshake(c, key); err != nil {
		c.GoError = err.Error()
	}
	if err := json.NewEncoder(os.Stdout).Encode(c); err != nil {
		panic(err)
	}
}

// handshake returns the common name that the verifying end saw.
func handshake(c testCase, key *keyPair) (string, error) {
	pool := x509.NewCertPool()
	for _, der := range c.Trusted {
		// etcd does not start if any trusted certificate is malformed.
		certificate, err := x509.ParseCertificate(der)
		if err != nil {
			return "", err
		}
		pool.AddCert(certificate)
	}
	own := &tls.Certificate{Certificate: c.Chain, PrivateKey: key.private}
	presenting := &tls.Config{
		InsecureSkipVerify:     true,
		SessionTicketsDisabled: true,
		CurvePreferences:       []tls.CurveID{tls.CurveP256, tls.CurveP384, tls.CurveP521},
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return own, nil },
		GetClientCertificate:   func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return own, nil },
	}
	verifying := &tls.Config{
		Certificates:           []tls.Certificate{plainServer},
		SessionTicketsDisabled: true,
		CurvePreferences:       presenting.CurvePreferences,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		ClientCAs:              pool,
		RootCAs:                pool,
		ServerName:             c.Host,
		Time:                   func() time.Time { return now },
	}
	if c.TLS12 {
		verifying.MaxVersion = tls.VersionTLS12
	}
	near, far := socketPair()
	defer near.Close()
	verifier, presenter := tls.Server(near, verifying), tls.Client(far, presenting)
	if c.Host != "" {
		verifier, presenter = tls.Client(near, verifying), tls.Server(far, presenting)
	}
	go func() {
		defer far.Close()
		_ = presenter.Handshake() // Only the verifier's verdict counts.
	}()
	if err := verifier.Handshake(); err != nil {
		return "", err
	}
	return verifier.ConnectionState().VerifiedChains[0][0].Subject.CommonName, nil
}

// plainServer is what a server shows while a client's chain is under test.
var plainServer = tls.Certificate{Certificate: newPath(1).encode(), PrivateKey: keys[0].private}

// socketPair differs from net.Pipe in having buffers, so that both ends can write at once.
func socketPair() (net.Conn, net.Conn) {
	open := func(descriptor int) net.Conn {
		file := os.NewFile(uintptr(descriptor), "socket")
		defer file.Close()
		return must(net.FileConn(file))
	}
	pair := must(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0))
	return open(pair[0]), open(pair[1])
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
