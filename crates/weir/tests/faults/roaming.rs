//! The client's own network is slow, changes or goes down. Streams stay open for `roaming_timeout`.

use std::{
    fs,
    sync::OnceLock,
    thread,
    time::{Duration, SystemTime},
};

use weir_lab::{ForgetMode, Host, Lab, Nat};

use crate::{
    breaks::*,
    load::get_longest_pause_ms,
    relay_failure::{BUSY, IDLE, Traffic},
    scenario::*,
    support::*,
};

const OUTAGE_DURATION: Duration = Duration::from_secs(10);

fn check_access_outage((options, stream_count): Traffic) {
    run_scenario("", |mut scenario| {
        scenario.add_access_link(0, create_link_config(10.0, 20));
        let load = scenario.start_load(0, options);
        scenario.wait_for_confirmed_streams(0, stream_count);
        scenario.wait_for_path(0);
        let (client, connector) = (scenario.get_client(0), scenario.get_node("connector-0"));
        let outage = scenario.lab.add_partition(select_process(client), scenario.select_relay_ports()).unwrap();
        let failed_at = SystemTime::now();
        thread::sleep(OUTAGE_DURATION);
        scenario.lab.remove_black_hole(outage);
        let breaks = assert_reported_breaks(client, connector, stream_count, RESUMED);
        assert_timely_interruptions(&format!("10 s outage, {options}"), &breaks, failed_at);
        load.assert_success();
        assert_eq!(scenario.assert_valid_history().reset_stream_count, 0);
    });
}

#[test]
fn idle_streams_survive_a_10_s_access_outage() {
    check_access_outage(IDLE);
}

#[test]
fn busy_streams_survive_a_10_s_access_outage() {
    check_access_outage(BUSY);
}

#[test]
fn streams_survive_a_client_that_sleeps() {
    run_scenario("", |mut scenario| {
        scenario.add_access_link(0, create_link_config(10.0, 20));
        let load = scenario.start_load(0, BUSY.0);
        scenario.wait_for_confirmed_streams(0, BUSY.1);
        let (client, connector) = (scenario.get_client(0), scenario.get_node("connector-0"));
        client.pause();
        thread::sleep(OUTAGE_DURATION);
        client.resume();
        assert_reported_breaks(client, connector, BUSY.1, RESUMED);
        load.assert_success();
        assert_eq!(scenario.assert_valid_history_within(OUTAGE_DURATION + FAILURE_TIMEOUT).reset_stream_count, 0);
    });
}

#[test]
fn an_outage_longer_than_the_roaming_timeout_resets_both_applications() {
    let roaming_timeout = Duration::from_secs(6);
    run_scenario("--set client.roaming_timeout=6s --set connector.roaming_timeout=6s", |mut scenario| {
        scenario.add_access_link(0, create_link_config(10.0, 20));
        let load = scenario.start_load(0, BUSY.0);
        scenario.wait_for_confirmed_streams(0, BUSY.1);
        scenario.wait_for_path(0);
        let (client, connector) = (scenario.get_client(0), scenario.get_node("connector-0"));
        let outage = scenario.lab.add_partition(select_process(client), scenario.select_relay_ports()).unwrap();
        let failed_at = SystemTime::now();
        let breaks = assert_reported_breaks(client, connector, BUSY.1, RESET);
        assert_timely_interruptions("outage past the roaming timeout", &breaks, failed_at);
        assert!(breaks.iter().all(|it| it.outcome.get_delay(failed_at) >= roaming_timeout), "{breaks:#?}");
        load.finish();

        scenario.lab.remove_black_hole(outage);
        let new_load = scenario.start_load(0, IDLE.0);
        scenario.wait_for_confirmed_streams(0, IDLE.1);
        new_load.assert_success();
        assert_eq!(scenario.assert_valid_history().reset_stream_count, BUSY.1);
    });
}

