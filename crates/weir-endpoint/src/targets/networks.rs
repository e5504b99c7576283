//! Which addresses a connector may dial for a target that is not in its own file.

use std::{net::IpAddr, str::FromStr, sync::LazyLock};

use ipnet::IpNet;
use weir_directory::{HostEntry, HostPattern};

/// They lead to the connector's own host, or to its cloud's metadata service: loopback, link-local, "this network",
/// and the addresses that AWS and Alibaba Cloud use outside those ranges.
static RESTRICTED_NETWORKS: LazyLock<[IpNet; 7]> = LazyLock::new(|| {
    ["127.0.0.0/8", "169.254.0.0/16", "0.0.0.0/8", "100.100.100.200/32", "::/127", "fe80::/10", "fd00:ec2::254/128"]
        .map(|text| text.parse().expect("each text is a subnet"))
});

/// An entry of `allowed_networks`: a subnet or a single address.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AllowedNetwork(IpNet);

impl FromStr for AllowedNetwork {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.parse() {
            Ok(HostEntry { pattern: HostPattern::Subnet(subnet), port: None }) => Ok(Self(subnet)),
            Err(error @ weir_directory::HostEntryError::HostBits(_)) => Err(error.to_string()),
            _ => Err(format!("invalid network {text:?}: expected an IP address or a subnet, such as \"10.1.0.0/16\"")),
        }
    }
}

impl AllowedNetwork {
    /// A restricted address needs an entry that lies within its range, so `0.0.0.0/0` does not allow it.
    pub(super) fn allows_address(self, address: IpAddr) -> bool {
        let address = address.to_canonical();
        let is_group = address.is_multicast() || address == IpAddr::from([255; 4]);
        let mut restrictions = RESTRICTED_NETWORKS.iter().filter(|network| network.contains(&address));
        self.0.contains(&address) && !is_group && restrictions.all(|network| network.contains(&self.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restricted_address_needs_an_entry_within_its_range() {
        for (network, address, expected) in [
            ("10.0.0.0/8", "10.255.0.1", true),
            ("10.0.0.0/8", "::ffff:10.0.0.1", true),
            ("10.0.0.0/8", "11.0.0.1", false),
            ("0.0.0.0/0", "192.0.2.1", true),
            ("0.0.0.0/0", "127.0.0.2", false),
            ("0.0.0.0/0", "0.0.0.0", false),
            ("0.0.0.0/0", "224.0.0.251", false),
            ("169.0.0.0/8", "169.254.7.7", false),
            ("::/0", "::ffff:127.0.0.1", false),
            ("::/0", "::1", false),
            ("::/0", "::", false),
            ("::/0", "fe80::7", false),
            ("127.0.0.0/8", "127.0.0.2", true),
            ("127.0.0.1", "127.0.0.2", false),
            ("169.254.7.0/24", "169.254.7.7", true),
            ("::1", "::1", true),
        ] {
            let is_allowed = network.parse::<AllowedNetwork>().unwrap().allows_address(address.parse().unwrap());
            assert_eq!(is_allowed, expected, "{network} {address}");
        }
    }
}
