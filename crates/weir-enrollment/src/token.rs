//! The enrollment token: one string with everything that a new node needs.

use std::{fmt, str::FromStr};

use aws_lc_rs::digest::{SHA256, digest};
use data_encoding::BASE32_NOPAD;
use serde::{Deserialize, Serialize};
use weir_directory::{Name, VerifyingKey};

use crate::Error;

const PREFIX: &str = "weir1";

/// Its text is only letters and digits, so a double click selects all of it and no shell needs it quoted.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub name: Name,
    /// `HOST:PORT` of each controller.
    pub controllers: Vec<String>,
    /// The newest signing key when the token was made, which is the root key until the first rotation.
    pub pinned_key: VerifyingKey,
    pub secret: [u8; 24],
}

impl Token {
    /// Returns the form in which a secret is stored. Secrets are random, so a fast hash is enough.
    pub fn hash_secret(secret: &[u8]) -> [u8; 32] {
        digest(&SHA256, secret).as_ref().try_into().expect("a SHA-256 digest has 32 bytes")
    }
}

impl fmt::Display for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PREFIX}{}", BASE32_NOPAD.encode(&weir_directory::encode(self)).to_ascii_lowercase())
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Token").field("name", &self.name).finish_non_exhaustive()
    }
}

impl FromStr for Token {
    type Err = Error;

    /// Ignores letter case and all whitespace, because mail programs wrap long lines.
    fn from_str(text: &str) -> Result<Self, Error> {
        let text = text.split_whitespace().collect::<String>().to_ascii_lowercase();
        text.strip_prefix(PREFIX)
            .and_then(|payload| BASE32_NOPAD.decode(payload.to_ascii_uppercase().as_bytes()).ok())
            .and_then(|bytes| weir_directory::decode(&bytes))
            .ok_or(Error::MalformedToken)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_token() -> Token {
        let controllers = vec!["controller.example:443".into()];
        Token { name: "ada".parse().unwrap(), controllers, pinned_key: VerifyingKey([7; 32]), secret: [9; 24] }
    }

    #[test]
    fn parses_wrapped_and_uppercase_text() {
        let text = create_token().to_string();
        let wrapped = format!(" \t{}\r\n  {}\u{a0}\n", &text[..72], &text[72..]);
        for variant in [wrapped, text.to_uppercase(), text] {
            assert_eq!(variant.parse::<Token>().unwrap(), create_token());
        }
    }

    #[test]
    fn rejects_every_truncation() {
        let text = create_token().to_string();
        for length in 0..text.len() {
            assert!(matches!(text[..length].parse::<Token>(), Err(Error::MalformedToken)), "length {length}");
        }
    }
}
