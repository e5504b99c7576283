//! `weir enroll`.

use std::io::{self, BufRead, IsTerminal};

use anyhow::{Context, Result, bail, ensure};
use weir_directory::{Identity, Role};
use weir_enrollment::Token;
use weir_local::ControlClient;

use crate::config::Config;

/// Far above a token with the most and longest controller addresses.
const MAX_INPUT_SIZE: u64 = 64 << 10;

/// Without `token`, or with `-`, it reads standard input, which neither the process list nor a shell's history shows.
pub async fn enroll_node(config: Config, token: Option<String>, should_replace: bool) -> Result<()> {
    let token = &match token.filter(|token| token != "-") {
        Some(token) => token,
        None => {
            let is_terminal = io::stdin().is_terminal();
            if is_terminal {
                eprint!("Paste your token and press Enter: ");
            }
            read_token(io::stdin().lock(), is_terminal)?
        }
    };
    let (dialer, state_directory) = (config.create_dialer()?, config.get_state_directory()?);
    let previous = state_directory.load_identity().ok().flatten();
    let identity = if should_replace {
        weir_enrollment::replace_identity(&dialer, token, &state_directory).await?
    } else {
        weir_enrollment::enroll(&dialer, token, &state_directory).await?
    };
    report_enrollment(config, previous, &identity).await
}

/// Prints what the user does next. `previous` is the identity that `identity` has replaced.
pub async fn report_enrollment(config: Config, previous: Option<Identity>, identity: &Identity) -> Result<()> {
    let state_directory = config.get_state_directory()?;
    let role: Role = identity.credential().role;
    let config_option = config.path.map(|path| format!(" --config {}", path.display())).unwrap_or_default();
    println!("Enrolled the {role} {}. Its keys are in {}.", identity.name(), state_directory.path().display());
    let is_same_network = previous.is_some_and(|it| it.chain.root() == identity.chain.root()) && role == Role::Client;
    match ControlClient::locate(&state_directory) {
        // A status request makes the client read its identity again.
        Ok(control) if is_same_network && control.get_status().await.is_ok() => {
            println!("The running client now uses it.")
        }
        Ok(_) if !is_same_network => println!("Restart the running client to use it."),
        _ => println!("Start it with: weir {role}{config_option}"),
    }
    Ok(())
}

/// Mail programs wrap a token, so it may have several lines. A terminal sends no end of input, so there it ends with
/// the line that completes it, or with an empty one.
fn read_token(input: impl BufRead, is_terminal: bool) -> Result<String> {
    let (mut input, mut text) = (input.take(MAX_INPUT_SIZE + 1), String::new());
    loop {
        let start = text.len();
        let size = input.read_line(&mut text).context("cannot read the token from standard input")?;
        ensure!(
            text.len() as u64 <= MAX_INPUT_SIZE,
            "standard input exceeds {MAX_INPUT_SIZE} bytes; expected one token"
        );
        if size == 0 || (is_terminal && (text[start..].trim().is_empty() || text.parse::<Token>().is_ok())) {
            break;
        }
    }
    match text.trim_start_matches('\u{feff}').trim() {
        "" => bail!("standard input has no token; paste it there, or run `weir enroll < FILE`"),
        token => Ok(token.into()),
    }
}

#[cfg(test)]
mod tests {
    use weir_directory::VerifyingKey;

    use super::*;

    #[test]
    fn token_is_read_whole_and_a_terminal_needs_no_end_of_input() {
        let (name, controllers) = ("ada".parse().unwrap(), vec!["controller.example:443".into()]);
        let token = Token { name, controllers, pinned_key: VerifyingKey([7; 32]), secret: [9; 24] }.to_string();
        let wrapped = format!("{}\r\n{}", &token[..70], &token[70..]);
        assert_eq!(read_token(format!("\u{feff}\n{wrapped}\r\n\r\n").as_bytes(), false).unwrap(), wrapped);
        assert_eq!(read_token(format!("{wrapped}\nnext command\n").as_bytes(), true).unwrap(), wrapped);
        assert_eq!(read_token(&b"weir1abc\n\nnext command\n"[..], true).unwrap(), "weir1abc");
        assert!(read_token(&b"\n"[..], false).unwrap_err().to_string().contains("no token"));
        assert!(read_token(io::BufReader::new(io::repeat(b'a')), false).unwrap_err().to_string().contains("exceeds"));
    }
}
