//! What each admin role may do.

use std::fs;

use weir_enrollment::api::Refusal;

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
        &[
            "invite ada --re-enroll",
            "invite ada --device phone --lifetime 7days",
            "revoke ada --device phone",
            "revoke bo",
        ],
        &[
            "invite ada --group ops",
            "invite joiner",
            "invite ada --device watch --lifetime 8days",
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

#[tokio::test]
async fn revoking_an_admin_voids_the_unused_tokens_that_the_admin_has_issued() {
    for (is_forked, is_revoked_first) in [(false, false), (true, false), (true, true)] {
        let mut network = Network::start().await;
        let (mut relay, mut context) = (network.add_node("relay-0").await, network.create_admin_context());
        context.admin.credential = Some(network.get_path("desk"));
        network.add_node("ada --group field").await;
        let other_token = network.invite("ada --device other").await;
        network.run_admin("add-admin desk --role help-desk --output @desk").await.unwrap();
        network.run_admin("backup @backup").await.unwrap();
        if is_revoked_first {
            network.run_admin("revoke desk").await.unwrap();
            restore_and_fork(&mut network, &mut relay, Some("backup")).await;
        }
        let issue_token = async |device: &str| {
            network.run_admin_as(&context, &format!("invite ada --device {device}")).await.unwrap()
        };
        let (used_token, unused_token) = (issue_token("tablet").await, issue_token("phone").await);
        let mut tablet = network.enroll(&used_token, "tablet").await.unwrap();
        if !is_revoked_first {
            if is_forked {
                restore_and_fork(&mut network, &mut relay, Some("backup")).await;
            }
            network.run_admin("revoke desk").await.unwrap();
        }
        relay.synchronize_directory().await;
        network.run_admin("add-admin desk --role help-desk --output @successor").await.unwrap();
        assert_eq!(get_refusal(network.enroll(&unused_token, "phone").await), Refusal::TokenExpired);
        assert!(network.run_admin("audit ada").await.unwrap().contains("void-token"));
        tablet.renew_identity().await.unwrap();
        if !is_forked {
            network.enroll(&other_token, "other").await.unwrap();
        }
    }
}
