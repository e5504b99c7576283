//! What each admin role may do.

use std::fs;

use crate::{merge::restore_and_fork, support::*};

#[tokio::test]
async fn each_command_needs_its_role() {
    let network = Network::start().await;
    network.add_node("relay-0").await;
    network.run_admin("invite ada bo leaver --group field").await.unwrap();
    network.run_admin("revoke leaver").await.unwrap();
    fs::write(network.get_path("staff.csv"), "name,groups\nada,ops\n").unwrap();
    let roles = ["auditor", "help-desk", "owner"];
    for role in roles {
        network.run_admin(&format!("add-admin {role} --role {role} --output @{role}")).await.unwrap();
    }
    let commands: [&[&str]; 3] = [
        &[
            "status",
            "list",
            "devices",
            "audit --verify",
            "show ada",
            "sync @staff.csv --dry-run",
            "apply @network.toml --dry-run",
        ],
        &["invite ada --re-enroll", "invite ada --device phone", "revoke ada --device phone", "revoke bo"],
        &[
            "invite ada --group ops",
            "invite joiner",
            "invite leaver --re-enroll",
            "invite relay-0 --re-enroll",
            "set-groups ada field",
            "grant ada ops --for 1h",
            "revoke relay-0",
            "revoke --force stranger",
            "sync @staff.csv --yes",
            "apply @network.toml",
            "add-admin other --output @other",
            "add-token script --role auditor",
            "revoke script",
            "backup @backup",
            "rotate-key",
        ],
    ];
    let mut context = network.create_admin_context();
    for (required_index, command) in
        commands.iter().enumerate().flat_map(|(index, it)| it.iter().map(move |it| (index, it)))
    {
        for (index, role) in roles.iter().enumerate().take(required_index + 1) {
            context.admin.credential = Some(network.get_path(role));
            match network.run_admin_as(&context, command).await {
                Ok(_) => assert_eq!(index, required_index, "{role} may run {command}"),
                Err(error) => {
                    assert!(index < required_index && error.contains("needs the role"), "{role}, {command}: {error}")
                }
            }
        }
    }
}

#[tokio::test]
async fn role_outlasts_a_renewal_and_the_loss_of_the_account() {
    let mut network = Network::start().await;
    let (mut relay, mut context) = (network.add_node("relay-0").await, network.create_admin_context());
    context.admin.credential = Some(network.get_path("grace"));
    network.run_admin("add-admin grace --role auditor --output @grace").await.unwrap();
    network.run_admin("rotate-key").await.unwrap();
    network.run_admin_as(&context, "list").await.unwrap();
    restore_and_fork(&mut network, &mut relay, None).await;
    assert!(network.run_admin_as(&context, "rotate-key").await.unwrap_err().contains("has the role auditor"));
}
