//! Who may do what.

use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::{Error, Peer};

/// A switch appends and cannot read; an analyst reads and cannot append; an administrator does everything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Read,
    Append,
    Admin,
}

impl Role {
    pub fn require(self, needed: Role) -> Result<(), Error> {
        if self == needed || self == Role::Admin { Ok(()) } else { Err(Error::Forbidden) }
    }
}

impl Peer {
    pub fn authorize(&self, token: &str) -> Result<Role, Error> {
        let is_admin =
            !token.is_empty() && bool::from(token.as_bytes().ct_eq(self.0.config.admin_token.as_bytes()));
        is_admin.then_some(Role::Admin).ok_or(Error::Unauthorized)
    }
}
