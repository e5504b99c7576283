//! A private PostgreSQL server, from the programs of Debian's `postgresql` package.

use std::{
    fs,
    net::SocketAddr,
    os::unix::{fs::MetadataExt, process::CommandExt},
    path::PathBuf,
    process::{Command, Output},
};

use tempfile::TempDir;

pub struct PostgreSql {
    directory: TempDir,
    address: SocketAddr,
    /// The user and group to run as, because PostgreSQL refuses to run as root.
    owner: Option<(u32, u32)>,
}

impl PostgreSql {
    pub fn start(address: SocketAddr) -> Self {
        let server = Self::create_directory(address);
        server.run_program("initdb", &["--pgdata=data", "--username=weir", "--auth=trust", "--no-sync"]);
        server.start_server();
        server
    }

    /// Starts a standby that has flushed each later commit when it is confirmed, and replays none until its promotion.
    pub fn start_lagging_standby(&self, address: SocketAddr) -> Self {
        let (standby, source) = (Self::create_directory(address), format!("--dbname={}", self.get_url()));
        let arguments = ["--pgdata=data", "--write-recovery-conf", "--checkpoint=fast", "--no-sync", &source];
        standby.run_program("pg_basebackup", &arguments);
        standby.start_server();
        self.execute_sql("ALTER SYSTEM SET synchronous_standby_names = '*'");
        self.execute_sql("SELECT pg_reload_conf()");
        while self.execute_sql("SELECT sync_state FROM pg_stat_replication") != "sync" {}
        standby.execute_sql("SELECT pg_wal_replay_pause()");
        standby
    }

    pub fn promote_standby(&self) {
        self.run_program("pg_ctl", &["promote", "--pgdata=data", "--wait"]);
    }

    pub fn stop_server(&self) {
        self.run_program("pg_ctl", &["stop", "--pgdata=data", "--mode=immediate"]);
    }

    /// Returns the rows, with `|` between columns.
    pub fn execute_sql(&self, statement: &str) -> String {
        let output = self.get_output("psql", &["--no-align", "--tuples-only", "--command", statement, &self.get_url()]);
        assert!(output.status.success(), "{statement}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().into()
    }

    fn create_directory(address: SocketAddr) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let get_id = |flag| {
            let output = Command::new("id").args([flag, "postgres"]).output().unwrap();
            String::from_utf8_lossy(&output.stdout).trim().parse().expect("the user `postgres` exists")
        };
        let owner = (directory.path().metadata().unwrap().uid() == 0).then(|| (get_id("-u"), get_id("-g")));
        std::os::unix::fs::chown(directory.path(), owner.map(|(user, _)| user), None).unwrap();
        Self { directory, address, owner }
    }

    pub fn get_url(&self) -> String {
        format!("postgres://weir@{}/postgres", self.address)
    }

    /// Stops the server without a checkpoint, so that it restarts from its write-ahead log.
    pub fn crash_and_restart(&self) {
        self.stop_server();
        self.start_server();
    }

    /// Restarts the server with TLS. Both arguments are PEM text.
    pub fn enable_tls(&self, certificate: &str, key: &str) {
        self.replace_files(&[("server.crt", certificate), ("server.key", key), ("postgresql.auto.conf", "ssl = on")]);
    }

    /// Restarts the server with the given names and texts in its data directory.
    pub fn replace_files(&self, files: &[(&str, &str)]) {
        for (name, text) in files {
            let path = self.directory.path().join("data").join(name);
            weir_directory::write_private_file(&path, text.as_bytes()).unwrap();
            std::os::unix::fs::chown(path, self.owner.map(|(user, _)| user), None).unwrap();
        }
        self.crash_and_restart();
    }

    pub fn save_dump(&self) {
        self.run_program("pg_dump", &["--clean", "--file=dump.sql", &self.get_url()]);
    }

    /// Loads a dump from outside the server's directory.
    pub fn load_dump(&self, path: &std::path::Path) {
        fs::write(self.directory.path().join("dump.sql"), fs::read(path).unwrap()).unwrap();
        std::os::unix::fs::chown(self.directory.path().join("dump.sql"), self.owner.map(|it| it.0), None).unwrap();
        self.restore_dump();
    }

    pub fn restore_dump(&self) {
        self.run_program(
            "psql",
            &["--single-transaction", "--set=ON_ERROR_STOP=1", "--file=dump.sql", &self.get_url()],
        );
    }

    fn start_server(&self) {
        let options = format!("--options=-h {} -p {} -k ''", self.address.ip(), self.address.port());
        self.run_program("pg_ctl", &["start", "--pgdata=data", "--log=server.log", "--wait", &options]);
    }

    fn run_program(&self, program: &str, arguments: &[&str]) {
        let output = self.get_output(program, arguments);
        assert!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    }

    fn get_output(&self, program: &str, arguments: &[&str]) -> Output {
        let mut command = Command::new(find_program_directory().join(program));
        if let Some((user, group)) = self.owner {
            command.uid(user).gid(group);
        }
        command.args(arguments).current_dir(self.directory.path()).output().unwrap()
    }
}

impl Drop for PostgreSql {
    fn drop(&mut self) {
        self.get_output("pg_ctl", &["stop", "--pgdata=data", "--mode=immediate"]);
    }
}

fn find_program_directory() -> PathBuf {
    let versions = fs::read_dir("/usr/lib/postgresql").expect("the Debian package `postgresql` is installed");
    let directories = versions.map(|entry| entry.unwrap().path().join("bin"));
    directories.filter(|directory| directory.join("initdb").exists()).max().expect("a PostgreSQL server is installed")
}
