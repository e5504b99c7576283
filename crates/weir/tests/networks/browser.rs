//! A login in Chromium, over HTTPS with a certificate for the services' real name.

use std::{
    fs,
    io::{self, BufRead, BufReader, Read, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
    sync::{Arc, mpsc},
    thread,
};

use base64::prelude::{BASE64_STANDARD, Engine};
use rustls::{ServerConfig, ServerConnection, StreamOwned};
use tungstenite::{WebSocket, handshake::derive_accept_key, protocol::Role};
use weir_lab::{AddressFamilies, Host};

use crate::{
    fixture::*,
    support::{deployment::*, *},
};

const HOST: &str = "tickets.corp.example";
const TICKETS_PORT: u16 = 8001;
const LOGIN_PORT: u16 = 8002;
const USER_PROXY_PORT: u16 = 3128;
const HOTEL_PORT: u16 = 8080;

/// Returns a server's configuration, and the certificate of its issuer.
fn issue_certificate() -> (Arc<ServerConfig>, Vec<u8>) {
    let mut issuer_parameters = rcgen::CertificateParams::default();
    issuer_parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    issuer_parameters.distinguished_name.push(rcgen::DnType::CommonName, "Test issuer");
    let issuer = rcgen::CertifiedIssuer::self_signed(issuer_parameters, rcgen::KeyPair::generate().unwrap()).unwrap();
    let key = rcgen::KeyPair::generate().unwrap();
    let certificate = rcgen::CertificateParams::new([HOST.into()]).unwrap().signed_by(&key, &issuer).unwrap();
    let builder = ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    (builder.with_single_cert(vec![certificate.into()], key.into()).unwrap().into(), issuer.der().to_vec())
}

fn serve_connections(host: &Host, port: u16, serve: impl Fn(TcpStream) -> io::Result<()> + Clone + Send + 'static) {
    let listener = host.run(|| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap());
    let spawn_thread = move |stream| {
        let serve = serve.clone();
        thread::spawn(move || serve(stream));
    };
    thread::spawn(move || listener.incoming().flatten().for_each(spawn_thread));
}

fn read_request(stream: impl Read) -> String {
    BufReader::new(stream)
        .lines()
        .map_while(Result::ok)
        .take_while(|line| !line.is_empty())
        .map(|line| line + "\n")
        .collect()
}

fn send_response(mut stream: impl Write, status: &str, body: &str) -> io::Result<()> {
    let headers = format!("Content-Type: text/html\r\nContent-Length: {}\r\nConnection: close", body.len());
    stream.write_all(format!("HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}").as_bytes())
}

fn send_redirect(stream: impl Write, url: &str) -> io::Result<()> {
    send_response(stream, &format!("303 See Other\r\nLocation: {url}"), "")
}

/// `messages` gets what the page sends on its WebSocket, which needs the login's cookie.
fn serve_tickets(mut stream: impl Read + Write, messages: &mpsc::Sender<String>) -> io::Result<()> {
    let request = read_request(&mut stream);
    if request.starts_with("POST /session ") {
        return send_response(stream, "303 See Other\r\nLocation: /\r\nSet-Cookie: user=ada; Secure", "");
    } else if !request.contains("Cookie: user=ada") {
        return send_redirect(stream, &format!("https://{HOST}:8443/"));
    }
    let Some(key) = request.lines().find_map(|line| line.strip_prefix("Sec-WebSocket-Key: ")) else {
        let script =
            format!("new WebSocket('wss://{HOST}/').onmessage = event => event.target.send(event.data + ' back')");
        return send_response(stream, "200 OK", &format!("<script>{script}</script>"));
    };
    let headers = format!(
        "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: {}",
        derive_accept_key(key.as_bytes())
    );
    stream.write_all(format!("HTTP/1.1 101 Switching Protocols\r\n{headers}\r\n\r\n").as_bytes())?;
    let mut socket = WebSocket::from_raw_socket(stream, Role::Server, None);
    let reply = socket.send("hello".into()).and_then(|()| socket.read()).map_err(io::Error::other)?;
    messages.send(reply.to_string()).map_err(io::Error::other)
}

#[test]
fn chromium_logs_in_over_https_and_keeps_the_users_proxy_for_other_hosts() {
    require_lab!();
    let services = &[("tickets", TICKETS_PORT), ("login", LOGIN_PORT)];
    let deployment = Deployment::start(DeploymentOptions { relay_count: 3, services, ..Default::default() });
    let mut topology = fs::read_to_string(deployment.get_topology_path()).unwrap();
    for (port, public_port) in [(TICKETS_PORT, 443), (LOGIN_PORT, 8443)] {
        topology =
            topology.replace(&format!("port = {port}"), &format!("port = {port}\nhosts = ['{HOST}:{public_port}']"));
    }
    fs::write(deployment.get_topology_path(), topology).unwrap();
    deployment.run_admin(&["apply", deployment.get_topology_path().to_str().unwrap()]);

    let ((tls, issuer), (sender, messages)) = (issue_certificate(), mpsc::channel());
    let accept_tls = move |stream| StreamOwned::new(ServerConnection::new(tls.clone()).unwrap(), stream);
    let (site, accept_login) = (&deployment.connector.host, accept_tls.clone());
    serve_connections(site, TICKETS_PORT, move |stream| serve_tickets(accept_tls(stream), &sender));
    serve_connections(site, LOGIN_PORT, move |stream| {
        let mut stream = accept_login(stream);
        read_request(&mut stream);
        let form = format!("<form method=post action=https://{HOST}/session></form>");
        send_response(stream, "200 OK", &format!("{form}<script>document.forms[0].submit()</script>"))
    });

    // The way to the service leads through the user's proxy, and then through one of its exceptions.
    let mut client = deployment.create_client("laptop", AddressFamilies::Ipv4);
    let proxy_settings = format!("proxy = '127.0.0.1:{USER_PROXY_PORT}', no_proxy = ['hotel.example:{HOTEL_PORT}']");
    client.add_settings(&format!("dialer = {{ mode = 'direct', {proxy_settings} }}"));
    deployment.enroll_node(&client);
    client.start();
    serve_connections(&client.host, USER_PROXY_PORT, |stream| {
        match read_request(&stream).contains("Host: news.example\n") {
            true => send_redirect(stream, &format!("http://hotel.example:{HOTEL_PORT}/")),
            false => Ok(()),
        }
    });
    serve_connections(&client.host, HOTEL_PORT, |stream| {
        read_request(&stream);
        send_redirect(stream, &format!("https://{HOST}/"))
    });
    mount_empty_directory(&client.host, "/etc/chromium");
    let policy = serde_json::json!({ "CACertificates": [BASE64_STANDARD.encode(issuer)] });
    let script = "mkdir -p /etc/chromium/policies/managed && echo \"$0\" > /etc/chromium/policies/managed/issuer.json";
    read_output(client.host.command("sh").args(["-c", script, &policy.to_string()]));
    let _chromium = Process::spawn(&mut create_chromium_command(&client, "http://news.example/"));
    assert_eq!(messages.recv_timeout(TIMEOUT).unwrap(), "hello back");
}
