//! Certificate policies (RFC 5280, section 6.1), for a verifier that asks for no particular policy.
//!
//! Policies then matter only if an authority requires that some policy hold along the whole path.
//! That is so exactly if the deepest level of the RFC's policy tree is not empty, so only that
//! level is kept.

use std::collections::BTreeSet;

use asn1::{Asn1Read, Sequence, SequenceOf, Tlv, parse_single};

use crate::{Certificate, Invalid, der::large_oid, require};

/// The contents of an object identifier.
type Policy<'a> = &'a [u8];

const ANY_POLICY: Policy = &[0x55, 29, 32, 0];

/// What one certificate says about policies.
#[derive(Default)]
pub struct Policies<'a> {
    asserted: BTreeSet<Policy<'a>>,
    /// Pairs of the issuer's policy and the subject's equivalent.
    mappings: Vec<(Policy<'a>, Policy<'a>)>,
    pub constraints: PolicyConstraints,
    /// How many more certificates may assert `anyPolicy`.
    pub inhibit_any: Option<i64>,
}

/// Each field is the number of certificates that may follow before its rule applies.
#[derive(Asn1Read, Default)]
pub struct PolicyConstraints {
    #[implicit(0)]
    require_explicit: Option<i64>,
    #[implicit(1)]
    inhibit_mapping: Option<i64>,
}

#[derive(Asn1Read)]
struct PolicyInformation<'a> {
    id: Tlv<'a>,
    _qualifiers: Option<Sequence<'a>>,
}

#[derive(Asn1Read)]
struct PolicyMapping<'a> {
    issuer: Tlv<'a>,
    subject: Tlv<'a>,
}

impl<'a> Policies<'a> {
    pub fn read_asserted(&mut self, value: &'a [u8]) -> Result<(), Invalid> {
        for policy in parse_single::<SequenceOf<PolicyInformation>>(value)? {
            require(
                self.asserted.insert(large_oid(policy.id)?),
                "a policy is listed twice",
            )?;
        }
        Ok(())
    }

    pub fn read_mappings(&mut self, value: &'a [u8]) -> Result<(), Invalid> {
        for PolicyMapping { issuer, subject } in parse_single::<SequenceOf<_>>(value)? {
            self.mappings
                .push((large_oid(issuer)?, large_oid(subject)?));
        }
        Ok(())
    }

    /// The policies that hold down to this certificate, given those that its issuer expects.
    fn matching(&self, expected: &BTreeSet<Policy<'a>>, allows_any: bool) -> BTreeSet<Policy<'a>> {
        let mut valid = self.asserted.clone();
        let asserts_any = valid.remove(ANY_POLICY);
        if !expected.contains(ANY_POLICY) {
            valid.retain(|policy| expected.contains(policy));
        }
        if asserts_any && allows_any {
            valid.extend(expected);
        }
        valid
    }

    /// The policies that this certificate expects of the next one down.
    fn mapped(&self, valid: &BTreeSet<Policy<'a>>, allows_mapping: bool) -> BTreeSet<Policy<'a>> {
        let mut expected = valid.clone();
        for (from, _) in &self.mappings {
            expected.remove(from);
        }
        for (from, to) in &self.mappings {
            if allows_mapping && (valid.contains(from) || valid.contains(ANY_POLICY)) {
                expected.insert(to);
            }
        }
        expected
    }

    fn maps_any_policy(&self) -> bool {
        (self.mappings.iter()).any(|&(from, to)| from == ANY_POLICY || to == ANY_POLICY)
    }
}

/// Whether a path, from its leaf to its trusted certificate, meets its own policy constraints.
/// Those of the trusted certificate do not count.
pub fn is_satisfied(path: &[&Certificate<'_>]) -> bool {
    let [leaf, intermediates @ .., _] = path else {
        return true;
    };
    let mut expected = BTreeSet::from([ANY_POLICY]);
    let mut all_have_policies = true;
    // How many more certificates may lack a valid policy, map policies, and assert anyPolicy.
    let [mut lacking_left, mut mapping_left, mut any_left] = [u64::MAX; 3];
    for certificate in intermediates.iter().rev() {
        let (own, is_self_issued) = (
            &certificate.extensions.policies,
            certificate.is_self_issued(),
        );
        all_have_policies &= !own.asserted.is_empty();
        if all_have_policies && mapping_left > 0 && own.maps_any_policy() {
            return false;
        }
        let valid = own.matching(&expected, any_left > 0 || is_self_issued);
        expected = own.mapped(&valid, mapping_left > 0);
        for (left, limit) in [
            (&mut lacking_left, own.constraints.require_explicit),
            (&mut mapping_left, own.constraints.inhibit_mapping),
            (&mut any_left, own.inhibit_any),
        ] {
            *left = left.saturating_sub((!is_self_issued).into());
            if let Some(Ok(limit)) = limit.map(u64::try_from) {
                *left = limit.min(*left);
            }
        }
    }
    let own = &leaf.extensions.policies;
    let needs_policy = lacking_left <= 1 || own.constraints.require_explicit == Some(0);
    !needs_policy || !own.matching(&expected, any_left > 0).is_empty()
}
