//! Follows `docs/operations.md`: runs each code block, unedited but for the input of `weir enroll`, on the hosts that it names.
//!
//! Each host has its own network, `/etc` and `/var`. `systemctl` and `scp` are stand-ins.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
    path::{Path, PathBuf},
    process::Command,
};

use tempfile::TempDir;
use weir_lab::{Firewall, Host, Lab, should_skip_test};

use crate::fixture::*;

const PAGE: &str = include_str!("../../../../docs/operations.md");
const DEPLOY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");
const SERVICE_BODY: &str = "the list of tickets";

/// Keeps every write of the page's commands off the machine that runs the test.
const ISOLATE_FILES: &str = r#"
mount -t tmpfs -o mode=755 run /run
for path in /etc /var; do
  mkdir -p /run/upper$path /run/work$path
  mount -t overlay -o lowerdir=$path,upperdir=/run/upper$path,workdir=/run/work$path overlay $path
done
for path in /usr/local/bin /etc/postgresql /var/lib/postgresql; do mount -t tmpfs -o mode=755 empty $path; done
rm -rf /etc/weir /var/lib/weir /var/log/weir
if id weir 2> /dev/null; then userdel weir; fi
"#;

/// `scp HOST.example.com:PATH DESTINATION`, by way of a process on that host.
const SCP: &str = r#"#!/bin/sh
exec cp "/proc/$(cat "$LAB_DIRECTORY/${1%%.*}/pid")/root${1#*:}" "$2"
"#;

const START_POSTGRESQL: &str = r#"
chown postgres /var/lib/postgresql
install -d -o postgres /run/postgresql
version=$(ls /usr/lib/postgresql | sort -n | tail -n 1)
cd /etc/postgresql
openssl req -new -x509 -nodes -subj /CN=database.example.com -out root.crt -keyout server.key
chown postgres server.key
pg_createcluster --port 5432 --pgoption "listen_addresses=*" --pgoption ssl=on --pgoption "ssl_cert_file=$PWD/root.crt" \
  --pgoption "ssl_key_file=$PWD/server.key" "$version" main -- --no-sync
echo 'host weir weir all scram-sha-256' >> "/etc/postgresql/$version/main/pg_hba.conf"
pg_ctlcluster "$version" main start
"#;

/// A code block, whose first line is `# On HOST, ... as USER` or `# On HOST, ... in PATH`.
struct Step {
    section: &'static str,
    hosts: Vec<&'static str>,
    is_file: bool,
    user_or_path: &'static str,
    text: &'static str,
}

fn parse_steps() -> Vec<Step> {
    let parse_block = |section, block: &'static str| {
        let text = block.split_once('\n').unwrap().1;
        let header =
            text.lines().next().and_then(|line| line.strip_prefix("# On ")).expect("the block names its hosts");
        let words: Vec<_> = header.split([' ', ',']).filter(|word| !word.is_empty()).collect();
        let [hosts @ .., preposition @ ("as" | "in"), user_or_path] = &words[..] else { panic!("header {header:?}") };
        Step { section, hosts: hosts.to_vec(), is_file: *preposition == "in", user_or_path, text }
    };
    let parse_section = |text: &'static str| {
        text.split("```").skip(1).step_by(2).map(move |block| parse_block(text.lines().next().unwrap(), block))
    };
    PAGE.split("\n## ").flat_map(parse_section).collect()
}

struct Deployment {
    hosts: BTreeMap<&'static str, Host>,
    /// Everything that the page's commands have printed.
    transcript: String,
    _processes: Vec<Process>,
    _lab: Lab,
    directory: TempDir,
}

impl Drop for Deployment {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("The hosts' journals are in {}", self.directory.path().display());
        }
    }
}

impl Deployment {
    fn create(steps: &[Step]) -> Self {
        let (lab, directory) = (Lab::new().unwrap(), TempDir::with_prefix("weir-test-").unwrap());
        let (mut hosts, mut processes) = (BTreeMap::new(), Vec::new());
        for &name in steps.iter().flat_map(|step| &step.hosts) {
            hosts.entry(name).or_insert_with(|| lab.add_host(name).unwrap());
        }
        let binary = directory.path().join("weir");
        read_output(Command::new("strip").arg("-o").arg(&binary).arg(env!("CARGO_BIN_EXE_weir")));
        let entries = hosts.iter().map(|(name, host)| format!("{} {name}.example.com\n", host.get_address()));
        let hosts_file = entries.collect::<String>() + "127.0.0.1 localhost tickets.internal\n";
        for (name, host) in &hosts {
            let path = directory.path().join(name);
            fs::create_dir(&path).and_then(|()| fs::hard_link(&binary, path.join("weir"))).unwrap();
            read_output(Command::new("cp").args(["-r", DEPLOY_DIRECTORY]).arg(&path));
            let process = Process::spawn(host.command("sleep").arg("infinity"));
            fs::write(path.join("pid"), process.0.id().to_string()).unwrap();
            processes.push(process);
            read_output(host.command("sh").args(["-ec", ISOLATE_FILES]));
            host.run(|| {
                fs::write("/etc/hosts", &hosts_file)?;
                fs::write("/usr/local/bin/systemctl", include_str!("systemctl.sh"))?;
                fs::write("/usr/local/bin/scp", SCP)
            })
            .unwrap();
            read_output(host.command("chmod").args(["+x", "/usr/local/bin/systemctl", "/usr/local/bin/scp"]));
            host.set_sysctl("net.ipv4.ip_unprivileged_port_start", "1024").unwrap();
        }
        let deployment = Self { hosts, transcript: String::new(), _processes: processes, _lab: lab, directory };
        deployment.run_script("database", "root", START_POSTGRESQL);
        deployment.run_script("ada", "root", "useradd --create-home --home-dir /var/ada --shell /bin/sh ada");
        for name in ["york-1", "ada"] {
            deployment.hosts[name].set_firewall(Firewall::OutboundHttpsOnly).unwrap();
        }
        let listener = deployment.hosts["york-1"].run(|| TcpListener::bind((Ipv4Addr::LOCALHOST, 8080))).unwrap();
        std::thread::spawn(move || listener.incoming().flatten().for_each(answer_request));
        deployment
    }

