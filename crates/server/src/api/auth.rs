//! The Auth service: logging in, and managing users and roles.

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use prost::Message;
use tidewater_state::{Auth, AuthOp, Body, Caller, Credentials, Op};
use tidewater_wire::{Code, Method, Status, errors, pb};

use crate::{
    auth::{Claims, Expiry, cluster_time},
    call::{Answer, Call},
};

const BAD_HASH: Status = Status::constant(
    Code::InvalidArgument,
    "hashedPassword must be a bcrypt hash in base64",
);
const TAKES_NO_PASSWORD: Status = Status::constant(
    Code::FailedPrecondition,
    "tidewater: this user was added without a password, and cannot be given one; add another user",
);

pub(super) async fn answer(call: &Call, request: Bytes) -> Result<Answer, Status> {
    let change = match call.method {
        Method::Authenticate => return authenticate(call, Message::decode(request)?).await,
        Method::AuthStatus => {
            return look_up(call, |auth, caller| {
                auth.require_valid_token(caller).map(|()| auth.status())
            })
            .await;
        }
        Method::UserList => return look_up(call, Auth::user_list).await,
        Method::RoleList => return look_up(call, Auth::role_list).await,
        Method::UserGet => {
            let name = pb::AuthUserGetRequest::decode(request)?.name;
            return look_up(call, |auth, caller| auth.user_get(caller, &name)).await;
        }
        Method::RoleGet => {
            let name = pb::AuthRoleGetRequest::decode(request)?.role;
            return look_up(call, |auth, caller| auth.role_get(caller, &name)).await;
        }
        Method::AuthEnable => AuthOp::Enable(new_secret()),
        Method::RotateSecret => {
            call.require_root(false).await?;
            AuthOp::RotateSecret(new_secret())
        }
        Method::AuthDisable => AuthOp::Disable(()),
        Method::UserAdd => AuthOp::UserAdd(new_user(call, Message::decode(request)?).await?),
        Method::UserChangePassword => {
            AuthOp::UserChangePassword(new_password(call, Message::decode(request)?).await?)
        }
        Method::UserDelete => AuthOp::UserDelete(Message::decode(request)?),
        Method::UserGrantRole => AuthOp::UserGrantRole(Message::decode(request)?),
        Method::UserRevokeRole => AuthOp::UserRevokeRole(Message::decode(request)?),
        Method::RoleAdd => AuthOp::RoleAdd(Message::decode(request)?),
        Method::RoleDelete => AuthOp::RoleDelete(Message::decode(request)?),
        Method::RoleGrantPermission => AuthOp::RoleGrantPermission(Message::decode(request)?),
        Method::RoleRevokePermission => AuthOp::RoleRevokePermission(Message::decode(request)?),
        other => return Err(Status::new(Code::Unimplemented, other.path())),
    };
    call.commit(Op::auth(change)).await
}

fn new_secret() -> Bytes {
    rand::random::<[u8; 32]>().to_vec().into()
}

/// Writes nothing to the log, and ignores any token that came with it: that is usually the
/// expired one that it replaces.
async fn authenticate(call: &Call, request: pb::AuthenticateRequest) -> Result<Answer, Status> {
    call.connection.credentials.require_certificate()?;
    call.shard().confirm().await?;
    let (auth, revision) = {
        let state = call.backend().state();
        (state.auth().clone(), state.revision())
    };
    if !auth.enabled() {
        return Err(errors::AUTH_NOT_ENABLED);
    }
    // Strangers must not learn which users exist, but one of a user's own clients may.
    let former = (call.token.as_ref()).and_then(|token| Claims::verify(token, auth.token_secret()));
    if former.is_some_and(|claims| *claims.user == request.name && !auth.has_user(&claims.user)) {
        return Err(errors::USER_NOT_FOUND);
    }
    let server = call.server();
    let hash = auth
        .password_hash(&request.name)
        .ok_or(errors::AUTH_FAILED)?;
    if !server
        .passwords
        .verify(hash, &request.password, call.connection.credentials.address)
        .await?
    {
        return Err(errors::AUTH_FAILED);
    }
    let life = server.config.auth.token_life();
    let expires = Expiry::after(life, cluster_time(call.backend()));
    // The revision is the one at which the hash was read, so a password that changed during the
    // check earns a token that is already dead.
    let claims = Claims {
        user: request.name.into(),
        auth_revision: auth.revision(),
        expires,
    };
    Ok(pb::AuthenticateResponse {
        header: call.header(revision),
        token: claims.sign(auth.token_secret()),
    }
    .into())
}

async fn look_up<M: Message>(
    call: &Call,
    find: impl FnOnce(&Auth, &Caller) -> Result<M, Status>,
) -> Result<Answer, Status> {
    let found = call.read(false, |state, caller| {
        Ok((state.revision(), find(state.auth(), caller)?))
    });
    let (revision, response) = found.await?;
    Ok(Answer::with_header(
        call.shard().header(revision),
        Body::of(&response),
    ))
}

async fn new_user(call: &Call, request: pb::AuthUserAddRequest) -> Result<Credentials, Status> {
    let no_password = request.options.is_some_and(|options| options.no_password);
    let password = (!no_password).then_some((request.password, request.hashed_password));
    Ok(Credentials {
        name: request.name,
        password_hash: hash(call, password).await?,
        no_password,
    })
}

async fn new_password(
    call: &Call,
    request: pb::AuthUserChangePasswordRequest,
) -> Result<Credentials, Status> {
    // As in etcd, changing to no password locks the user out rather than letting anyone in.
    let locked = request.password.is_empty() && request.hashed_password.is_empty();
    let password = (!locked).then_some((request.password, request.hashed_password));
    let password_hash = hash(call, password).await?;
    let auth = call.backend().auth();
    if !locked && auth.has_user(&request.name) && auth.password_hash(&request.name).is_none() {
        return Err(TAKES_NO_PASSWORD);
    }
    Ok(Credentials {
        name: request.name,
        password_hash,
        no_password: false,
    })
}

/// Takes a password in the clear and one already hashed. No password matches the hash of `None`.
async fn hash(call: &Call, given: Option<(String, String)>) -> Result<Bytes, Status> {
    let Some((password, already_hashed)) = given else {
        return Ok(Bytes::new());
    };
    // Apply checks this again. Checking now keeps strangers from spending the node's time.
    call.require_root(false).await?;
    if password.is_empty() && !already_hashed.is_empty() {
        let hash = BASE64_STANDARD
            .decode(already_hashed)
            .ok()
            .and_then(|bytes| String::from_utf8(bytes).ok());
        return hash
            .filter(|hash| hash.parse::<bcrypt::HashParts>().is_ok())
            .map(Bytes::from)
            .ok_or(BAD_HASH);
    }
    let server = call.server();
    server
        .passwords
        .hash(password, server.config.auth.bcrypt_cost)
        .await
}
