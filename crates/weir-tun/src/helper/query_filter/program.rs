//! The eBPF program that turns a UDP query for a listed name into its refusal, and drops a TCP segment that starts with one.

use std::os::fd::RawFd;

use crate::{
    bpf::{Assembler, Instruction, opcode::*},
    dns::{DNS_PORT, router::UNFILTERED_PRIORITY},
};

/// A key is the end of a name's wire format, reversed and in lower case, and then zeros.
pub const KEY_SIZE: usize = 128;
const MAX_LABEL_COUNT: usize = 127;

/// The map's value for a name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Pass,
    /// Only if a label starts with an underscore.
    RefuseRecord,
    Refuse,
}

/// Offsets within `struct __sk_buff`.
const PACKET_SIZE: i16 = 0;
const ETHER_TYPE: i16 = 16;
const PRIORITY: i16 = 32;
const INGRESS_INDEX: i16 = 36;
const INTERFACE_INDEX: i16 = 40;
/// Variables in its `cb`. The verifier forgets their ranges, so it checks the code after each loop only once.
const NETWORK_OFFSET: i16 = 48;
const TRANSPORT_OFFSET: i16 = 52;
const IP_PROTOCOL: i16 = 56;
const NAME_END: i16 = 60;
const IS_RECORD: i16 = 64;

/// Offsets from the frame pointer.
const KEY_LENGTH: i16 = KEY - 4;
const KEY: i16 = -(KEY_SIZE as i16);
/// It replaces the key after the lookup.
const BUFFER: i16 = KEY;

const CONTEXT: u8 = 6;
const FRAME: u8 = 10;
/// Makes a load from the packet relative to its IP header.
const IP_HEADER: i32 = libc::SKF_NET_OFF;
const ETHERNET_HEADER_SIZE: i32 = 14;
const DNS_HEADER_SIZE: i32 = 12;
/// A response with recursion and the code REFUSED.
const REFUSAL_FLAGS: u16 = 0x8185;

const LOOK_UP_ELEMENT: i32 = 1;
const STORE_BYTES: i32 = 9;
const REPLACE_CHECKSUM: i32 = 11;
const REDIRECT: i32 = 23;
const LOAD_BYTES: i32 = 26;
const PSEUDO_MAP_DESCRIPTOR: u8 = 1;
const KEEP_ZERO_CHECKSUM: i32 = 1 << 5;
const TO_INGRESS: i32 = 1;
const TCX_NEXT: i32 = -1;
const TCX_DROP: i32 = 2;

pub fn assemble_program(map: RawFd) -> Vec<Instruction> {
    let mut code = Assembler::default();
    find_transport_header(&mut code);
    find_name(&mut code);
    build_key(&mut code);
    code.add_instructions([
        (LOAD_IMMEDIATE_64, 1, PSEUDO_MAP_DESCRIPTOR, 0, map),
        (0, 0, 0, 0, 0),
        (MOVE_REGISTER, 2, FRAME, 0, 0),
        (ADD, 2, 0, 0, KEY_LENGTH.into()),
        (CALL, 0, 0, 0, LOOK_UP_ELEMENT),
    ]);
    code.add_jump(JUMP_IF_EQUAL_64, 0, 0, "pass");
    code.add_instructions([
        (LOAD_BYTE, 0, 0, 0, 0),
        (LOAD_WORD, 1, CONTEXT, IS_RECORD, 0),
        (ADD | REGISTER, 0, 1, 0, 0),
    ]);
    code.add_jump(JUMP_IF_LESS, 0, Verdict::Refuse as i32, "pass");
    send_refusal(&mut code);
    for (label, result) in [("drop", TCX_DROP), ("pass", TCX_NEXT)] {
        code.add_label(label);
        code.add_instructions([(MOVE, 0, 0, 0, result), (EXIT, 0, 0, 0, 0)]);
    }
    code.into_instructions()
}

