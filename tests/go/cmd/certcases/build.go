package main

// Certificates are encoded by hand, because x509.CreateCertificate makes only sound ones.

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/asn1"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
)

const (
	subjectKeyID      = "2.5.29.14"
	keyUsage          = "2.5.29.15"
	subjectAltName    = "2.5.29.17"
	basicConstraints  = "2.5.29.19"
	constraintsID     = "2.5.29.30"
	crlPoints         = "2.5.29.31"
	policies          = "2.5.29.32"
	policyMappings    = "2.5.29.33"
	authorityKeyID    = "2.5.29.35"
	policyConstraints = "2.5.29.36"
	extendedKeyUsage  = "2.5.29.37"
	inhibitAnyPolicy  = "2.5.29.54"
	authorityAccess   = "1.3.6.1.5.5.7.1.1"

	anyPolicy  = "2.5.29.32.0"
	anyUsage   = "2.5.29.37.0"
	serverAuth = "1.3.6.1.5.5.7.3.1"
	clientAuth = "1.3.6.1.5.5.7.3.2"
	// example is the arc that RFC 5612 reserves for documentation.
	example = "1.3.6.1.4.1.32473"

	serverHost = "node.corp.test"
)

var (
	yes  = []byte{1, 1, 0xff}
	no   = []byte{1, 1, 0}
	null = []byte{5, 0}
)

// tlv encodes one element, given its identifier octet.
func tlv(tag byte, parts ...[]byte) []byte {
	element := must(asn1.Marshal(slices.Concat(parts...)))
	element[0] = tag
	return element
}

func sequence(parts ...[]byte) []byte    { return tlv(0x30, parts...) }
func text(tag byte, value string) []byte { return tlv(tag, []byte(value)) }
func integer(value int) []byte           { return must(asn1.Marshal(value)) }
func oid(dotted string) []byte           { return tlv(6, must(must(x509.ParseOID(dotted)).MarshalBinary())) }

func attribute(kind string, value []byte) []byte { return tlv(0x31, sequence(oid(kind), value)) }
func commonName(value []byte) []byte             { return sequence(attribute("2.5.4.3", value)) }

// generalName encodes a name or a constraint in OpenSSL's notation, such as DNS:corp.test.
func generalName(name string) []byte {
	kind, value, _ := strings.Cut(name, ":")
	switch kind {
	case "IP":
		if network, err := netip.ParsePrefix(value); err == nil {
			return tlv(0x87, network.Addr().AsSlice(), net.CIDRMask(network.Bits(), network.Addr().BitLen()))
		}
		return tlv(0x87, netip.MustParseAddr(value).AsSlice())
	case "dirName":
		return tlv(0xa4, commonName(text(12, value)))
	case "otherName":
		return tlv(0xa0, oid("1.3.6.1.4.1.311.20.2.3"), tlv(0xa0, text(12, value)))
	}
	return text(map[string]byte{"email": 0x81, "DNS": 0x82, "URI": 0x86, "rawIP": 0x87}[kind], value)
}

func each(values []string, encode func(string) []byte) (encoded []byte) {
	for _, value := range values {
		encoded = append(encoded, encode(value)...)
	}
	return encoded
}

func altNames(names ...string) []byte { return sequence(each(names, generalName)) }
func usages(ids ...string) []byte     { return sequence(each(ids, oid)) }

func policyList(ids ...string) []byte {
	return sequence(each(ids, func(id string) []byte { return sequence(oid(id)) }))
}

func constraints(permitted, excluded []string) []byte {
	subtree := func(name string) []byte { return sequence(generalName(name)) }
	var lists [][]byte
	for number, names := range [][]string{permitted, excluded} {
		if len(names) > 0 {
			lists = append(lists, tlv(0xa0+byte(number), each(names, subtree)))
		}
	}
	return sequence(lists...)
}

// keyPair is a key, and the way in which it signs certificates.
type keyPair struct {
	private       crypto.Signer
	public, pkcs8 []byte
	algorithm     []byte
	options       crypto.SignerOpts
}

func newKeyPair(key crypto.Signer, options crypto.SignerOpts, algorithm ...[]byte) *keyPair {
	public, pkcs8 := must(x509.MarshalPKIXPublicKey(key.Public())), must(x509.MarshalPKCS8PrivateKey(key))
	return &keyPair{key, public, pkcs8, sequence(algorithm...), options}
}

