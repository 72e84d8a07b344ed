package main

// The families of cases that are drawn from a seed.

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

func pick[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// some returns up to `most` different values.
func some(random *rand.Rand, most int, values []string) (chosen []string) {
	for _, index := range random.Perm(len(values))[:random.IntN(most+1)] {
		chosen = append(chosen, values[index])
	}
	return chosen
}

func randomTraits(random *rand.Rand) {
	p, name := newPath(2+random.IntN(3)), "random traits:"
	for range 2 + random.IntN(2) {
		trait, depth := pick(random, traits...), random.IntN(len(p))
		trait.apply(p[depth])
		name += fmt.Sprintf(" %s at depth %d;", trait.name, depth)
	}
	p.emit(name, same, pick(random, "", serverHost))
}

func randomConstraints(random *rand.Rand) {
	p, name := newPath(2+random.IntN(2)), "random constraints:"
	for _, t := range p {
		names := some(random, 2, sampleNames)
		permitted, excluded := some(random, 8, sampleConstraints), some(random, 4, sampleConstraints)
		t.set(subjectAltName, nil, altNames(names...))
		if len(permitted)+len(excluded) > 0 {
			t.set(constraintsID, pick(random, yes, nil), constraints(permitted, excluded))
		}
		name += fmt.Sprintf(" %q permits %q but not %q;", names, permitted, excluded)
	}
	p.emit(name, same, "")
}

func randomPolicies(random *rand.Rand) {
	ids := []string{example + ".1", example + ".2", example + ".3", anyPolicy}
	p := newPath(3 + random.IntN(4))
	limit := func(tag byte) []byte { return pick(random, nil, tlv(tag, []byte{byte(random.IntN(4))})) }
	mapped := func() []byte { return oid(ids[random.IntN(19)/6]) } // anyPolicy is rare, since it ends a path.
	for depth, t := range p {
		if random.IntN(12) > 0 {
			asserted := append(some(random, 3, ids), pick(random, ids...))
			slices.Sort(asserted)
			t.set(policies, yes, policyList(slices.Compact(asserted)...))
		}
		if random.IntN(2) == 0 {
			t.set(policyMappings, yes, sequence(sequence(mapped(), mapped()), sequence(mapped(), mapped())))
		}
		t.set(policyConstraints, yes, sequence(limit(0x80), limit(0x81)))
		if value := limit(2); value != nil {
			t.set(inhibitAnyPolicy, yes, value)
		}
		if depth > 0 && random.IntN(5) == 0 {
			t.subject = p[depth-1].subject // The certificate below becomes self-issued.
		}
	}
	p.emit("random policies:", same, "")
}

// randomGraph has a few authorities sign each other, with loops, renewals and shared names.
func randomGraph(random *rand.Rand) {
	authority := func() *template {
		number := 1 + random.IntN(4)
		return newTemplate(fmt.Sprint("authority ", min(number, 3)), keys[number], true)
	}
	certificates := func(count int) (all [][]byte) {
		for range count {
			t := authority()
			switch random.IntN(10) {
			case 0:
				t.notAfter = t.notBefore
			case 1:
				t.set(basicConstraints, yes, sequence(yes, integer(random.IntN(2))))
			case 2:
				t.set(extendedKeyUsage, nil, usages(serverAuth))
			case 3:
				t.set(constraintsID, yes, constraints(nil, []string{"DNS:corp.test"}))
			case 4:
				t.set(subjectAltName, nil, altNames("DNS:authority.test"))
			case 5:
				t.remove(basicConstraints)
			}
			all = append(all, t.signedBy(authority()))
		}
		return all
	}
	chain := append([][]byte{newPath(1)[0].signedBy(authority())}, certificates(random.IntN(12))...)
	emit(testCase{Name: "random graph:", Agreement: same, Chain: chain, Trusted: certificates(1 + random.IntN(2))}, keys[0])
}

// randomDamage changes a byte of one certificate before it is signed.
func randomDamage(random *rand.Rand) {
	p := newPath(3)
	for _, t := range p {
		t.extensions = companyExtensions
	}
	pick(random, p...).beforeSigning = func(body []byte) []byte {
		at := random.IntN(len(body))
		punctuation := pick(random, []byte(`.*@:/%"\[]#? `)...)
		body[at] = pick(random, body[at]^1<<random.IntN(8), byte(random.Uint32()), punctuation)
		return body
	}
	p.emit("random damage:", noLooser, pick(random, "", serverHost))
}