/// Passes the packet unless it has `size` bytes from register 8 on. A failed load would skip the link's other filters.
fn require_bytes(code: &mut Assembler, size: i32) {
    code.add_instructions([(MOVE_REGISTER, 0, 8, 0, 0), (ADD, 0, 0, 0, size), (LOAD_WORD, 1, CONTEXT, PACKET_SIZE, 0)]);
    code.add_jump(JUMP_IF_GREATER | REGISTER, 0, 1, "pass");
}

/// Leaves the header's offset in register 8, and the IP protocol in register 9.
fn find_transport_header(code: &mut Assembler) {
    code.add_instructions([(MOVE_REGISTER, CONTEXT, 1, 0, 0), (LOAD_WORD, 0, CONTEXT, PRIORITY, 0)]);
    code.add_jump(JUMP_IF_EQUAL, 0, UNFILTERED_PRIORITY.cast_signed(), "pass");
    // A container or a virtual machine cannot use the device.
    code.add_instructions([(LOAD_WORD, 0, CONTEXT, INGRESS_INDEX, 0)]);
    code.add_jump(JUMP_IF_NOT_EQUAL, 0, 0, "pass");
    code.add_instructions([(LOAD_WORD, 0, CONTEXT, ETHER_TYPE, 0)]);
    code.add_jump(JUMP_IF_EQUAL, 0, (libc::ETH_P_IPV6 as u16).to_be().into(), "ipv6");
    code.add_jump(JUMP_IF_NOT_EQUAL, 0, (libc::ETH_P_IP as u16).to_be().into(), "pass");
    // Only the first fragment has the header.
    code.add_instructions([(LOAD_PACKET_HALF_WORD, 0, 0, 0, IP_HEADER + 6)]);
    code.add_jump(JUMP_IF_ANY_BIT, 0, 0x1fff, "pass");
    // Register 7 gets the size of the IP packet, and register 8 that of its header.
    code.add_instructions([
        (LOAD_PACKET_BYTE, 0, 0, 0, IP_HEADER + 9),
        (MOVE_REGISTER, 9, 0, 0, 0),
        (LOAD_PACKET_HALF_WORD, 0, 0, 0, IP_HEADER + 2),
        (MOVE_REGISTER, 7, 0, 0, 0),
        (LOAD_PACKET_BYTE, 0, 0, 0, IP_HEADER),
        (AND, 0, 0, 0, 15),
        (SHIFT_LEFT, 0, 0, 0, 2),
        (MOVE_REGISTER, 8, 0, 0, 0),
    ]);
    code.add_jump(JUMP, 0, 0, "offsets");
    code.add_label("ipv6");
    code.add_instructions([
        (LOAD_PACKET_BYTE, 0, 0, 0, IP_HEADER + 6),
        (MOVE_REGISTER, 9, 0, 0, 0),
        (LOAD_PACKET_HALF_WORD, 0, 0, 0, IP_HEADER + 4),
        (MOVE, 8, 0, 0, 40),
        (MOVE_REGISTER, 7, 0, 0, 0),
        (ADD | REGISTER, 7, 8, 0, 0),
    ]);
    code.add_label("offsets");
    code.add_instructions([(LOAD_WORD, 0, CONTEXT, PACKET_SIZE, 0), (SUBTRACT | REGISTER, 0, 7, 0, 0)]);
    // A segment above 64 KiB has no size in its header.
    code.add_jump(JUMP_IF_GREATER, 0, 64, "pass");
    code.add_instructions([
        (STORE_WORD, CONTEXT, 0, NETWORK_OFFSET, 0),
        (ADD | REGISTER, 8, 0, 0, 0),
        (STORE_WORD, CONTEXT, 8, TRANSPORT_OFFSET, 0),
        (STORE_WORD, CONTEXT, 9, IP_PROTOCOL, 0),
    ]);
}

