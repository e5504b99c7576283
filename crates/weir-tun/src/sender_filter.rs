//! Makes the kernel mark the datagrams that another user sends to the device.
//!
//! A datagram does not name its socket, and several users can share a port. The device's eBPF filter still sees the socket.
//! A filter can only shorten a packet, so its mark is a missing last byte. It ends with the device.

use std::{
    io,
    os::fd::{AsRawFd, BorrowedFd, RawFd},
};

use crate::bpf::{Instruction, load_program, opcode::*};

/// The bytes that a marked packet lacks.
pub const MARK_SIZE: usize = 1;

const BPF_PROG_TYPE_SOCKET_FILTER: u32 = 1;
const GET_SOCKET_COOKIE: i32 = 46;
const GET_SOCKET_UID: i32 = 47;

/// Returns a program that passes TCP, whose addresses name its socket, and the packets of root and `user_id` whole.
fn assemble_program(user_id: u32) -> [Instruction; 19] {
    [
        (MOVE_REGISTER, 6, 1, 0, 0),
        // Register 7 holds the result, and starts as `__sk_buff.len`.
        (LOAD_WORD, 7, 6, 0, 0),
        (LOAD_PACKET_BYTE, 0, 0, 0, 0),
        (SHIFT_RIGHT, 0, 0, 0, 4),
        (JUMP_IF_EQUAL, 0, 0, 2, 6),
        // IPv4's protocol, or IPv6's next header.
        (LOAD_PACKET_BYTE, 0, 0, 0, 9),
        (JUMP, 0, 0, 1, 0),
        (LOAD_PACKET_BYTE, 0, 0, 0, 6),
        (JUMP_IF_EQUAL, 0, 0, 8, libc::IPPROTO_TCP),
        // A forwarded packet has no socket, and its user id is that of `nobody`.
        (MOVE_REGISTER, 1, 6, 0, 0),
        (CALL, 0, 0, 0, GET_SOCKET_COOKIE),
        (JUMP_IF_EQUAL_64, 0, 0, 4, 0),
        (MOVE_REGISTER, 1, 6, 0, 0),
        (CALL, 0, 0, 0, GET_SOCKET_UID),
        (JUMP_IF_EQUAL, 0, 0, 2, 0),
        (JUMP_IF_EQUAL, 0, 0, 1, user_id.cast_signed()),
        (ADD, 7, 0, 0, -(MARK_SIZE as i32)),
        (MOVE_REGISTER, 0, 7, 0, 0),
        (EXIT, 0, 0, 0, 0),
    ]
    .map(Instruction::new)
}

/// Marks every packet but TCP that neither root nor `user_id` has sent. It needs `CAP_BPF`.
pub fn attach_filter(device: BorrowedFd<'_>, user_id: u32) -> io::Result<()> {
    let descriptor = load_program(BPF_PROG_TYPE_SOCKET_FILTER, &assemble_program(user_id))?;
    set_filter(device, descriptor.as_raw_fd())
}

pub fn detach_filter(device: BorrowedFd<'_>) -> io::Result<()> {
    set_filter(device, -1)
}

fn set_filter(device: BorrowedFd<'_>, program: RawFd) -> io::Result<()> {
    // SAFETY: the request reads one `int`.
    match unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETFILTEREBPF, &raw const program) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}
