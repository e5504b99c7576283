//! The syntax of `weir admin`.

use std::{path::PathBuf, time::Duration};

use clap::{Args, Subcommand};
use weir_directory::Name;

use super::{
    api::{AdminRole, Kind},
    staff_list::ColumnOptions,
};

/// Manage a network's topology, identities and keys
#[derive(Debug, Clone, Args)]
pub struct AdminArgs {
    /// Print JSON for scripts
    #[arg(long, global = true)]
    pub json: bool,
    #[command(subcommand)]
    pub command: AdminCommand,
}

#[derive(Debug, Clone, Subcommand)]
pub enum AdminCommand {
    /// Create a network and its first admin credential, on the controller's machine
    Init {
        /// Where nodes reach a controller; repeat for each replica
        #[arg(long = "address", value_name = "HOST:PORT", required = true)]
        addresses: Vec<String>,
        /// The name of the first admin
        #[arg(long, default_value = "admin")]
        name: Name,
    },
    /// Show what needs attention, the directory version and the signing keys
    Status,
    /// Show each relay's and connector's health, last contact, version and load
    Nodes,
    /// Show each service's health at each of its site's connectors
    Services,
    /// Show who is connected, by which path and at what RTT
    Sessions {
        /// Only the sessions of this technician, site, connector or relay
        name: Option<Name>,
    },
    /// Show a technician's last contact, version and recent errors, and what limits their transfers
    Show { name: Name },
    /// Show who has reached which service, when, from which device and with how many bytes
    Access(super::access::AccessArgs),
    /// Make the network match a topology file, all or nothing
    Apply {
        file: PathBuf,
        #[command(flatten)]
        approval: ApprovalArgs,
    },
    /// Show the regions, relays, sites, connectors, groups and services
    Topology,
    /// Issue single-use enrollment tokens for technicians, or for relays and connectors in the topology
    Invite(InviteArgs),
    /// Make the technicians match a CSV file: invite joiners, change groups and revoke leavers
    Sync(SyncArgs),
    /// Replace a technician's groups, with effect on live streams
    SetGroups {
        name: Name,
        #[arg(value_delimiter = ',', required_unless_present = "none")]
        groups: Vec<Name>,
        /// Remove the technician from every group
        #[arg(long, conflicts_with = "groups")]
        none: bool,
    },
    /// Add a technician to a group for a limited time
    Grant {
        name: Name,
        group: Name,
        /// How long the membership lasts, such as 8h
        #[arg(long = "for", value_name = "DURATION", value_parser = humantime::parse_duration)]
        #[arg(required_unless_present = "end")]
        duration: Option<Duration>,
        /// End the membership now
        #[arg(long, conflicts_with = "duration")]
        end: bool,
    },
    /// Let a user of the identity provider sign in as a technician, who is created if the name is new
    Link {
        name: Name,
        /// The user's value of controller.oidc.subject_claim
        #[arg(required_unless_present = "none", allow_hyphen_values = true)]
        subject: Option<String>,
        /// Remove the link, and revoke the devices that have signed in
        #[arg(long, conflicts_with = "subject")]
        none: bool,
    },
    /// Let SCIM take access from this many technicians within the next day
    AllowRemovals { count: u32 },
    /// List devices, with their versions and last contacts
    Devices {
        /// Only the devices of this technician
        name: Option<Name>,
    },
    /// List identities
    List { kind: Option<Kind> },
    /// Revoke the credentials and unused tokens of technicians, relays, connectors or admins
    Revoke {
        #[arg(required = true)]
        names: Vec<Name>,
        /// Also revoke names that the database does not know, as after a restoration
        #[arg(long)]
        force: bool,
        /// Revoke only this device of the technician
        #[arg(long, conflicts_with = "force")]
        device: Option<Name>,
    },
    /// Show the newest entries of the audit log
    Audit {
        /// Only entries with this actor or subject
        name: Option<Name>,
        #[arg(long, default_value_t = 100)]
        limit: u32,
        /// Check that no entry has been altered or removed in the database
        #[arg(long, conflicts_with_all = ["name", "limit"])]
        verify: bool,
    },
    /// Create a credential file for another admin
    AddAdmin {
        name: Name,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// What the admin may do
        #[arg(long, value_enum, default_value = "owner")]
        role: AdminRole,
        /// Sign with the key on this controller machine, when no admin credential is left
        #[arg(long)]
        offline: bool,
    },
    /// Print a new token for the JSON API; `revoke NAME` ends it
    AddToken {
        name: Name,
        /// What the token may do
        #[arg(long, value_enum)]
        role: AdminRole,
        /// How long it is valid, such as 30days [default: controller.admin_credential_lifetime]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        lifetime: Option<Duration>,
    },
    /// Sign with a new key from now on; nodes renew their credentials by themselves
    RotateKey,
    /// Refuse credentials that are signed by any key but the newest
    RetireKeys {
        /// Retire even if some nodes have not renewed
        #[arg(long)]
        force: bool,
    },
    /// Save a consistent copy of the SQLite database
    Backup { file: PathBuf },
    /// Create an empty database if this machine's is lost, and otherwise show what a restoration could not restore
    Recover(ApprovalArgs),
    /// Let a started controller answer although too few relays have reported
    SkipCatchUp,
}

