//! Tests of real controllers on loopback, driven through `weir admin` and the node library.

mod access;
mod admin;
mod admin_files;
mod audit;
mod confidentiality;
mod database;
mod database_link;
mod database_traffic;
mod devices;
mod enrollment;
mod failover;
mod interruptions;
mod json_api;
mod known_issues;
mod merge;
mod model;
mod recovery;
mod renewal;
mod replicas;
mod roaming_timeout;
mod roles;
mod staff;
mod storage_faults;
mod support;
mod token_groups;
mod upgrade;
