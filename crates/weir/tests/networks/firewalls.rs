use weir_lab::should_skip_test;

use crate::support::{deployment::*, *};

#[test]
fn outbound_port_443_is_enough() {
    if should_skip_test() {
        return;
    }
    let deployment = Deployment::start(DeploymentOptions { services: &[("echo", 7)], ..Default::default() });
    deployment.connector.host.run(|| EchoService::start_on_port(7));
    let client = deployment.start_client("laptop");
    assert_echo(&mut client.open_stream("echo", 7).unwrap(), b"hello");
    assert_eq!(client.read_json(&["status"])["dial_mode"], "direct");
}