/// Leaves the offset of the question's name in register 7, and sets `NAME_END` and `IS_RECORD`.
fn find_name(code: &mut Assembler) {
    require_bytes(code, 8 + DNS_HEADER_SIZE);
    code.add_instructions([(LOAD_INDEXED_HALF_WORD, 0, 8, 0, 2)]);
    code.add_jump(JUMP_IF_NOT_EQUAL, 0, DNS_PORT.into(), "pass");
    code.add_instructions([(MOVE, 0, 0, 0, 8)]);
    code.add_jump(JUMP_IF_EQUAL, 9, libc::IPPROTO_UDP, "message");
    code.add_jump(JUMP_IF_NOT_EQUAL, 9, libc::IPPROTO_TCP, "pass");
    // TCP's header, and the size of the message.
    code.add_instructions([
        (LOAD_INDEXED_BYTE, 0, 8, 0, 12),
        (SHIFT_RIGHT, 0, 0, 0, 4),
        (SHIFT_LEFT, 0, 0, 0, 2),
        (ADD, 0, 0, 0, 2),
    ]);
    code.add_label("message");
    code.add_instructions([(ADD | REGISTER, 8, 0, 0, 0)]);
    require_bytes(code, DNS_HEADER_SIZE);
    // A response, or another operation than a query.
    code.add_instructions([(LOAD_INDEXED_BYTE, 0, 8, 0, 2)]);
    code.add_jump(JUMP_IF_ANY_BIT, 0, 0xf8, "pass");
    code.add_instructions([
        (ADD, 8, 0, 0, DNS_HEADER_SIZE),
        (STORE_WORD, CONTEXT, 8, NAME_END, 0),
        (LOAD_WORD, 7, CONTEXT, NAME_END, 0),
        (MOVE_REGISTER, 8, 7, 0, 0),
        (MOVE, 9, 0, 0, 0),
    ]);
    for _ in 0..=MAX_LABEL_COUNT {
        require_bytes(code, 2);
        // The label's size and its first byte.
        code.add_instructions([(LOAD_INDEXED_HALF_WORD, 0, 8, 0, 0)]);
        code.add_jump(JUMP_IF_LESS, 0, 1 << 8, "root");
        code.add_instructions([
            (MOVE_REGISTER, 1, 0, 0, 0),
            (SHIFT_RIGHT, 1, 0, 0, 8),
            (ADD, 1, 0, 0, 1),
            (ADD | REGISTER, 8, 1, 0, 0),
            // Only an underscore becomes negative.
            (AND, 0, 0, 0, 0xff),
            (XOR, 0, 0, 0, b'_'.into()),
            (SUBTRACT, 0, 0, 0, 1),
            (SHIFT_RIGHT, 0, 0, 0, 63),
            (OR | REGISTER, 9, 0, 0, 0),
        ]);
    }
    code.add_jump(JUMP, 0, 0, "pass");
    code.add_label("root");
    code.add_instructions([(STORE_WORD, CONTEXT, 8, NAME_END, 0), (STORE_WORD, CONTEXT, 9, IS_RECORD, 0)]);
}

/// The loop is unrolled, since a variable offset into the stack needs `CAP_PERFMON`.
fn build_key(code: &mut Assembler) {
    code.add_instructions([
        (LOAD_WORD, 8, CONTEXT, NAME_END, 0),
        (STORE_IMMEDIATE_WORD, FRAME, 0, KEY_LENGTH, 8 * KEY_SIZE as i32),
    ]);
    (KEY..0).step_by(4).for_each(|offset| code.add_instructions([(STORE_IMMEDIATE_WORD, FRAME, 0, offset, 0)]));
    for offset in KEY..0 {
        code.add_jump(JUMP_IF_EQUAL | REGISTER, 8, 7, "lookup");
        code.add_instructions([
            (SUBTRACT, 8, 0, 0, 1),
            (LOAD_INDEXED_BYTE, 0, 8, 0, 0),
            // Only an upper-case letter becomes negative, and gets bit 5.
            (MOVE_REGISTER, 1, 0, 0, 0),
            (SUBTRACT, 1, 0, 0, b'A'.into()),
            (AND, 1, 0, 0, 0xff),
            (SUBTRACT, 1, 0, 0, 26),
            (SHIFT_RIGHT, 1, 0, 0, 63),
            (SHIFT_LEFT, 1, 0, 0, 5),
            (OR | REGISTER, 0, 1, 0, 0),
            (STORE_BYTE, FRAME, 0, offset, 0),
        ]);
    }
    code.add_label("lookup");
}