func ecdsaKey(curve elliptic.Curve, number byte, hash crypto.Hash) *keyPair {
	scalar := slices.Repeat([]byte{number + 1}, (curve.Params().BitSize+7)/8)
	scalar[0] = 0
	arcs := map[crypto.Hash]string{
		crypto.SHA1: "1", crypto.SHA224: "3.1", crypto.SHA256: "3.2", crypto.SHA384: "3.3", crypto.SHA512: "3.4",
	}
	return newKeyPair(must(ecdsa.ParseRawPrivateKey(curve, scalar)), hash, oid("1.2.840.10045.4."+arcs[hash]))
}

var keys = func() (all [8]*keyPair) {
	for number := range all {
		all[number] = ecdsaKey(elliptic.P256(), byte(number), crypto.SHA256)
	}
	return all
}()

func (key *keyPair) sign(message []byte) []byte {
	if hash := key.options.HashFunc(); hash != 0 {
		digest := hash.New()
		digest.Write(message)
		message = digest.Sum(nil)
	}
	if _, isRSA := key.private.(*rsa.PrivateKey); isRSA {
		return must(key.private.Sign(rand.Reader, message, key.options))
	}
	// Without a source of randomness the signature is deterministic, so a seed repeats exactly.
	return must(key.private.Sign(nil, message, key.options))
}

type extension struct {
	id string
	// critical is yes, no or nil.
	critical, value []byte
}

// template holds the encoded fields of a certificate.
type template struct {
	version, serial, notBefore, notAfter, subject, publicKey, uniqueIDs []byte
	// issuer replaces the parent's subject, if it is set.
	issuer     []byte
	extensions []extension
	key        *keyPair
	// beforeSigning and afterSigning damage the encoding, if they are set.
	beforeSigning, afterSigning func([]byte) []byte
}

func newTemplate(name string, key *keyPair, isAuthority bool) *template {
	t := &template{
		version:   tlv(0xa0, integer(2)),
		serial:    integer(7),
		notBefore: text(23, "300101000000Z"),
		notAfter:  text(23, "310101000000Z"),
		subject:   commonName(text(12, name)),
	}
	t.useKey(key)
	if isAuthority {
		t.set(basicConstraints, yes, sequence(yes))
	} else {
		t.set(subjectAltName, nil, altNames("DNS:"+serverHost))
	}
	return t
}

func (t *template) useKey(key *keyPair) { t.key, t.publicKey = key, key.public }

func (t *template) remove(id string) {
	t.extensions = slices.DeleteFunc(t.extensions, func(e extension) bool { return e.id == id })
}

func (t *template) set(id string, critical, value []byte) {
	t.remove(id)
	t.extensions = append(t.extensions, extension{id, critical, value})
}

func (t *template) signedBy(parent *template) []byte {
	var extensions []byte
	for _, e := range t.extensions {
		extensions = append(extensions, sequence(oid(e.id), e.critical, tlv(4, e.value))...)
	}
	if extensions != nil {
		extensions = tlv(0xa3, sequence(extensions))
	}
	issuer := parent.subject
	if t.issuer != nil {
		issuer = t.issuer
	}
	body := sequence(t.version, t.serial, parent.key.algorithm, issuer,
		sequence(t.notBefore, t.notAfter), t.subject, t.publicKey, t.uniqueIDs, extensions)
	if t.beforeSigning != nil {
		body = t.beforeSigning(body)
	}
	whole := sequence(body, parent.key.algorithm, tlv(3, []byte{0}, parent.key.sign(body)))
	if t.afterSigning != nil {
		whole = t.afterSigning(whole)
	}
	return whole
}

// path runs from a leaf to a root.
type path []*template

func newPath(length int) path {
	p := path{newTemplate("svc_app", keys[0], false)}
	for depth := 1; depth < length; depth++ {
		p = append(p, newTemplate(fmt.Sprint("authority ", depth), keys[depth], true))
	}
	return p
}

func (p path) encode() (certificates [][]byte) {
	for depth, t := range p {
		certificates = append(certificates, t.signedBy(p[min(depth+1, len(p)-1)]))
	}
	return certificates
}

// toCase trusts the last certificate and sends the others. A path of one is both trusted and sent.
func (p path) toCase(name string, expected agreement, host string) testCase {
	all := p.encode()
	return testCase{Name: name, Agreement: expected, Host: host, Trusted: all[len(p)-1:], Chain: slices.Clone(all[:max(1, len(p)-1)])}
}

func (p path) emit(name string, expected agreement, host string) {
	emit(p.toCase(name, expected, host), p[0].key)
}

// emitInEveryRole shows the path as a client's and as a server's, in TLS 1.2 and 1.3.
func (p path) emitInEveryRole(name string, expected agreement) {
	c := p.toCase(name, expected, "")
	for _, c.Host = range []string{"", serverHost} {
		for _, c.TLS12 = range []bool{false, true} {
			emit(c, p[0].key)
		}
	}
}
