//! A deactivation or a removal from a group by SCIM cuts live streams within 5 s.

use std::{process::Command, time::Instant};

use serde_json::{Value, json};

use crate::fixture::*;

#[test]
fn deactivation_and_removal_from_a_group_cut_streams() {
    let directory = tempfile::tempdir().unwrap();
    let generated = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let files = [("certificate_file", generated.cert.pem()), ("key_file", generated.signing_key.serialize_pem())];
    let [certificate, key] = files.map(|(setting, text)| {
        std::fs::write(directory.path().join(setting), text).unwrap();
        format!("--set=controller.{setting}={}", directory.path().join(setting).display())
    });
    let network = start_network(&["--relays=3", "--clients=3", &certificate, &key]);
    let token = network.run_admin(&["add-token", "provider", "--role", "scim"]);
    let send_request = |method: &str, path: &str, body: Value| {
        let url = format!("https://{}/scim/v2/{path}", network.get_node(CONTROLLER).listen.unwrap());
        let mut curl = Command::new("curl");
        curl.args([
            "-sSf",
            "--noproxy",
            "*",
            "--cacert",
            "certificate_file",
            "--oauth2-bearer",
            token.trim(),
            "-X",
            method,
        ]);
        read_output(curl.args(["--json", &body.to_string(), &url]).current_dir(&directory))
    };
    let create_resource =
        |path, body| send_request("POST", path, body).parse::<Value>().unwrap()["id"].as_str().unwrap().to_owned();
    let mut streams = [0, 1, 2].map(|index| network.open_echo_stream(index));
    let ids = [0, 1, 2].map(|index| create_resource("Users", json!({ "userName": format!("client-{index}") })));
    let members = ids.each_ref().map(|id| json!({ "value": id }));
    let group_id = create_resource("Groups", json!({ "displayName": "Technicians", "members": members }));
    for (index, path, operation) in [
        (1, format!("Users/{}", ids[1]), json!({ "op": "replace", "path": "active", "value": false })),
        (2, format!("Groups/{group_id}"), json!({ "op": "remove", "path": "members", "value": [members[2]] })),
    ] {
        assert_echo(&mut streams[index], b"before the change");
        let started_at = Instant::now();
        send_request("PATCH", &path, json!({ "Operations": [operation] }));
        assert_reset(&mut streams[index]);
        println!("{path}: reset after {:?}", started_at.elapsed());
        assert!(started_at.elapsed() < ENFORCEMENT_DEADLINE);
    }
    assert_echo(&mut streams[0], b"after the changes");
}
