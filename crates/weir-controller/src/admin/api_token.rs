//! The bearer tokens of the JSON API. Each belongs to an admin account, and so has its role and is revoked like it.

use aws_lc_rs::constant_time::verify_slices_are_equal;
use data_encoding::BASE64URL_NOPAD;
use weir_directory::{Name, UnixSeconds, decode, encode};
use weir_enrollment::{Token, api::Refusal, get_unix_seconds};

use super::authentication::check_admin_name;
use crate::{
    account::{Account, AdminRole, Device, Kind},
    error::refuse_input,
    fleet::format_variant,
    snapshot::Snapshot,
    transaction::Transaction,
};

const PREFIX: &str = "weirapi1";

/// What the controller sees of a token.
pub(crate) struct ApiToken {
    pub name: Name,
    pub secret_hash: [u8; 32],
}

impl ApiToken {
    /// Also returns the token's text, which only its holder keeps.
    pub fn generate(name: Name) -> (Self, String) {
        let secret: [u8; 32] = rand::random();
        let text = format!("{PREFIX}{}", BASE64URL_NOPAD.encode(&encode(&(&name, secret))));
        (Self { name, secret_hash: Token::hash_secret(&secret) }, text)
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (name, secret): (Name, [u8; 32]) =
            decode(&BASE64URL_NOPAD.decode(text.strip_prefix(PREFIX)?.as_bytes()).ok()?)?;
        Some(Self { name, secret_hash: Token::hash_secret(&secret) })
    }

    /// Returns the token's role, unless it is unknown, revoked or has expired.
    pub fn check(&self, snapshot: &Snapshot) -> Result<AdminRole, Refusal> {
        let (device, role) = self.find_device(snapshot)?;
        if get_unix_seconds() >= device.expires_at { Err(Refusal::TokenExpired) } else { Ok(role) }
    }

    pub fn find_device<'a>(&self, snapshot: &'a Snapshot) -> Result<(&'a Device, AdminRole), Refusal> {
        let account = snapshot.get_account(&self.name).ok_or(Refusal::InvalidToken)?;
        let is_match =
            |it: &&Device| it.token_hash.is_some_and(|hash| verify_slices_are_equal(&hash, &self.secret_hash).is_ok());
        account.devices.iter().find(is_match).zip(account.role).ok_or(Refusal::InvalidToken)
    }
}

impl Transaction<'_> {
    pub(super) fn add_api_token(
        &mut self,
        name: &Name,
        role: AdminRole,
        secret_hash: [u8; 32],
        expires_at: UnixSeconds,
    ) -> Result<(), Refusal> {
        check_admin_name(self.base, name)?;
        if self.get_account(name).is_some_and(|account| !account.devices.is_empty()) {
            return Err(refuse_input(None, format!("the name {name:?} is in use; revoke it first")));
        }
        let device = Device::create_unrecorded(self.create_generation(name), None);
        let devices = vec![Device { token_hash: Some(secret_hash), expires_at, ..device }];
        let revocation_version = self.get_account(name).map_or(0, |account| account.revocation_version);
        self.set_account(name, Account { role: Some(role), devices, revocation_version, ..Account::new(Kind::Admin) });
        self.record_audit("add-token", name.as_str(), format_variant(role));
        Ok(())
    }
}
