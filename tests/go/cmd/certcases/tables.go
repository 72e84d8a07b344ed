package main

// The families of cases that are enumerated in full.

import (
	"crypto"
	"crypto/ed25519"
	"crypto/elliptic"
	_ "crypto/md5" // Registers the hash.
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"slices"
	"strings"
)

var sampleNames = []string{
	"DNS:corp.test", "DNS:a.corp.test", "DNS:A.B.Corp.Test", "DNS:acorp.test", "DNS:*.corp.test", "DNS:*.test",
	"DNS:other.test", "DNS:corp.test.", "DNS:a..corp.test", "DNS:a b.corp.test", "DNS:_a.corp.test", "DNS:",
	"IP:10.1.2.3", "IP:10.200.0.1", "IP:11.0.0.0", "IP:fd00::1", "IP:a01:203::",
	"email:app@corp.test", "email:App@corp.test", "email:app@CORP.test", "email:app@a.corp.test", "email:app@other.test",
	`email:"a\pp"@corp.test`, `email:"a@corp.test"@other.test`, "email:a..b@corp.test", "email:corp.test", "email:app@",
	"URI:spiffe://corp.test/app", "URI:https://u:p@A.corp.test:8443/a b?q#f", "URI:spiffe://corp.test@other.test/",
	"URI:spiffe://other.test/corp.test", "URI:spiffe://other.test#@corp.test", "URI:urn:uuid:1234", "URI:https://10.1.2.3/",
	"URI:https://[fd00::1]:1/", "URI://corp.test", "URI:file:///a", "URI:a/b:c", "URI:https://corp.test./",
	"URI:https://corp.test.:1/", "URI:https://corp.test:x/", "URI:https://corp.test/%zz", "URI:1a://corp.test", "URI:https://a b/",
}

var sampleConstraints = []string{
	"DNS:corp.test", "DNS:.corp.test", "DNS:a.CORP.test", "DNS:.b.corp.test", "DNS:test", "DNS:other.test", "DNS:*.corp.test", "DNS:",
	"IP:10.0.0.0/8", "IP:10.0.0.0/9", "IP:10.1.2.3/32", "IP:0.0.0.0/0", "IP:fd00::/8", "IP:::/0",
	"email:corp.test", "email:.corp.test", "email:app@Corp.test", `email:"app"@corp.test`, "email:",
	"URI:corp.test", "URI:.corp.test", "URI:other.test", "URI:",
}

var oddConstraints = []string{
	"DNS:.", "DNS:corp.test.", "IP:10.9.9.9/8", "rawIP:\x0a\x00\x00\x00\xff\x00\xff\x00", "rawIP:1234",
	"email:@corp.test", "URI:10.1.2.3", "URI:spiffe://corp.test", "dirName:svc_app",
}

// singleTraits puts each trait on a pinned certificate, a leaf, an intermediate and a root, and on
// a certificate that is sent but not needed.
func singleTraits() {
	for _, trait := range traits {
		for _, place := range []struct{ length, depth int }{{1, 0}, {3, 0}, {3, 1}, {3, 2}} {
			p := newPath(place.length)
			trait.apply(p[place.depth])
			p.emitInEveryRole(fmt.Sprintf("trait: %s at %+v", trait.name, place), same)
		}
		spare := newPath(4)[3:]
		trait.apply(spare[0])
		c := newPath(2).toCase("trait: "+trait.name+" on an unused certificate", same, "")
		c.Chain = append(c.Chain, spare.encode()...)
		emit(c, keys[0])
	}
}

func keyTypes() {
	const pkcs1 = "1.2.840.113549.1.1."
	rsaKey := must(rsa.GenerateKey(rand.Reader, 2048))
	pss := func(hash crypto.Hash, arc string, salt int, hashParameters []byte) *keyPair {
		digest := sequence(oid("2.16.840.1.101.3.4.2."+arc), hashParameters)
		parameters := sequence(tlv(0xa0, digest), tlv(0xa1, sequence(oid(pkcs1+"8"), digest)), tlv(0xa2, integer(salt)))
		return newKeyPair(rsaKey, &rsa.PSSOptions{Hash: hash, SaltLength: salt}, oid(pkcs1+"10"), parameters)
	}
	all := []*keyPair{
		newKeyPair(ed25519.NewKeyFromSeed(make([]byte, 32)), crypto.Hash(0), oid("1.3.101.112")),
		newKeyPair(ed25519.NewKeyFromSeed(make([]byte, 32)), crypto.Hash(0), oid("1.3.101.112"), null),
		newKeyPair(keys[6].private, crypto.SHA256, oid("1.2.840.10045.4.3.2"), null),
		newKeyPair(keys[6].private, crypto.SHA256, oid(pkcs1+"11"), null),
		newKeyPair(rsaKey, crypto.MD5, oid(pkcs1+"4"), null),
		newKeyPair(rsaKey, crypto.SHA1, oid(pkcs1+"5"), null),
		newKeyPair(rsaKey, crypto.SHA256, oid(pkcs1+"11"), null),
		newKeyPair(rsaKey, crypto.SHA256, oid(pkcs1+"11")),
		newKeyPair(rsaKey, crypto.SHA256, oid(pkcs1+"12"), null),
		newKeyPair(rsaKey, crypto.SHA384, oid(pkcs1+"12"), null),
		newKeyPair(rsaKey, crypto.SHA512, oid(pkcs1+"13"), null),
	}
	for _, parameters := range [][]byte{null, nil, yes} {
		all = append(all, pss(crypto.SHA256, "1", 32, parameters), pss(crypto.SHA256, "1", 20, parameters),
			pss(crypto.SHA384, "2", 48, parameters), pss(crypto.SHA512, "3", 64, parameters))
	}
	for _, curve := range []elliptic.Curve{elliptic.P256(), elliptic.P384(), elliptic.P521()} {
		for _, hash := range []crypto.Hash{crypto.SHA1, crypto.SHA224, crypto.SHA256, crypto.SHA384, crypto.SHA512} {
			all = append(all, ecdsaKey(curve, 9, hash))
		}
	}
	for _, key := range all {
		for depth := range 3 {
			p := newPath(3)
			p[depth].useKey(key)
			p.emitInEveryRole(fmt.Sprintf("key: %d bytes, signing as %x, at depth %d", len(key.public), key.algorithm, depth), same)
		}
	}
}

