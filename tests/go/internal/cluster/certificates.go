package cluster

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// Credentials names the files of an authority, and of one certificate for nodes and clients alike.
type Credentials struct{ CA, Cert, Key string }

// presented holds, for each client URL that asks for one, the certificate that Dial presents.
var presented sync.Map

// Certify writes a new authority into dir, and a certificate from it for the hosts.
func Certify(dir string, hosts ...net.IP) (Credentials, error) {
	return certify(dir, nil, hosts)
}

// certify makes a P-256 key if it is given none.
func certify(dir string, key crypto.Signer, hosts []net.IP) (files Credentials, err error) {
	files = Credentials{filepath.Join(dir, "ca.pem"), filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")}
	caKey, caErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if key == nil {
		key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	}
	if err = errors.Join(caErr, err); err != nil {
		return files, err
	}
	from, until := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	ca := &x509.Certificate{
		Subject: pkix.Name{CommonName: "authority"}, NotBefore: from, NotAfter: until,
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	leaf := &x509.Certificate{
		Subject: pkix.Name{CommonName: "app"}, NotBefore: from, NotAfter: until, IPAddresses: hosts,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	caDER, caErr := x509.CreateCertificate(rand.Reader, ca, ca, caKey.Public(), caKey)
	leafDER, leafErr := x509.CreateCertificate(rand.Reader, leaf, ca, key.Public(), caKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err = errors.Join(caErr, leafErr, keyErr); err != nil {
		return files, err
	}
	write := func(path, kind string, der []byte) error {
		return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600)
	}
	return files, errors.Join(
		write(files.CA, "CERTIFICATE", caDER), write(files.Cert, "CERTIFICATE", leafDER), write(files.Key, "PRIVATE KEY", keyDER))
}

// RequireCertificates makes the nodes serve clients over mutual TLS, from their next start.
// Calling it again replaces every file.
func (c *Cluster) RequireCertificates() (Credentials, error) {
	var hosts []net.IP
	for _, node := range c.Nodes() {
		host, _, _ := net.SplitHostPort(Address(node.ClientURL))
		hosts = append(hosts, net.ParseIP(host))
	}
	files, err := certify(c.config.Dir, c.config.Key, hosts)
	if err != nil {
		return files, err
	}
	pair, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	for _, node := range c.Nodes() {
		node.ClientURL = "https://" + Address(node.ClientURL)
		presented.Store(node.ClientURL, pair)
		for flag, value := range map[string]string{
			"--listen-client-urls": node.ClientURL, "--advertise-client-urls": node.ClientURL, "--client-cert-auth": "true",
			"--trusted-ca-file": files.CA, "--cert-file": files.Cert, "--key-file": files.Key,
		} {
			node.SetFlag(flag, value)
		}
	}
	return files, err
}
