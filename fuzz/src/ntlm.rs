//! A proxy's NTLM challenge is refused, or answered with a message whose fields lie within it.

use weir_transport::create_authenticate_message;

pub fn run_input(input: &[u8]) {
    let Some(message) = create_authenticate_message(input, "CORP\\ada", "password") else { return };
    for descriptor in message[12..60].chunks(8) {
        let size = usize::from(u16::from_le_bytes([descriptor[0], descriptor[1]]));
        assert!(u32::from_le_bytes(descriptor[4..].try_into().unwrap()) as usize + size <= message.len());
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let start = [&b"NTLMSSP\0\x02\0\0\0"[..], &[0; 12], b"challeng"].concat();
    let target_info = b"\0\0\0\0\0\0\0\0\x10\0\x10\0\x30\0\0\0\x07\0\x08\0timestmp\0\0\0\0";
    vec![[&start[..], target_info].concat(), start]
}
