//! Reads the location of the PAC file from the desktop's settings.

use std::{env, fs, path::PathBuf, process::Command};

/// For a desktop that is set to discover the file. The resolver's search domains complete the name.
pub const WPAD_URL: &str = "http://wpad/wpad.dat";

/// A server's process has none of these variables, and then starts no program to read settings.
pub fn has_desktop(has_variable: impl Fn(&str) -> bool) -> bool {
    !cfg!(target_os = "linux") || ["XDG_CURRENT_DESKTOP", "DBUS_SESSION_BUS_ADDRESS"].into_iter().any(has_variable)
}

/// Blocks. Returns `None` if the system uses no PAC file.
pub fn find_system_url() -> Option<String> {
    let url = if cfg!(windows) {
        let key = r"HKCU\Software\Microsoft\Windows\CurrentVersion\Internet Settings";
        let output = read_output("reg", &["query", key, "/v", "AutoConfigURL"])?;
        Some(find_value(&output, "AutoConfigURL")?.split_once("_SZ")?.1.trim().into())
    } else if cfg!(target_os = "macos") {
        parse_scutil(&read_output("scutil", &["--proxy"])?)
    } else if env::var("XDG_CURRENT_DESKTOP").is_ok_and(|desktop| desktop.contains("KDE")) {
        let directory =
            env::var_os("XDG_CONFIG_HOME").map(PathBuf::from).or(env::home_dir().map(|it| it.join(".config")));
        parse_kioslaverc(&fs::read_to_string(directory?.join("kioslaverc")).ok()?)
    } else {
        parse_gsettings(&read_output("gsettings", &["list-recursively", "org.gnome.system.proxy"])?)
    };
    url.filter(|url| !url.is_empty())
}

fn read_output(program: &str, arguments: &[&str]) -> Option<String> {
    let mut command = Command::new(program);
    #[cfg(windows)]
    {
        const CREATE_NO_WINDOW: u32 = 0x0800_0000;
        std::os::windows::process::CommandExt::creation_flags(&mut command, CREATE_NO_WINDOW);
    }
    #[cfg(unix)]
    {
        use std::os::unix::process::CommandExt;
        // SAFETY: `unblock_signals` is async-signal-safe.
        unsafe { command.process_group(0).pre_exec(super::runner::unblock_signals) };
    }
    Some(String::from_utf8_lossy(&command.args(arguments).output().ok()?.stdout).into())
}

/// Returns the rest of the line that starts with `prefix`.
fn find_value<'a>(text: &'a str, prefix: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.trim().strip_prefix(prefix)).map(str::trim)
}

fn parse_gsettings(text: &str) -> Option<String> {
    let get_setting = |key| Some(find_value(text, &format!("org.gnome.system.proxy {key} "))?.trim_matches('\''));
    let url = get_setting("autoconfig-url").filter(|url| !url.is_empty()).unwrap_or(WPAD_URL);
    (get_setting("mode")? == "auto").then(|| url.into())
}

fn parse_kioslaverc(text: &str) -> Option<String> {
    match find_value(text, "ProxyType=")? {
        "2" => find_value(text, "Proxy Config Script=").map(Into::into),
        "3" => Some(WPAD_URL.into()),
        _ => None,
    }
}

fn parse_scutil(text: &str) -> Option<String> {
    let is_enabled = |key| find_value(text, key) == Some("1");
    let url = find_value(text, "ProxyAutoConfigURLString :").filter(|_| is_enabled("ProxyAutoConfigEnable :"));
    url.or(is_enabled("ProxyAutoDiscoveryEnable :").then_some(WPAD_URL)).map(Into::into)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn child_has_no_blocked_signal_and_a_process_group_of_its_own() {
        let mut set = std::mem::MaybeUninit::uninit();
        // SAFETY: `sigfillset` initializes `set`, and the last pointer may be null.
        unsafe {
            libc::sigfillset(set.as_mut_ptr());
            libc::pthread_sigmask(libc::SIG_BLOCK, set.as_ptr(), std::ptr::null_mut());
        }
        let status = read_output("cat", &["/proc/self/status"]).unwrap();
        assert_eq!(find_value(&status, "SigBlk:"), Some("0000000000000000"));
        assert_eq!(find_value(&status, "NSpgid:").unwrap(), find_value(&status, "NSpid:").unwrap());
    }

    #[test]
    fn url_counts_only_while_its_mode_is_selected() {
        let gnome = "org.gnome.system.proxy autoconfig-url 'http://a/b'\norg.gnome.system.proxy mode 'auto'\n";
        let kde = "[Proxy Settings]\nProxy Config Script=http://a/b\nProxyType=2\n";
        let macos = "<dictionary> {\n  ProxyAutoConfigEnable : 1\n  ProxyAutoConfigURLString : http://a/b\n}\n";
        let parsers = [parse_gsettings, parse_kioslaverc, parse_scutil];
        for (parse, (text, mode)) in parsers.into_iter().zip([(gnome, "'auto'"), (kde, "2"), (macos, "1")]) {
            assert_eq!(parse(text).as_deref(), Some("http://a/b"));
            assert_eq!(parse(&text.replace(mode, "0")), None);
        }
        assert_eq!(parse_gsettings(&gnome.replace("http://a/b", "")).as_deref(), Some(WPAD_URL));
    }
}
