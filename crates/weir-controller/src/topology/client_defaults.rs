//! Validates the topology's `[client]` table.

use std::collections::{BTreeMap, HashMap};

use toml::{Spanned, Value};
use weir_directory::{Name, Protocol, normalize_host};
use weir_enrollment::api::Refusal;
use weir_settings::client_defaults::check_default;

use super::Topology;

pub(super) type ClientTable = BTreeMap<Spanned<String>, Value>;

impl Topology<'_> {
    /// Returns the TOML text of each value. `self.services` is complete.
    pub(super) fn parse_client_defaults(&self, table: &ClientTable) -> Result<BTreeMap<Name, String>, Refusal> {
        let (mut defaults, mut keys_by_port) = (BTreeMap::new(), HashMap::new());
        for (key, value) in table {
            let (offset, key) = (key.span().start, key.get_ref());
            let refuse_value = |message| self.refuse_at(offset, format!("client.{key}: {message}"));
            for (destination, address) in check_default(key, value).map_err(refuse_value)? {
                if let Some(destination) = destination.as_ref().filter(|it| !self.services.contains_key(it.host())) {
                    return Err(refuse_value(format!("unknown service {:?}", destination.host())));
                }
                let protocol = destination.as_ref().map_or(Protocol::Tcp, |it| it.protocol);
                let listener = destination.map_or(key.clone(), |it| it.to_string());
                if let Some(other) = keys_by_port.insert((protocol == Protocol::Tcp, address), listener.clone()) {
                    return Err(refuse_value(format!("{listener} and {other} both listen on {address}")));
                }
            }
            let mut patterns = value.as_array().into_iter().flatten().filter_map(Value::as_str);
            if let Some(pattern) = patterns.find(|pattern| key == "allowed_hosts" && spans_registrants(pattern)) {
                return Err(refuse_value(format!(
                    "{pattern:?} matches anyone's domain below a public suffix; expected a registered domain after \
                     the wildcard"
                )));
            }
            defaults.insert(key.parse().expect("each accepted key is a name"), value.to_string());
        }
        Ok(defaults)
    }
}

/// Whether different owners can register hosts that match `pattern`. Clients lack the Public Suffix List, for its size.
fn spans_registrants(pattern: &str) -> bool {
    let pattern = normalize_host(pattern);
    let domain = pattern.rsplit_once('*').and_then(|(_, suffix)| Some(suffix.split_once('.')?.1));
    domain.is_some_and(|domain| psl::domain_str(&format!("label.{domain}")).is_none_or(|it| it.len() > domain.len()))
}
