package main

import (
	"fmt"
	"slices"
)

// trait is one way in which a certificate differs from a plain one.
type trait struct {
	name  string
	apply func(*template)
}

// companyExtensions are sound on a leaf and on an authority alike.
var companyExtensions = []extension{
	{subjectKeyID, nil, text(4, "id")},
	{authorityKeyID, nil, sequence(text(0x80, "id"), tlv(0xa1, generalName("dirName:x")), text(0x82, "\x07"))},
	{keyUsage, yes, []byte{3, 2, 1, 0x86}},
	{basicConstraints, yes, sequence(yes, integer(1))},
	{extendedKeyUsage, nil, usages(clientAuth, serverAuth)},
	{subjectAltName, nil, altNames("DNS:"+serverHost, "IP:10.1.2.3", "email:app@corp.test",
		"URI:spiffe://u:p@corp.test:80/a%20b?q#f", "otherName:app@corp")},
	{constraintsID, yes, constraints(
		[]string{"DNS:corp.test", "IP:10.0.0.0/8", "IP:fd00::/8", "email:app@corp.test", "URI:corp.test"},
		[]string{"DNS:mode.corp.test", "IP:10.0.0.0/16", "email:.corp.test", "URI:.corp.test"})},
	{policies, yes, sequence(sequence(oid(example+".1"), sequence(sequence(oid("1.3.6.1.5.5.7.2.1"), text(22, "cps")))))},
	{policyMappings, yes, sequence(sequence(oid(example+".2"), oid(example+".3")))},
	{policyConstraints, yes, sequence(text(0x80, "\x00"), text(0x81, "\x01"))},
	{inhibitAnyPolicy, yes, integer(0)},
	{crlPoints, nil, sequence(sequence(tlv(0xa0, tlv(0xa0, generalName("URI:ldap:///CN=Corp CA?list")))))},
	{authorityAccess, nil, sequence(sequence(oid("1.3.6.1.5.5.7.48.1"), generalName("URI:http://corp.test")))},
}

// oddExtensions are unusual or malformed.
var oddExtensions = []struct {
	id     string
	values [][]byte
}{
	{keyUsage, [][]byte{{3, 1, 0}, {3, 2, 7, 0x80}, {3, 2, 5, 0x20}, {3, 2, 2, 4}, {3, 3, 0, 6, 0}, {3, 3, 7, 0, 0x80}, {3, 2, 3, 4}}},
	{basicConstraints, [][]byte{sequence(no), sequence(yes), sequence(yes, integer(0)), sequence(yes, integer(-1)),
		sequence(yes, integer(1<<40)), sequence(integer(0)), sequence([]byte{1, 1, 1})}},
	{extendedKeyUsage, [][]byte{usages(anyUsage), usages(clientAuth), usages(serverAuth), usages(example),
		usages(example, anyUsage), usages(clientAuth, example+".2147483647"), usages(clientAuth, example+".2147483648"),
		usages("1.3.6.1.4.1.311.10.3.3")}},
	{subjectAltName, [][]byte{altNames("otherName:app"), altNames("dirName:app"), altNames("rawIP:12345"), altNames("DNS:bücher.test")}},
	{constraintsID, [][]byte{constraints([]string{"dirName:other"}, nil), constraints(nil, []string{"otherName:app"}),
		constraints([]string{"dirName:other", "DNS:other.test"}, nil), sequence(tlv(0xa0)),
		sequence(tlv(0xa0, sequence(generalName("DNS:corp.test"), text(0x80, "\x00"))), tlv(0xa1))}},
	{policies, [][]byte{policyList(anyPolicy), policyList(example, example), policyList("2.25.329800735698586629295641978511506172918")}},
	{policyConstraints, [][]byte{sequence(text(0x81, "\x00")), sequence(text(0x80, "\xff")), sequence(text(0x80, "\x02"))}},
	{inhibitAnyPolicy, [][]byte{integer(-1)}},
	{crlPoints, [][]byte{sequence(sequence()), sequence(sequence(tlv(0xa0, tlv(0xa1))))}},
	{example, [][]byte{null, nil}},
	{example + ".2147483648", [][]byte{null}},
	{"2.5.29.18", [][]byte{altNames("DNS:issuer.test"), null}},
	{"2.16.840.1.113730.1.1", [][]byte{{3, 2, 6, 0x40}}},
}

// Go skips a field that it does not expect in these extensions; see documentedDifferences.
var ignoringUnknownFields = []string{authorityKeyID, basicConstraints, policyConstraints}

var traits = slices.Concat(fieldTraits, nameTraits(), dateTraits(), extensionTraits())