/// Calls `LOAD_BYTES` or `STORE_BYTES` for `size` bytes at `offset` from register 8.
fn copy_bytes(code: &mut Assembler, function: i32, offset: i32, buffer_offset: i32, size: i32) {
    code.add_instructions([
        (MOVE_REGISTER, 1, CONTEXT, 0, 0),
        (MOVE_REGISTER, 2, 8, 0, 0),
        (ADD, 2, 0, 0, offset),
        (MOVE_REGISTER, 3, FRAME, 0, 0),
        (ADD, 3, 0, 0, i32::from(BUFFER) + buffer_offset),
        (MOVE, 4, 0, 0, size),
        (MOVE, 5, 0, 0, 0),
        (CALL, 0, 0, 0, function),
    ]);
    code.add_jump(JUMP_IF_NOT_EQUAL, 0, 0, "drop");
}

/// Exchanges two adjacent fields of `size` bytes, which changes no checksum.
fn swap_fields(code: &mut Assembler, offset: i32, size: i32) {
    copy_bytes(code, LOAD_BYTES, offset, 0, 2 * size);
    copy_bytes(code, STORE_BYTES, offset, size, size);
    copy_bytes(code, STORE_BYTES, offset + size, 0, size);
}

/// A dropped query would cost the program a timeout.
fn send_refusal(code: &mut Assembler) {
    code.add_instructions([(LOAD_WORD, 0, CONTEXT, IP_PROTOCOL, 0), (LOAD_WORD, 8, CONTEXT, TRANSPORT_OFFSET, 0)]);
    code.add_jump(JUMP_IF_NOT_EQUAL, 0, libc::IPPROTO_UDP, "drop");
    swap_fields(code, 0, 2);
    let (checksum_offset, flags_offset, flags) = (6, 10, REFUSAL_FLAGS.to_be().into());
    copy_bytes(code, LOAD_BYTES, flags_offset, 0, 2);
    code.add_instructions([
        (MOVE_REGISTER, 1, CONTEXT, 0, 0),
        (MOVE_REGISTER, 2, 8, 0, 0),
        (ADD, 2, 0, 0, checksum_offset),
        (LOAD_HALF_WORD, 3, FRAME, BUFFER, 0),
        (MOVE, 4, 0, 0, flags),
        (MOVE, 5, 0, 0, 2 | KEEP_ZERO_CHECKSUM),
        (CALL, 0, 0, 0, REPLACE_CHECKSUM),
        (STORE_IMMEDIATE_HALF_WORD, FRAME, 0, BUFFER, flags),
    ]);
    copy_bytes(code, STORE_BYTES, flags_offset, 0, 2);
    code.add_instructions([(LOAD_WORD, 8, CONTEXT, NETWORK_OFFSET, 0), (LOAD_WORD, 0, CONTEXT, ETHER_TYPE, 0)]);
    code.add_jump(JUMP_IF_EQUAL, 0, (libc::ETH_P_IP as u16).to_be().into(), "ipv4");
    swap_fields(code, 8, 16);
    code.add_jump(JUMP, 0, 0, "link");
    code.add_label("ipv4");
    swap_fields(code, 12, 4);
    code.add_label("link");
    code.add_jump(JUMP_IF_EQUAL, 8, 0, "redirect");
    code.add_jump(JUMP_IF_NOT_EQUAL, 8, ETHERNET_HEADER_SIZE, "drop");
    swap_fields(code, -ETHERNET_HEADER_SIZE, 6);
    code.add_label("redirect");
    code.add_instructions([
        (LOAD_WORD, 1, CONTEXT, INTERFACE_INDEX, 0),
        (MOVE, 2, 0, 0, TO_INGRESS),
        (CALL, 0, 0, 0, REDIRECT),
        (EXIT, 0, 0, 0, 0),
    ]);
}
