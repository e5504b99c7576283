//! The servers that systemd-resolved would ask for a name.

use std::{collections::BTreeSet, net::SocketAddr};

use serde::{Deserialize, Serialize};

use crate::names::is_within_domain;

/// The settings of one link, or the global ones.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// In the order in which they are tried.
    pub servers: Vec<SocketAddr>,
    /// The root is empty.
    pub domains: BTreeSet<String>,
    pub is_default_route: bool,
}

impl Scope {
    pub fn for_servers(servers: Vec<SocketAddr>) -> Self {
        Self { servers, domains: BTreeSet::new(), is_default_route: true }
    }

    /// Returns `None` if it gets no query for `name`. Only the scopes with the highest rank do.
    fn get_rank(&self, name: &str) -> Option<usize> {
        let domains = self.domains.iter().filter(|domain| is_within_domain(name, domain));
        domains.map(|domain| domain.len() + 1).max().or(self.is_default_route.then_some(0))
    }
}

/// Returns the servers of each scope that is asked for `name`. No server gets a single label.
pub fn select_servers(scopes: &[Scope], name: &str) -> Vec<Vec<SocketAddr>> {
    if !name.is_empty() && !name.contains('.') {
        return Vec::new();
    }
    let best_rank = scopes.iter().filter_map(|scope| scope.get_rank(name)).max().or(Some(0));
    scopes.iter().filter(|scope| scope.get_rank(name) == best_rank).map(|scope| scope.servers.clone()).collect()
}