#[derive(Debug, Clone, Copy, Args)]
pub struct ApprovalArgs {
    /// Print the changes without making them
    #[arg(long)]
    pub dry_run: bool,
    /// Do not ask for confirmation
    #[arg(long, short)]
    pub yes: bool,
}

#[derive(Debug, Clone, Args)]
pub struct InviteArgs {
    #[arg(required_unless_present = "csv", conflicts_with_all = ["csv", "ColumnOptions"])]
    pub names: Vec<Name>,
    /// A file with the columns `name` and `groups`
    #[arg(long, value_name = "FILE")]
    pub csv: Option<PathBuf>,
    #[command(flatten)]
    pub common: RosterArgs,
    /// Also replace the valid, unused tokens of names in the CSV file
    #[arg(long, requires = "csv")]
    pub reissue: bool,
    /// Also invite names that have enrolled or are revoked; using the token revokes the previous credential
    #[arg(long)]
    pub re_enroll: bool,
    /// Add a device with this name, and keep the technician's other devices
    #[arg(long)]
    pub device: Option<Name>,
}

#[derive(Debug, Clone, Args)]
pub struct SyncArgs {
    /// All technicians, with the columns `name` and `groups`
    pub file: PathBuf,
    #[command(flatten)]
    pub common: RosterArgs,
    /// Also invite the names in the file that are revoked
    #[arg(long)]
    pub reinstate: bool,
    /// Change nothing if more would be revoked, or would only lose groups [default with --yes: 10, or 5% of the rows if that is more]
    #[arg(long, value_name = "COUNT")]
    pub max_revocations: Option<usize>,
    /// Change nothing if more would gain a group, joiners included [default with --yes: the same, except for the
    /// network's first list]
    #[arg(long, value_name = "COUNT")]
    pub max_grants: Option<usize>,
    #[command(flatten)]
    pub approval: ApprovalArgs,
}

#[derive(Debug, Clone, Args)]
pub struct RosterArgs {
    #[command(flatten)]
    pub columns: ColumnOptions,
    /// A group for every name; repeat it or separate groups with commas
    #[arg(long = "group", alias = "groups", value_name = "GROUP", value_delimiter = ',')]
    pub groups: Vec<Name>,
    /// How long the tokens are valid, such as 48h [default: controller.token_lifetime]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub lifetime: Option<Duration>,
    /// Write the tokens to a new owner-only CSV file
    #[arg(long, value_name = "FILE")]
    pub output: Option<PathBuf>,
}
