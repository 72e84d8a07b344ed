//! Every call of the API, and its gRPC path.

/// Which sides of a call send more than one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MethodKind {
    Unary,
    ServerStream,
    Bidi,
}

macro_rules! methods {
    ($($service:literal { $($variant:ident = $name:literal, $kind:ident;)* })*) => {
        /// One call of the API. `method as usize` is its position in [`Method::ALL`].
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Method {
            $($($variant,)*)*
        }

        impl Method {
            pub const ALL: &[Self] = &[$($(Self::$variant,)*)*];

            /// The HTTP/2 path, such as `/etcdserverpb.KV/Range`.
            pub const fn path(self) -> &'static str {
                match self {
                    $($(Self::$variant => concat!("/", $service, "/", $name),)*)*
                }
            }

            /// The service's full name, such as `etcdserverpb.KV`.
            pub const fn service(self) -> &'static str {
                match self {
                    $($(Self::$variant => $service,)*)*
                }
            }

            /// The name within the service, such as `Range`.
            pub const fn name(self) -> &'static str {
                match self {
                    $($(Self::$variant => $name,)*)*
                }
            }

            pub const fn kind(self) -> MethodKind {
                match self {
                    $($(Self::$variant => MethodKind::$kind,)*)*
                }
            }

            pub fn from_path(path: &str) -> Option<Self> {
                match path {
                    $($(concat!("/", $service, "/", $name) => Some(Self::$variant),)*)*
                    _ => None,
                }
            }
        }
    };
}

methods! {
    "etcdserverpb.KV" {
        Range = "Range", Unary;
        RangeStream = "RangeStream", ServerStream;
        Put = "Put", Unary;
        DeleteRange = "DeleteRange", Unary;
        Txn = "Txn", Unary;
        Compact = "Compact", Unary;
    }
    "etcdserverpb.Watch" {
        Watch = "Watch", Bidi;
    }
    "etcdserverpb.Lease" {
        LeaseGrant = "LeaseGrant", Unary;
        LeaseRevoke = "LeaseRevoke", Unary;
        LeaseKeepAlive = "LeaseKeepAlive", Bidi;
        LeaseTimeToLive = "LeaseTimeToLive", Unary;
        LeaseLeases = "LeaseLeases", Unary;
    }
    "v3lockpb.Lock" {
        Lock = "Lock", Unary;
        Unlock = "Unlock", Unary;
    }
    "v3electionpb.Election" {
        Campaign = "Campaign", Unary;
        Proclaim = "Proclaim", Unary;
        Leader = "Leader", Unary;
        Observe = "Observe", ServerStream;
        Resign = "Resign", Unary;
    }
    "etcdserverpb.Cluster" {
        MemberAdd = "MemberAdd", Unary;
        MemberRemove = "MemberRemove", Unary;
        MemberUpdate = "MemberUpdate", Unary;
        MemberList = "MemberList", Unary;
        MemberPromote = "MemberPromote", Unary;
    }
    "etcdserverpb.Maintenance" {
        Alarm = "Alarm", Unary;
        Status = "Status", Unary;
        Defragment = "Defragment", Unary;
        Hash = "Hash", Unary;
        HashKV = "HashKV", Unary;
        Snapshot = "Snapshot", ServerStream;
        MoveLeader = "MoveLeader", Unary;
        Downgrade = "Downgrade", Unary;
    }
    "etcdserverpb.Auth" {
        AuthEnable = "AuthEnable", Unary;
        AuthDisable = "AuthDisable", Unary;
        AuthStatus = "AuthStatus", Unary;
        Authenticate = "Authenticate", Unary;
        UserAdd = "UserAdd", Unary;
        UserGet = "UserGet", Unary;
        UserList = "UserList", Unary;
        UserDelete = "UserDelete", Unary;
        UserChangePassword = "UserChangePassword", Unary;
        UserGrantRole = "UserGrantRole", Unary;
        UserRevokeRole = "UserRevokeRole", Unary;
        RoleAdd = "RoleAdd", Unary;
        RoleGet = "RoleGet", Unary;
        RoleList = "RoleList", Unary;
        RoleDelete = "RoleDelete", Unary;
        RoleGrantPermission = "RoleGrantPermission", Unary;
        RoleRevokePermission = "RoleRevokePermission", Unary;
        RotateSecret = "RotateSecret", Unary;
    }
    "grpc.health.v1.Health" {
        HealthCheck = "Check", Unary;
        HealthWatch = "Watch", ServerStream;
    }
    "tidewaterpb.Operator" {
        Clients = "Clients", Unary;
        LeaseHolders = "LeaseHolders", Unary;
        Sessions = "Sessions", Unary;
        Habits = "Habits", Unary;
        Kick = "Kick", Unary;
        Locks = "Locks", Unary;
        Space = "Space", Unary;
        FindTime = "FindTime", Unary;
        DateRevisions = "DateRevisions", Unary;
        LimitSet = "LimitSet", Unary;
        LimitRemove = "LimitRemove", Unary;
        LimitList = "LimitList", Unary;
        ReadLog = "ReadLog", Unary;
        ReadOnlySet = "ReadOnlySet", Unary;
        ReadOnlyGet = "ReadOnlyGet", Unary;
    }
    "tidewaterpb.Pushes" {
        Push = "Push", Unary;
        PushLog = "PushLog", Unary;
    }
    "tidewaterpb.Moving" {
        MoveGet = "MoveGet", Unary;
        MoveStep = "MoveStep", Unary;
        MoveCopy = "MoveCopy", Unary;
    }
    "tidewaterpb.Sharing" {
        Turn = "Turn", Unary;
        Assign = "Assign", Unary;
    }
    "tidewaterpb.Instance" {
        Attach = "Attach", Bidi;
    }
}

impl Method {
    /// Whether it is a unary call whose answer may wait for other clients.
    pub const fn waits_in_line(self) -> bool {
        matches!(
            self,
            Self::Lock | Self::Campaign | Self::Turn | Self::Assign
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shipped_nginx_file_passes_every_method_as_grpc() {
        let file = include_str!("../../../deploy/proxies/nginx.conf");
        let (_, pattern) = file.split_once("location ~ ^/(").unwrap();
        let (packages, _) = pattern.split_once(r")\.").unwrap();
        for method in Method::ALL {
            let has_it = |package| method.path().starts_with(&format!("/{package}."));
            assert!(packages.split('|').any(has_it), "{}", method.path());
        }
    }
}