var fieldTraits = []trait{
	{"plain", func(*template) {}},
	{"no extensions", func(t *template) { t.extensions = nil }},
	{"every extension", func(t *template) { t.extensions = slices.Clone(companyExtensions) }},
	{"repeated extensions", func(t *template) { t.extensions = slices.Repeat(t.extensions, 2) }},
	{"version 4", func(t *template) { t.version = tlv(0xa0, integer(3)) }},
	{"serial 0", func(t *template) { t.serial = integer(0) }},
	{"negative serial", func(t *template) { t.serial = integer(-7) }},
	{"padded serial", func(t *template) { t.serial = []byte{2, 2, 0, 7} }},
	{"long serial", func(t *template) { t.serial = tlv(2, slices.Repeat([]byte{7}, 32)) }},
	{"unique ids", func(t *template) { t.uniqueIDs = slices.Concat(text(0x81, "\x00a"), text(0x82, "\x00b")) }},
	{"another issuer", func(t *template) { t.issuer = commonName(text(12, "stranger")) }},
	{"issuer in another string type", func(t *template) { t.issuer = commonName(text(19, "authority 1")) }},
	{"another's key", func(t *template) { t.publicKey = keys[7].public }},
	{"key off the curve", func(t *template) { t.publicKey = flipLastBit(t.key.public) }},
	{"compressed key", func(t *template) {
		algorithm, x, y := t.key.public[2:23], t.key.public[27:59], t.key.public[59:]
		t.publicKey = sequence(algorithm, tlv(3, []byte{0, 2 + y[31]&1}, x))
	}},
	{"wrong signature", func(t *template) { t.afterSigning = flipLastBit }},
	{"trailing byte", func(t *template) { t.afterSigning = func(der []byte) []byte { return append(der, 0) } }},
}

func flipLastBit(der []byte) []byte {
	der = slices.Clone(der)
	der[len(der)-1] ^= 1
	return der
}

func nameTraits() (all []trait) {
	name, unit := sequence(oid("2.5.4.3"), text(12, "first")), sequence(oid("2.5.4.11"), text(12, "unit"))
	subjects := [][]byte{
		sequence(),
		sequence(tlv(0x31)),
		sequence(tlv(0x31, name, unit)),
		sequence(tlv(0x31, unit, name)),
		sequence(tlv(0x31, name), attribute("2.5.4.3", text(19, "last"))),
		sequence(tlv(0x31, name), attribute("2.5.4.3", text(12, ""))),
		sequence(tlv(0x31, name), attribute("2.5.4.45", text(3, "\x00a"))),
	}
	for _, tag := range []byte{4, 12, 18, 19, 20, 22, 26, 28, 30} {
		for _, value := range []string{"12 3", "svc_app", "*.a&b?", "Zo\xeb", "Zoë", "root\x00x", "\x00a\x00\x00", "\xd8\x3d\xde\x00", "\xff\xfe"} {
			subjects = append(subjects, commonName(text(tag, value)))
		}
	}
	for _, subject := range subjects {
		all = append(all, trait{fmt.Sprintf("subject %x", subject), func(t *template) { t.subject = subject }})
	}
	return all
}

func dateTraits() (all []trait) {
	for _, date := range [][]byte{
		text(23, "300601115959Z"), text(23, "300601120000Z"), text(23, "300601120001Z"),
		text(23, "491231235959Z"), text(23, "500101000000Z"), text(23, "300230000000Z"), text(23, "301231235960Z"),
		text(24, "00010101000000Z"), text(24, "20300601120000Z"), text(24, "99991231235959Z"), text(24, "20310101000000.5Z"),
	} {
		all = append(all,
			trait{fmt.Sprintf("from %s", date[2:]), func(t *template) { t.notBefore = date }},
			trait{fmt.Sprintf("until %s", date[2:]), func(t *template) { t.notAfter = date }})
	}
	return all
}

func extensionTraits() (all []trait) {
	add := func(id string, values ...[]byte) {
		for _, value := range values {
			for _, critical := range [][]byte{nil, yes, no} {
				name := fmt.Sprintf("extension %s critical=%x value=%x", id, critical, value)
				all = append(all, trait{name, func(t *template) { t.set(id, critical, value) }})
			}
		}
	}
	for _, e := range companyExtensions {
		add(e.id, e.value, null, sequence())
		if !slices.Contains(ignoringUnknownFields, e.id) {
			add(e.id, sequence(sequence()))
		}
	}
	for _, e := range oddExtensions {
		add(e.id, e.values...)
	}
	return all
}
