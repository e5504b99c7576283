//! The client's messages of NTLMv2 (MS-NLMP), without signing or sealing, which HTTP does not use.

use std::time::SystemTime;

use hmac::{Hmac, KeyInit, Mac};
use md4::{Digest, Md4};
use md5::Md5;

const SIGNATURE: &[u8] = b"NTLMSSP\0";
/// Unicode, request target, NTLM, always sign, and extended session security.
const FLAGS: u32 = 0x0008_8205;
/// With the descriptors of six fields, and the flags.
const AUTHENTICATE_HEADER_SIZE: usize = 64;
const TIMESTAMP_ATTRIBUTE: u16 = 7;
/// From 1601 to 1970.
const EPOCH_OFFSET_SECONDS: u64 = 11_644_473_600;

pub fn create_negotiate_message() -> Vec<u8> {
    [SIGNATURE, &1u32.to_le_bytes(), &FLAGS.to_le_bytes(), &[0; 16]].concat()
}

/// Answers the server's `message`. `account` is `DOMAIN\USER`, `USER@DOMAIN` or `USER`. Returns `None` if `message` is
/// malformed.
pub fn create_authenticate_message(message: &[u8], account: &str, password: &str) -> Option<Vec<u8>> {
    let read_u16 = |bytes: &[u8], offset: usize| Some(u16::from_le_bytes(*bytes.get(offset..)?.first_chunk()?));
    message.strip_prefix(SIGNATURE)?.strip_prefix(&2u32.to_le_bytes())?;
    let challenge = message.get(24..32)?;
    let info_offset = message.get(44..).and_then(<[u8]>::first_chunk).map(|&it| u32::from_le_bytes(it) as usize);
    let target_info = match read_u16(message, 40) {
        Some(size @ 1..) => message.get(info_offset?..)?.get(..size.into())?,
        _ => &[],
    };
    // The server's time is right even if this computer's clock is not.
    let (mut attributes, mut server_time) = (target_info, None);
    while let Some((kind, size)) = read_u16(attributes, 0).zip(read_u16(attributes, 2)) {
        let value = &attributes.split_off(..4 + usize::from(size))?[4..];
        server_time = server_time.or(value.try_into().ok().filter(|_| kind == TIMESTAMP_ATTRIBUTE));
    }
    let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let time = server_time.unwrap_or(((unix_seconds + EPOCH_OFFSET_SECONDS) * 10_000_000).to_le_bytes());
    let (domain, user) = account.split_once('\\').unwrap_or(("", account));
    let response = compute_response([domain, user, password], challenge, (time, rand::random()), target_info);

    // The LM response, the NT response, the domain, the user, the workstation and the session key.
    let fields: [&[u8]; 6] = [&[0; 24], &response, &encode_text(domain), &encode_text(user), &[], &[]];
    let (mut header, mut offset) = ([SIGNATURE, &3u32.to_le_bytes()].concat(), AUTHENTICATE_HEADER_SIZE);
    for field in fields {
        header.extend(u16::try_from(field.len()).ok()?.to_le_bytes().repeat(2));
        header.extend((offset as u32).to_le_bytes());
        offset += field.len();
    }
    Some([header, FLAGS.to_le_bytes().into(), fields.concat()].concat())
}

/// MS-NLMP, section 3.3.2.
fn compute_response(
    [domain, user, password]: [&str; 3],
    challenge: &[u8],
    (time, client_challenge): ([u8; 8], [u8; 8]),
    target_info: &[u8],
) -> Vec<u8> {
    let key = compute_hmac(&Md4::digest(encode_text(password)), &encode_text(&(convert_to_uppercase(user) + domain)));
    let blob = [&[1, 1, 0, 0, 0, 0, 0, 0], &time[..], &client_challenge, &[0; 4], target_info, &[0; 4]].concat();
    [compute_hmac(&key, &[challenge, &blob].concat()), blob].concat()
}

/// Windows maps each character to one character, so it keeps `ß`.
fn convert_to_uppercase(text: &str) -> String {
    let convert_character = |character: char| match character.to_uppercase() {
        mut uppercase if uppercase.len() == 1 => uppercase.next().unwrap_or(character),
        _ => character,
    };
    text.chars().map(convert_character).collect()
}

fn compute_hmac(key: &[u8], message: &[u8]) -> Vec<u8> {
    let hmac = Hmac::<Md5>::new_from_slice(key).expect("HMAC takes a key of any size");
    hmac.chain_update(message).finalize().into_bytes().to_vec()
}

fn encode_text(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn user_name_is_converted_one_character_at_a_time() {
        let compute = |user| compute_response(["CORP", user, "secret"], &[0; 8], ([0; 8], [0; 8]), &[]);
        assert_eq!(compute("müller-strauß"), compute("MÜLLER-STRAUß"));
        assert_ne!(compute("strauß"), compute("STRAUSS"));
    }

    /// MS-NLMP, section 4.2.4.
    #[test]
    fn response_is_that_of_the_specification() {
        let target_info =
            [&[2, 0, 12, 0], &encode_text("Domain")[..], &[1, 0, 12, 0], &encode_text("Server"), &[0; 4]].concat();
        let challenge = 0x0123_4567_89ab_cdef_u64.to_be_bytes();
        let response = compute_response(["Domain", "User", "Password"], &challenge, ([0; 8], [0xaa; 8]), &target_info);
        assert_eq!(response[..16], 0x68cd_0ab8_51e5_1c96_aabc_927b_ebef_6a1c_u128.to_be_bytes());
    }
}