func hostNames() {
	names := slices.Concat(sampleNames, []string{
		"DNS:*", "DNS:a*.corp.test", "DNS:*.*.test", "DNS:a.*.test", "DNS:10.1.2.3", "DNS:node", "IP:::ffff:10.1.2.3",
		"DNS:NODE", "DNS:*.CORP.test", "DNS:*.b.corp.test", "DNS:svc_app",
	})
	for _, name := range names {
		p := newPath(2)
		p[0].set(subjectAltName, nil, altNames(name))
		for _, host := range []string{
			"corp.test", "corp.test.", "A.corp.TEST", "a.corp.test.", "a.b.corp.test", "_a.corp.test",
			"node", "svc_app", "10.1.2.3", "::ffff:10.1.2.3", "fd00::1",
		} {
			expected := same
			if name == "DNS:"+host && strings.HasSuffix(host, ".") {
				expected = stricter // rustls drops the host's last dot before the verifier sees it.
			}
			p.emit("host: "+name, expected, host)
		}
	}
}

func nameConstraints() {
	for _, constraint := range slices.Concat(sampleConstraints, oddConstraints) {
		for _, name := range sampleNames {
			p := newPath(2)
			p[0].set(subjectAltName, nil, altNames(name))
			p[1].set(constraintsID, yes, constraints([]string{constraint}, nil))
			p.emit(fmt.Sprintf("constraint: %q where %q is permitted", name, constraint), same, "")
			p[1].set(constraintsID, yes, constraints(nil, []string{constraint}))
			p.emit(fmt.Sprintf("constraint: %q where %q is excluded", name, constraint), same, "")
		}
	}
}

func makeVersion1(t *template) { t.version, t.extensions = nil, nil }

func chainShapes() {
	for length := 1; length <= len(keys); length++ {
		newPath(length).emitInEveryRole(fmt.Sprint("shape: length ", length), same)
		for depth := range length {
			p := newPath(length)
			makeVersion1(p[depth])
			p.emitInEveryRole(fmt.Sprintf("shape: version 1 at depth %d of %d", depth, length), same)
		}
	}
	// Go tries 100 issuers, and those with the right key identifier first.
	for decoys := 96; decoys < 103; decoys++ {
		for _, id := range []string{"", "other"} {
			p := newPath(3)
			c := p.toCase(fmt.Sprintf("shape: %d false issuers with key id %q", decoys, id), same, "")
			decoy := newTemplate("authority 1", keys[5], true)
			decoy.set(subjectKeyID, nil, text(4, id))
			for serial := range decoys {
				decoy.serial = integer(serial)
				c.Chain = slices.Insert(c.Chain, 1, decoy.signedBy(p[2]))
			}
			emit(c, keys[0])
		}
	}
}

// documentedDifferences are the chains that docs/security.md says only etcd accepts.
func documentedDifferences() {
	short := newKeyPair(must(rsa.GenerateKey(rand.Reader, 1024)), crypto.SHA256, oid("1.2.840.113549.1.1.11"), null)
	for _, difference := range []struct {
		name  string
		apply func(leaf, trusted *template)
	}{
		{"RSA of 1,024 bits", func(_, trusted *template) { trusted.useKey(short) }},
		{"P-224", func(_, trusted *template) { trusted.useKey(ecdsaKey(elliptic.P224(), 1, crypto.SHA256)) }},
		{"an issuer of version 1 that is no root", func(_, trusted *template) {
			makeVersion1(trusted)
			trusted.issuer = commonName(text(12, "stranger"))
		}},
		{"extensions in version 1", func(leaf, _ *template) { leaf.version = nil }},
		{"a date without seconds", func(leaf, _ *template) { leaf.notAfter = text(23, "3101010000Z") }},
		{"bytes after an extension's value", func(leaf, _ *template) {
			leaf.set(extendedKeyUsage, nil, append(usages(clientAuth), 0))
		}},
		{"over 250,000 comparisons of names", func(leaf, trusted *template) {
			names := slices.Repeat([]string{"DNS:a"}, 501)
			leaf.set(subjectAltName, nil, altNames(names...))
			trusted.set(constraintsID, yes, constraints(names, nil))
		}},
		{"an excluded IPv4 address, written as IPv6", func(leaf, trusted *template) {
			leaf.set(subjectAltName, nil, altNames("IP:::ffff:10.1.2.3"))
			trusted.set(constraintsID, yes, constraints(nil, []string{"IP:10.0.0.0/8"}))
		}},
	} {
		p := newPath(2)
		difference.apply(p[0], p[1])
		p.emit("difference: "+difference.name, stricter, "")
	}
	for _, id := range ignoringUnknownFields {
		p := newPath(2)
		p[0].set(id, nil, sequence(sequence()))
		p.emit("difference: an unknown field in "+id, stricter, "")
	}
}
