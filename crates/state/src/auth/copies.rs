//! Users and roles that come from etcd.

use tidewater_wire::{authpb, operatorpb::MovedRules};

use super::{Auth, User};

impl From<authpb::User> for User {
    fn from(mut user: authpb::User) -> Self {
        user.roles.sort();
        Self {
            name: String::from_utf8_lossy(&user.name).into_owned(),
            password_hash: user.password.into(),
            no_password: user.options.is_some_and(|options| options.no_password),
            roles: user.roles,
            ..Self::default()
        }
    }
}

impl Auth {
    /// Replaces every user and role. A login stays valid unless its user's password has changed.
    pub(crate) fn replace_rules(&mut self, rules: MovedRules) {
        let old = self.clone();
        self.settings.revision = rules.revision.max(old.revision().saturating_add(1));
        (old.users.names().iter()).for_each(|name| self.remove_user(name));
        (old.roles.names().iter()).for_each(|name| self.remove_role(name));
        for user in rules.users.into_iter().map(User::from) {
            let same =
                (old.users.get(&user.name)).filter(|it| it.password_hash == user.password_hash);
            self.put_user(User {
                password_revision: same.map_or(self.revision(), |it| it.password_revision),
                extended_tokens: same.map_or(Vec::new(), |it| it.extended_tokens.clone()),
                ..user
            });
        }
        rules.roles.into_iter().for_each(|role| self.put_role(role));
        self.review_limits();
    }
}
