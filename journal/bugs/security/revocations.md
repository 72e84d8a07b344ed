# A revoked certificate, or one that a client had signed, was let in

> Area: security. Status: current. Result: Issuers' names are compared without their encoding.

**Found by** the access check: access-5, access-20, access-21.

| Find | Cause | Fix |
|---|---|---|
| access-5: a list made by cfssl or Go revoked nothing | Issuers were compared as raw DER, and Go writes another string type | Names are compared without string type, case, spacing and order. A list's issuer may also lack attributes, as Go drops those it has no field for |
| access-20: a loaded revocation was forgotten when its file became unreadable | Files were read only when asked for, and handshakes had a copy of their own, which was from before the revocation | Every TLS file is followed on a timer |
| access-21: a client's certificate of version 1 in the trusted file could sign for root | Every certificate before version 3 counted as an authority | Only one whose issuer is itself does. Others are pinned |

Cost: a sleeping thread for each set of TLS files, which looks at them ten times a second.

**Tests:** `tls::trust::a_revocation_counts_however_its_issuers_name_is_written`,
`the_last_good_value_is_kept_though_nobody_asked_for_it`, `a_certificate_of_version_1_signs_only_if_it_is_a_root`.

## A regression: front-24

At first a list's issuer could lack any attribute, so `/O=Acme/CN=ca` also revoked for `/O=Acme/OU=Payments/CN=ca`. It may now lack
only those that Go has no field for. Test: `a_list_does_not_speak_for_an_authority_with_a_longer_name`.