/// Adds the host's routed address to each relay's entry in the directory, and forwards it to the loopback listener.
fn publish_relays(scenario: &Scenario<'_>) {
    let mut topology = fs::read_to_string(&scenario.topology).unwrap();
    for address in scenario.select_nodes("relay").iter().map(|relay| relay.listen.unwrap()) {
        let addresses = format!("\"{address}\", \"{}:{}\"", scenario.host.get_address(), address.port());
        topology = topology.replace(&format!("\"{address}\""), &addresses);
    }
    fs::write(&scenario.topology, topology).unwrap();
    scenario.host.set_sysctl("net.ipv4.conf.all.route_localnet", "1").unwrap();
    let rules = "add table ip publish
        add chain ip publish prerouting { type nat hook prerouting priority dstnat; }
        add rule ip publish prerouting meta l4proto tcp dnat to 127.0.0.1";
    scenario.host.run_nftables(rules).unwrap();

    let cache_path = scenario.clients[0].config.with_file_name("state").join("directory");
    let routed_address = scenario.host.get_address().to_string();
    scenario.run_admin(&["apply", scenario.topology.to_str().unwrap()]);
    wait_until("the client has saved the new addresses", || {
        // Makes the client ask for the newest directory.
        scenario.clients[0].get_status();
        String::from_utf8_lossy(&fs::read(&cache_path).unwrap()).contains(&routed_address)
    });
}

/// Moves the client to a host of its own behind a NAT, and calls `roam` while its streams are busy.
fn check_roaming(case: &str, roam: impl FnOnce(&Host, &Nat) + Send) {
    // A host cannot be added from a thread that is on another host.
    let laptop = OnceLock::new();
    let add_hosts = |lab: &Lab| {
        laptop.get_or_init(|| lab.add_host("laptop").unwrap());
        lab.add_host("network").unwrap()
    };
    run_scenario_on_host(add_hosts, "", |mut scenario| {
        publish_relays(&scenario);
        scenario.get_client(0).kill();
        let (laptop, config) = (laptop.get().unwrap(), create_link_config(10.0, 20));
        limit_socket_buffers(laptop, 64 << 10);
        scenario.lab.add_access_link("hotel", laptop, config, config).unwrap();
        let nat = scenario.lab.add_nat([laptop]).unwrap();
        laptop.run(|| {
            scenario.restart_node("client-0");
            let load = scenario.start_load(0, BUSY.0);
            scenario.wait_for_confirmed_streams(0, BUSY.1);
            scenario.wait_for_path(0);
            roam(laptop, &nat);
            let failed_at = SystemTime::now();
            let (client, connector) = (scenario.get_client(0), scenario.get_node("connector-0"));
            assert_timely_interruptions(case, &assert_reported_breaks(client, connector, BUSY.1, RESUMED), failed_at);
            load.assert_success();
        });
        assert_eq!(scenario.assert_valid_history().reset_stream_count, 0);
    });
}

#[test]
fn streams_survive_an_address_change() {
    check_roaming("address change", |laptop, _| laptop.change_addresses().unwrap());
}

#[test]
fn streams_survive_a_nat_that_remaps_ports() {
    check_roaming("NAT remap", |_, nat| nat.forget_mappings(ForgetMode::Remap));
}

#[test]
fn streams_survive_a_nat_that_drops_its_mappings() {
    check_roaming("NAT drop", |_, nat| nat.forget_mappings(ForgetMode::Drop));
}

fn check_saturated_slow_link(duration: Duration) {
    run_scenario("", |mut scenario| {
        let config = create_link_config(0.128, 600).with_queue_time(Duration::from_secs(1));
        let link = scenario.add_access_link(0, config);
        let load = scenario.start_load(0, "--idle 1 --probes 1 --probe-interval 1s --bulk 2 --direction both");
        scenario.wait_for_streams(0, 4);
        scenario.lab.reset_statistics();
        thread::sleep(duration);
        let utilization = [&link.forward, &link.reverse].map(|link| link.get_statistics().get_utilization());
        // The applications' socket buffers hold minutes of data at this rate.
        [link.forward, link.reverse].iter().for_each(|link| link.set_config(create_link_config(50.0, 600)).unwrap());
        let report = load.assert_success();
        let check = scenario.assert_valid_history();
        println!(
            "measured 128 kbit/s for {duration:?}: utilization {utilization:.2?}, {} break events, \
             longest pause {:.0} ms, keystroke p99 {:.0} ms",
            check.event_count,
            get_longest_pause_ms(&report),
            report.summary["loaded_p99_ms"]
        );
        assert_eq!(check.reset_stream_count, 0);
    });
}

#[test]
fn a_saturated_128_kbit_link_resets_no_stream_in_20_s() {
    check_saturated_slow_link(Duration::from_secs(20));
}
