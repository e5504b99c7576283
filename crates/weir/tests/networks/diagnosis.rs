//! `weir doctor`, `weir status` and `weir admin show` name the part of the path that limits a transfer.

use std::{
    io::{self, Write},
    net::{Ipv4Addr, TcpListener},
    thread,
    time::Duration,
};

use weir_lab::LinkConfig;

use super::fixture::*;
use crate::support::{deployment::*, *};

const SERVICE_PORT: u16 = 9000;

/// Starts an endless download from a service that pauses for `write_interval` after each 4 KiB, and waits until each
/// command names `bottleneck`. A busy machine may be the real limit for a while, so other verdicts are no failure.
fn check_verdict(
    bottleneck: &str,
    write_interval: Duration,
    add_links: impl FnOnce(&Deployment, &HostedNode),
) -> (Deployment, HostedNode) {
    let services = &[("feed", SERVICE_PORT)];
    let deployment = Deployment::start(DeploymentOptions { relay_count: 3, services, ..Default::default() });
    let listener = deployment.connector.host.run(|| TcpListener::bind((Ipv4Addr::LOCALHOST, SERVICE_PORT)).unwrap());
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            thread::spawn(move || {
                while stream.write_all(&[0; 4096]).is_ok() {
                    thread::sleep(write_interval);
                }
            });
        }
    });
    let mut client = deployment.create_client("laptop", weir_lab::AddressFamilies::Ipv4);
    deployment.enroll_node(&client);
    add_links(&deployment, &client);
    client.start();
    let mut stream = client.open_stream("feed", SERVICE_PORT).unwrap();
    thread::spawn(move || io::copy(&mut stream, &mut io::sink()));
    let row = format!("download   {bottleneck} (limit)");
    wait_until(&format!("the doctor names {bottleneck}"), || {
        let output = client.create_command(&["doctor", "feed"]).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        println!("{text}");
        text.contains("Site site, now: The download") && text.contains(&row) && text.starts_with("laptop is connected")
    });
    wait_until(&format!("the status names {bottleneck}"), || {
        client.read_json(&["status"])["measurements"][0]["diagnosis"]["download"]["bottleneck"]
            == bottleneck.replace(' ', "_")
    });
    wait_until(&format!("the admin sees {bottleneck}"), || deployment.run_admin(&["show", "laptop"]).contains(&row));
    (deployment, client)
}

fn parse_link(text: &str) -> LinkConfig {
    text.parse().unwrap()
}

#[test]
fn lossy_access_link_is_named_with_its_loss() {
    require_lab!();
    let (_deployment, client) = check_verdict("access link or entry relay", Duration::ZERO, |deployment, client| {
        add_access_link(deployment, client, parse_link("rate=1 delay=10 loss=0.05"));
    });
    wait_until("the doctor shows the loss, on that link alone", || {
        let segments = client.read_json(&["doctor"])["measurements"][0]["diagnosis"]["download"]["segments"].take();
        println!("{segments}");
        let [access, site] = [0, 2].map(|index| segments[index]["loss_permille"].as_u64());
        access.is_some_and(|loss| (25..100).contains(&loss)) && site.is_some_and(|loss| loss < 10)
    });
}

#[test]
fn narrow_links_between_relays_are_named() {
    require_lab!();
    check_verdict("relays", Duration::ZERO, |deployment, _| {
        let link = deployment.lab.add_link("backbone", parse_link("rate=2")).unwrap();
        for (source, destination) in
            deployment.relays.iter().flat_map(|it| deployment.relays.iter().map(move |other| (it, other)))
        {
            deployment.lab.add_route(&source.host, &destination.host, &link).unwrap();
        }
    });
}

#[test]
fn full_site_uplink_is_named() {
    require_lab!();
    check_verdict("site uplink or last relay", Duration::ZERO, |deployment, _| {
        add_access_link(deployment, &deployment.connector, parse_link("rate=1"));
    });
}

#[test]
fn slow_service_is_named() {
    require_lab!();
    check_verdict("service", Duration::from_millis(40), |_, _| {});
}

#[test]
fn failure_of_one_host_is_not_blamed_on_the_working_host_of_its_service() {
    require_lab!();
    let deployment = Deployment::start(DeploymentOptions { relay_count: 3, ..Default::default() });
    add_site_hosts(&deployment, &[("up.plant.example", "10.20.0.1"), ("down.plant.example", "10.20.0.2")]);
    allow_networks(&deployment, "['10.20.0.0/16']");
    add_services(&deployment, "[[service]]\nname = 'plant'\nsite = 'site'\nhosts = ['*.plant.example']\nport = 80\n");
    let _listener = deployment.connector.host.run(|| TcpListener::bind("10.20.0.1:80").unwrap());
    let client = deployment.start_client("laptop");
    let run_doctor = |target| client.read_json(&["doctor", target]);
    wait_until("the host works", || run_doctor("up.plant.example:80")["code"] == "ok");
    let diagnosis = run_doctor("down.plant.example:80");
    let names_host = diagnosis["message"].as_str().unwrap().contains("The host down.plant.example:80 of plant");
    assert!(diagnosis["code"] == "service_down" && names_host, "{diagnosis}");
    assert_eq!(run_doctor("up.plant.example:80")["code"], "ok");
}
