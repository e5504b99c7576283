//! Issues tokens.
//!
//! A command's tokens are undelivered until its caller has saved them. Another command for the same names waits for
//! that during a short lease, and then gets the same tokens again. So neither an interruption nor an overlap loses or
//! voids one.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use weir_directory::{Authority, GroupId, Name, UnixSeconds};
use weir_enrollment::{
    Token,
    api::{LineError, Refusal},
};

use crate::{
    account::{Account, Device, Invitation, Kind},
    entry::Delivery,
    error::refuse_input,
    identities::{GroupNames, Invitee, Roster, join_names},
    snapshot::Snapshot,
    token_seeds::{SecretSource, TokenSeeds},
    transaction::Transaction,
};

/// The most devices of one technician, including those with an unused token.
pub const MAX_DEVICE_COUNT: usize = 32;
const MIN_LEASE_SECONDS: u64 = 3;
/// The tokens that a link of about 8 Mbit/s carries in a second.
const TOKENS_PER_LEASE_SECOND: u64 = 5000;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct InviteRequest {
    pub roster: Roster,
    pub lifetime: Option<Duration>,
    /// Includes names that have a valid, unused token.
    pub allow_reissue: bool,
    /// Includes names that have enrolled or are revoked.
    pub allow_reenrollment: bool,
    /// The device that each token adds or replaces. Without one, a token replaces all of the name's devices.
    pub device: Option<Name>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedToken {
    pub name: Name,
    pub kind: Kind,
    pub groups: Vec<Name>,
    pub expires_at: UnixSeconds,
    pub token: String,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct InviteReply {
    pub tokens: Vec<IssuedToken>,
    /// Names that got no token, because they have a valid one, have enrolled or are revoked.
    pub skipped: Vec<Name>,
}

/// What the tokens of one command share.
pub(crate) struct Terms {
    /// With `None`, the tokens count as delivered at once.
    pub command_id: Option<i64>,
    pub expires_at: UnixSeconds,
    /// The name and generation of the admin who receives the tokens.
    pub issuer: (Name, u64),
    pub seeds: TokenSeeds,
}

/// A token to issue.
pub(crate) struct TokenRequest<'a> {
    pub name: &'a Name,
    pub kind: Kind,
    /// With `None` the name keeps its groups.
    pub groups: Option<Vec<GroupId>>,
    pub device: Option<&'a Name>,
    /// Replaces a valid token even if it is undelivered.
    pub is_reissue: bool,
    pub is_replacement: bool,
}

impl Transaction<'_> {
    pub fn invite(&mut self, request: &InviteRequest, terms: &Terms) -> Result<InviteReply, Refusal> {
        let &InviteRequest { ref roster, allow_reissue, allow_reenrollment, ref device, .. } = request;
        let find_error = |Invitee { name, groups, .. }: &Invitee, kind: Kind| {
            let keeps_groups = kind == Kind::Technician && groups.is_empty();
            if device.is_some() && kind != Kind::Technician {
                return Some(format!("{name:?} is {}, and only a technician has devices", kind.get_noun_phrase()));
            }
            let is_unknown = allow_reenrollment && keeps_groups && self.find_groups(name).is_none();
            is_unknown.then(|| format!("the groups of {name:?} are not known, so --re-enroll needs --group"))
        };
        let invitees = self.validate_roster(roster, find_error)?;
        let (mut requests, mut skipped, mut errors) = (Vec::new(), Vec::new(), Vec::new());
        for (Invitee { name, line, .. }, kind, groups) in &invitees {
            let account = self.get_account(name);
            let is_replaced = |it: &&Device| device.as_ref().is_none_or(|name| it.name == *name);
            // A token replaces an enrollment that only a directory shows as it replaces another token.
            let is_enrolled = account
                .iter()
                .flat_map(|it| &it.devices)
                .filter(is_replaced)
                .any(|it| it.keys.is_some() || !allow_reissue);
            let is_dismissed = line.is_some() && self.find_renamed_account(name).is_some_and(|it| it.is_revoked);
            let needs_reenrollment = is_enrolled || is_dismissed || self.is_revoked(name);
            let is_delivered = (account.iter().flat_map(|it| it.iter_valid_invitations(self.now)))
                .any(|it| device.as_ref().is_none_or(|name| it.get_device_name() == *name) && self.is_delivered(it));
            if (needs_reenrollment && !allow_reenrollment) || (is_delivered && !needs_reenrollment && !allow_reissue) {
                skipped.push(name.clone());
                continue;
            }
            if let Some(message) = self.find_scim_token_conflict(name, groups) {
                let Some(line) = *line else { return Err(refuse_input(None, message)) };
                errors.push(LineError { line, message });
            }
            let is_managed = account.is_some_and(|it| it.get_scim_id().is_some());
            requests.push(TokenRequest {
                name,
                kind: *kind,
                groups: Some(groups.clone()).filter(|groups| !groups.is_empty() && !is_managed),
                device: device.as_ref(),
                is_reissue: allow_reissue || needs_reenrollment,
                is_replacement: allow_reenrollment,
            });
        }
        if !errors.is_empty() {
            return Err(Refusal::InvalidLines(errors));
        }
        Ok(InviteReply { tokens: self.issue_tokens(requests, terms)?, skipped })
    }

    /// Returns the distinct invitees with their kinds and groups, or the errors of all rows. `find_error` adds a check.
    pub fn validate_roster(
        &self,
        roster: &Roster,
        find_error: impl Fn(&Invitee, Kind) -> Option<String>,
    ) -> Result<Vec<(Invitee, Kind, Vec<GroupId>)>, Refusal> {
        let (mut distinct, mut indexes) = (Vec::<(Invitee, _, _)>::new(), HashMap::new());
        let mut errors = roster.errors.clone();
        for invitee in &roster.invitees {
            let mut add_invitee = || {
                let (kind, groups) = self.resolve_invitee(invitee)?;
                let index = *indexes.entry(&invitee.name).or_insert(distinct.len());
                match distinct.get(index) {
                    Some((Invitee { name, line, .. }, _, first_groups)) if *first_groups != groups => {
                        return Err(format!("{name:?} has other groups on line {}", line.unwrap_or_default()));
                    }
                    Some(_) => {}
                    None => {
                        let sorted = invitee.groups.iter().cloned().collect::<BTreeSet<_>>().into_iter().collect();
                        distinct.push((Invitee { groups: sorted, ..invitee.clone() }, kind, groups));
                    }
                }
                find_error(invitee, kind).map_or(Ok(()), Err)
            };
            match (add_invitee(), invitee.line) {
                (Err(message), Some(line)) => errors.push(LineError { line, message }),
                (Err(message), None) => return Err(refuse_input(None, message)),
                (Ok(()), _) => {}
            }
        }
        errors.sort_by_key(|error| error.line);
        if errors.is_empty() { Ok(distinct) } else { Err(Refusal::InvalidLines(errors)) }
    }

    pub fn find_valid_invitation(&self, name: &Name, device: Option<&Name>) -> Option<&Invitation> {
        self.get_account(name)?.iter_valid_invitations(self.now).find(|it| it.device.as_ref() == device)
    }

    pub fn is_delivered(&self, invitation: &Invitation) -> bool {
        !self.base.deliveries.contains_key(&invitation.command_id)
    }

    /// A new token voids the earlier ones for the devices that it replaces.
    pub fn issue_tokens(
        &mut self,
        requests: Vec<TokenRequest<'_>>,
        terms: &Terms,
    ) -> Result<Vec<IssuedToken>, Refusal> {
        let (source, group_names) = (terms.seeds.bind_key(&self.authority), GroupNames::new(self.base.contents()));
        let (mut tokens, mut seed_ids) = (Vec::new(), BTreeSet::new());
        for request in requests {
            let (name, kind) = (request.name, request.kind);
            let groups = request.groups.as_deref().or(self.find_deferred_groups(name)).or(self.find_groups(name));
            let groups = group_names.get_names(groups.unwrap_or_default());
            let (invitation, secret, is_repeated) = self.create_invitation(request, terms, &source)?;
            let device = invitation.device.as_ref().map(|device| format!(", device {device}")).unwrap_or_default();
            let detail = format!("{} {}", kind.as_str(), join_names(&groups)).trim_end().to_owned() + &device;
            self.record_audit(if is_repeated { "repeat-invite" } else { "invite" }, name.as_str(), detail);
            let (expires_at, token) = (invitation.expires_at, format_token(&self.authority, name, secret));
            tokens.push(IssuedToken { name: name.clone(), kind, groups, expires_at, token });
            seed_ids.insert(invitation.seed_id);
            self.add_invitation(name, kind, invitation)?;
        }
        if let Some(command_id) = terms.command_id.filter(|_| !tokens.is_empty()) {
            let leased_until = self.now + MIN_LEASE_SECONDS + tokens.len() as u64 / TOKENS_PER_LEASE_SECOND;
            let delivery = Delivery { leased_until, seed_ids: seed_ids.into_iter().collect() };
            self.entry.deliveries.push((command_id, Some(delivery)));
        }
        Ok(tokens)
    }

    /// Also returns the token's secret, and whether an undelivered token is repeated unchanged.
    fn create_invitation(
        &mut self,
        TokenRequest { name, groups, device, is_reissue, is_replacement, .. }: TokenRequest<'_>,
        terms: &Terms,
        source: &SecretSource<'_>,
    ) -> Result<(Invitation, [u8; 24], bool), Refusal> {
        let serial_number = self.create_generation(name);
        let previous = self.find_valid_invitation(name, device);
        let undelivered = previous.filter(|it| !is_reissue && !self.is_delivered(it));
        if undelivered.is_some_and(|it| self.base.deliveries[&it.command_id].leased_until > self.now) {
            return Err(Refusal::Superseded);
        }
        let repeated = undelivered.and_then(|it| Some((it, source.find_secret(name, it)?)));
        let (serial_number, seed_id, secret) = match repeated {
            Some((it, secret)) => (it.serial_number, it.seed_id, secret),
            None => (serial_number, source.seeds.own_id, source.create_secret(name, serial_number)),
        };
        let keeps_groups = |it: &Invitation| {
            groups.as_deref().is_none_or(|new| it.groups.as_deref().or(self.find_groups(name)) == Some(new))
        };
        let is_repeated = repeated.is_some_and(|(it, _)| keeps_groups(it));
        let mut issuers = repeated.map(|(it, _)| it.issuers.clone()).unwrap_or_default();
        if !issuers.contains(&terms.issuer) {
            issuers.push(terms.issuer.clone());
        }
        let invitation = Invitation {
            device: device.cloned(),
            serial_number,
            groups,
            secret_hash: Token::hash_secret(&secret),
            expires_at: terms.expires_at,
            command_id: terms.command_id.unwrap_or(0),
            seed_id,
            is_replacement: is_replacement || previous.is_some_and(|it| it.is_replacement),
            used_generation: None,
            issuers,
        };
        Ok((invitation, secret, is_repeated))
    }

    /// Voids the unused tokens that a revoked admin has received, and returns their names.
    pub fn void_tokens_of_revoked_admins(&mut self) -> Vec<Name> {
        let (contents, now) = (self.contents.clone(), self.now);
        let is_revoked = |(issuer, generation): &(Name, u64)| contents.is_revoked(issuer, *generation);
        // A token may look expired only because this replica's clock is ahead, and no other clock may accept it.
        let is_orphaned =
            |it: &Invitation| it.used_generation.is_none() && it.expires_at > 0 && it.issuers.iter().any(is_revoked);
        let mut names = Vec::new();
        for (name, account) in self.accounts.clone().iter().filter(|(_, it)| it.invitations.iter().any(is_orphaned)) {
            if account.iter_valid_invitations(now).any(is_orphaned) {
                self.record_audit("void-token", name.as_str(), "its issuer is revoked");
                names.push(name.clone());
            }
            let mut account = Account::clone(account);
            account.invitations.iter_mut().filter(|it| is_orphaned(it)).for_each(|it| it.expires_at = 0);
            self.accounts.insert(name.clone(), account.into());
        }
        names
    }

    /// Returns the groups that `name` would have already if the log were complete. Its next token keeps them.
    fn find_deferred_groups(&self, name: &Name) -> Option<&[GroupId]> {
        let is_incomplete = self.is_recent(self.marks.incomplete_at);
        let account = self.get_account(name).filter(|it| is_incomplete && it.devices.is_empty())?;
        account.invitations.iter().rev().find_map(|it| it.groups.as_deref())
    }

    fn add_invitation(&mut self, name: &Name, kind: Kind, mut invitation: Invitation) -> Result<(), Refusal> {
        let mut account =
            self.get_account(name).filter(|it| it.kind == kind).cloned().unwrap_or_else(|| Account::new(kind));
        let (was_revoked, now) = (account.is_revoked, self.now);
        let deferred_groups = self.find_deferred_groups(name).map(<[_]>::to_vec);
        self.reinstate_account(&mut account);
        account.invitations.retain(|it| {
            it.device != invitation.device
                && !invitation.is_successor_of(it)
                && (it.used_generation.is_some() || it.expires_at > now)
        });
        // An unused token for one device changes nothing for the technician's other devices.
        let groups = match &invitation.groups {
            Some(_) if invitation.device.is_some() && !account.devices.is_empty() => None,
            // The log may lack such a device. A reinstated name loses its other groups at once.
            Some(named) if invitation.device.is_some() && self.is_recent(self.marks.incomplete_at) => {
                let kept = Vec::from_iter(account.groups.iter().copied().filter(|id| named.contains(id)));
                (was_revoked && kept != account.groups).then_some(kept)
            }
            _ => invitation.groups.take(),
        };
        if invitation.groups.is_some() {
            // Without a device, whichever token is used first must give the technician groups.
            let replacement = deferred_groups.and(invitation.groups.clone());
            account.invitations.iter_mut().for_each(|it| it.groups = it.groups.take().and(replacement.clone()));
        } else if groups.is_none() {
            invitation.groups = deferred_groups;
        }
        groups.iter().for_each(|groups| account.set_groups(groups.clone(), self.entry.version));
        account.invitations.push(invitation);
        let invited = account.invitations.iter().filter_map(|it| it.device.as_ref());
        if invited.chain(account.devices.iter().map(|it| &it.name)).collect::<BTreeSet<_>>().len() > MAX_DEVICE_COUNT {
            return Err(refuse_input(
                None,
                format!("{name:?} has {MAX_DEVICE_COUNT} devices already; revoke one first"),
            ));
        }
        if groups.is_none() {
            self.set_account(name, account);
            return Ok(());
        }
        self.set_memberships(name, account, None)
    }
}

impl Snapshot {
    /// Fills in the tokens of the command `command_id`, whose stored reply has none.
    pub fn repeat_tokens(
        &self,
        tokens: &mut [IssuedToken],
        command_id: i64,
        seeds: &TokenSeeds,
    ) -> Result<(), Refusal> {
        let source = seeds.bind_key(&self.authority);
        for IssuedToken { name, token, .. } in tokens {
            let invitations = self.get_account(name).into_iter().flat_map(|account| &account.invitations);
            let mut own_invitations = invitations.filter(|invitation| invitation.command_id == command_id);
            let secret =
                own_invitations.find_map(|invitation| source.find_secret(name, invitation)).ok_or_else(|| {
                    let message = format!(
                        "this command was interrupted, and another command has changed {name:?} since; \
                     check `weir admin audit` before you run it again"
                    );
                    refuse_input(None, message)
                })?;
            *token = format_token(&self.authority, name, secret);
        }
        Ok(())
    }
}

fn format_token(authority: &Authority, name: &Name, secret: [u8; 24]) -> String {
    let (controllers, pinned_key) = (authority.controllers.clone(), authority.chain().newest_key());
    Token { name: name.clone(), controllers, pinned_key, secret }.to_string()
}