    fn get_path(&self, host: &str, file_name: &str) -> PathBuf {
        self.directory.path().join(host).join(file_name)
    }

    /// Returns the output of a script, every command of which must succeed.
    fn run_script(&self, host: &str, user: &str, script: &str) -> String {
        let output_path = self.get_path(host, "output.txt");
        let output = File::create(&output_path).unwrap();
        let mut command = self.hosts[host].command(if user == "root" { "sh" } else { "runuser" });
        if user != "root" {
            command.args(["--login", user]);
        }
        command.args(["-c", &format!("set -e\n{script}")]).current_dir(self.get_path(host, "")).env_clear();
        command.env("PATH", "/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin").env("LAB_DIRECTORY", self.directory.path());
        command.env("JOURNAL_FILE", self.get_path(host, "journal.jsonl")).stdin(std::process::Stdio::null());
        let status = Process::spawn(command.stdout(output.try_clone().unwrap()).stderr(output)).wait_for_exit();
        let output = fs::read_to_string(output_path).unwrap();
        assert!(status.success(), "{user}@{host}: {status}\n{script}\n{output}\n{}", self.read_journal(host));
        output
    }

    fn read_journal(&self, host: &str) -> String {
        fs::read_to_string(self.get_path(host, "journal.jsonl")).unwrap_or_default()
    }

    fn run_step(&mut self, step: &Step) {
        for &host in &step.hosts {
            if step.is_file {
                self.hosts[host].run(|| fs::write(step.user_or_path, step.text)).unwrap();
                continue;
            }
            let find_token = |line: &str| {
                let mut fields = line.split([' ', ',']);
                fields.next().filter(|name| *name == host)?;
                fields.find(|field| field.starts_with("weir1")).map(String::from)
            };
            let token = self.transcript.lines().find_map(find_token).unwrap_or_default();
            let script = step.text.replace("weir enroll\n", &format!("echo {token} | weir enroll\n"));
            let output = self.run_script(host, step.user_or_path, &script);
            self.transcript += &output;
        }
    }

    /// The error is the SOCKS5 reply code.
    fn open_stream(&self) -> Result<TcpStream, u8> {
        self.hosts["ada"].run(|| connect_socks((Ipv4Addr::LOCALHOST, 1080).into(), "tickets.weir", 80))
    }
}

fn answer_request(stream: TcpStream) {
    std::thread::spawn(move || {
        BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty)?;
        write!(&stream, "HTTP/1.0 200 OK\r\n\r\n{SERVICE_BODY}").ok()
    });
}

#[track_caller]
fn assert_response(mut stream: TcpStream) {
    stream.write_all(b"GET / HTTP/1.0\r\n\r\n").unwrap();
    assert!(std::io::read_to_string(stream).unwrap().ends_with(SERVICE_BODY));
}

#[test]
fn page_leads_from_nothing_to_a_network_and_maintains_it() {
    if should_skip_test() {
        return;
    }
    let steps = parse_steps();
    let mut deployment = Deployment::create(&steps);
    let setup_count = steps.iter().rposition(|step| step.section == "Technicians").unwrap() + 1;
    let (last_step, maintenance_steps) = steps[setup_count..].split_last().unwrap();
    steps[..setup_count].iter().for_each(|step| deployment.run_step(step));
    assert!(deployment.transcript.contains(SERVICE_BODY));
    for host in ["controller-1", "relay-1", "york-1"] {
        deployment.run_script(host, "root", r#"[ "$(stat -c %U "/proc/$(cat /run/weir-*.pid)/.")" = weir ]"#);
    }

    let mut stream = deployment.open_stream().unwrap();
    for step in maintenance_steps {
        println!("{}", step.text);
        deployment.run_step(step);
        assert_response(stream);
        if step.text.contains("psql")
            && let Some(command) = step.text.trim_end().strip_suffix(" weir")
        {
            let query = "psql --command 'SELECT subject FROM audit_log' replacement";
            let script = format!("createdb --owner weir replacement\n{command} replacement\n{query}");
            assert!(deployment.run_script("database", "postgres", &script).contains("ada"));
        }
        stream = wait_for_value("a stream opens", || deployment.open_stream().ok());
    }
    assert_eq!(last_step.section, "Revocation");
    deployment.run_step(last_step);
    assert_reset(&mut stream);
    assert_eq!(deployment.open_stream().err(), Some(NOT_ALLOWED));
    deployment.run_script("york-1", "root", "grep services_reloaded /var/log/weir/connector.jsonl");
    deployment.run_script("york-1", "root", "grep handed_over /var/log/weir/connector.jsonl");
    let script = "echo 'ssh = 22' >> /etc/weir/weir.toml; ! systemctl reload weir-connector";
    assert!(deployment.run_script("york-1", "root", script).contains("connector.services.ssh = 22"));

    if Path::new("/usr/bin/systemd-analyze").exists() {
        let script = "systemd-analyze verify --recursive-errors=no /etc/systemd/system/weir-*.service";
        assert_eq!(deployment.run_script("relay-1", "root", script), "");
    }
}
