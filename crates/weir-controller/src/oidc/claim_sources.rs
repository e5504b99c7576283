//! Tells a user without groups from an answer that does not list groups.
//!
//! Providers omit an empty claim. They may also have the claim only in ID tokens, and answer a refresh with no ID token,
//! or with one that has none of the user's attributes.

use super::provider::Claims;
use crate::oidc_config::OidcConfig;

/// What a login has shown. With the default, an absent claim is empty in either source.
#[derive(Clone, Copy, Default)]
pub(super) struct ClaimSources {
    /// UserInfo lacked the groups that the ID token had.
    is_missing_in_user_info: bool,
    /// The latest ID token with groups also had `name_claim`.
    has_name_in_id_token: bool,
}

impl ClaimSources {
    pub fn from_bits(bits: u8) -> Self {
        Self { is_missing_in_user_info: bits & 1 != 0, has_name_in_id_token: bits & 2 != 0 }
    }

    pub fn to_bits(self) -> u8 {
        u8::from(self.is_missing_in_user_info) | u8::from(self.has_name_in_id_token) << 1
    }

    /// Learns from an answer whose ID token has the groups. `user_info` is `None` if it was not fetched.
    pub fn record_answer(&mut self, config: &OidcConfig, id_token: &Claims, user_info: Option<&Claims>) {
        let Some(claim) = config.groups_claim.as_ref().filter(|claim| id_token.contains_key(*claim)) else { return };
        self.has_name_in_id_token = id_token.contains_key(&config.name_claim);
        self.is_missing_in_user_info = user_info.map_or(self.is_missing_in_user_info, |it| !it.contains_key(claim));
    }

    /// Returns whether these sources have the user's groups, or would have them if there were any.
    pub fn has_groups(&self, config: &OidcConfig, id_token: Option<&Claims>, user_info: Option<&Claims>) -> bool {
        let Some(claim) = &config.groups_claim else { return true };
        let has_attributes = |claims: &Claims| !self.has_name_in_id_token || claims.contains_key(&config.name_claim);
        id_token.is_some_and(|claims| claims.contains_key(claim) || has_attributes(claims))
            || user_info.is_some_and(|claims| claims.contains_key(claim) || !self.is_missing_in_user_info)
    }
}
