//! Secures the drill's own cluster, with credentials that last one run.

use std::fs;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair,
    PKCS_ECDSA_P256_SHA256,
};
use tidewater_cluster::Cluster;
use tidewater_wire::{KeyRange, Method, authpb, pb};

use super::pool::Pool;
use crate::access::Access;

/// Issues ECDSA P-256 certificates to the nodes, which have not started yet, and to `access`.
pub fn require_certificates(cluster: &mut Cluster, access: &mut Access) -> anyhow::Result<()> {
    let named = |name: &str, hosts: Vec<String>| {
        let mut params = CertificateParams::new(hosts)?;
        params.distinguished_name.push(DnType::CommonName, name);
        anyhow::Ok(params)
    };
    let dir = cluster.dir().to_owned();
    let save = |name: String, pem: String| {
        let path = dir.join(name);
        fs::write(&path, pem).map(|()| path)
    };
    let mut authority = named("authority", Vec::new())?;
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority =
        CertifiedIssuer::self_signed(authority, KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)?;
    let issue = |name: &str, hosts| {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate = named(name, hosts)?.signed_by(&key, &authority)?;
        anyhow::Ok((
            save(format!("{name}.crt"), certificate.pem())?,
            save(format!("{name}.key"), key.serialize_pem())?,
        ))
    };
    let ca = save("ca.crt".into(), authority.pem())?;
    let hosts = cluster
        .nodes()
        .map(|node| cluster.client_address(node).ip().to_string());
    let (certificate, key) = issue("node", hosts.collect())?;
    let flags = cluster.extra_flags_mut();
    flags.push("--client-cert-auth".into());
    for (flag, path) in [
        ("--cert-file", certificate),
        ("--key-file", key),
        ("--trusted-ca-file", ca.clone()),
    ] {
        flags.extend([flag.into(), path.into()]);
    }
    access.identity = Some(issue("instance", Vec::new())?);
    access.ca = Some(ca);
    Ok(())
}

/// Turns on authentication. Returns the logins of root and of the fleet, whose every request is
/// checked against a role.
pub async fn require_passwords(
    pool: &Pool,
) -> anyhow::Result<((String, String), (String, String))> {
    let root = add_user_and_role(pool, "root").await?;
    let fleet = add_user_and_role(pool, "fleet").await?;
    let (key, range_end) = KeyRange::prefix("/".into()).into_wire();
    let perm = authpb::Permission {
        perm_type: authpb::permission::Type::Readwrite.into(),
        key,
        range_end,
    };
    let grant = pb::AuthRoleGrantPermissionRequest {
        name: fleet.0.clone(),
        perm: Some(perm),
    };
    pool.call_raw(Method::RoleGrantPermission, &grant).await?;
    pool.call_raw(Method::AuthEnable, &pb::AuthEnableRequest {})
        .await?;
    Ok((root, fleet))
}

async fn add_user_and_role(pool: &Pool, name: &str) -> anyhow::Result<(String, String)> {
    let password = format!("{:032x}", rand::random::<u128>());
    let user = pb::AuthUserAddRequest {
        name: name.into(),
        password: password.clone(),
        ..Default::default()
    };
    pool.call_raw(Method::UserAdd, &user).await?;
    pool.call_raw(
        Method::RoleAdd,
        &pb::AuthRoleAddRequest { name: name.into() },
    )
    .await?;
    pool.call_raw(
        Method::UserGrantRole,
        &pb::AuthUserGrantRoleRequest {
            user: name.into(),
            role: name.into(),
        },
    )
    .await?;
    Ok((name.into(), password))
}
