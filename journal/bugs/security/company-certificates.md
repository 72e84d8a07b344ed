# Company certificates worked with etcd and not here

> Area: security. Status: current. Result: Tidewater validates certificate paths itself, by Go's rules.

## The problem

A script issued ten kinds of client certificate that company authorities use. etcd accepted all ten, and a node none. Eight failed the handshake: `anyExtendedKeyUsage`, critical policies, policy constraints, `inhibitAnyPolicy`, and URI and email name constraints. Two had their common name as a T61String or BMPString, and named no user. A leaf with `CA:TRUE`, which `openssl req -x509 -CA` makes by default, failed too.

The cause was that rustls's verifier, webpki, follows the rules of the public web. The Rust client, the resolver's listeners and HTTPS health checks used it too. There it was also looser than Go, since it ignores a trusted certificate's dates and whether that is a CA.

## Options

| Option | Outcome |
|---|---|
| Keep webpki and work around each refusal | Not built. A certificate cannot be edited without breaking its signature, and the constraints and policies that webpki refuses still need enforcing |
| OpenSSL's verifier | Not built. It is a second C library, with a third set of rules |
| Own path validation over `x509-parser` | Not built. Staying within Go's rules is easier over a strict decoder than over a forgiving one |
| Own path validation over the `asn1` crate and aws-lc | Chosen: `crates/x509` |

## Go as the oracle

`tests/go/cmd/certcases` encodes about 26,000 chains by hand and makes a real `crypto/tls` handshake with each. `crates/x509/tests/go_oracle.rs` repeats each with rustls. The verdict and the common name must be equal, but for the differences in docs/security.md. For 3,000 certificates with a random byte changed before signing, Tidewater may also be stricter.

The first run had 212 disagreements:

| Kind | What was done |
|---|---|
| A name whose `SET` is not sorted. I had assumed that only the crate's `SetOf` checks the order | Now accepted |
| ECDSA with `NULL` parameters, and RSA-PSS whose hash has none | Now accepted |
| Unknown fields inside three extensions; a DNS name that ends in a dot | Still refused, and documented |
| Two random graphs of authorities that only Tidewater accepted | Now refused; see below |

In the one that I traced, the path was valid. But Go's loop check stops at the first namesake that differs in having a `subjectAltName`, so it went round a self-signed certificate until its 100 tries were spent. The search now gives up exactly where Go does.

A further 300,000 random cases from another seed then agreed. So did parsing 616 of 618 real certificates: Debian's roots, NIST's PKITS and other projects' test data. The other two have DSA keys, which are refused when used.

## Cost

Microseconds for one client certificate with a P-256 key: parsing, path, common name and expiry, without the signatures' arithmetic, which is unchanged. Best of 300 batches of 50, in a release build without LTO, on a busy machine.

| | Leaf alone | Leaf and root sent |
|---|---|---|
| webpki and `x509-parser` | 4.5 to 5.9 | 6.1 to 8.2 |
| First version, with five whole parses | 10.0 to 11.5 | 13.6 to 15.4 |
| Trusted certificates parsed once, `Outline` for single fields, and a cheaper check of object identifiers | 3.0 to 3.6 | 4.9 to 5.1 |

The three changes were not timed apart. Like Go, the search checks signatures from the leaf up, so a stranger's chain could cost up to 100 checks with keys of its own choice, [until that was fixed](strangers-chain.md).

## The rest of the handshake

35 settings of `openssl s_client` were tried on etcd 3.7.5 and on a node. Only etcd takes a client that offers nothing but P-521 key exchange, CBC suites, or in TLS 1.2 only a hash that does not go with the server's curve. It also takes a server name that is no DNS name or address, for which rustls 0.23 has no setting. docs/compatibility.md lists these.

Reading Go's source showed three more, now removed. A node named no authorities in its request for a certificate, so a client with several could not choose. It lacked two hybrid key exchanges. It accepted ML-DSA keys, which Go 1.26 does not.
