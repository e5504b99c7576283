//! An assembler for the helper's eBPF programs, and the system calls that load them.

use std::{
    io,
    os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd},
};

/// Opcodes of RFC 9669. A jump's offset counts the instructions that it skips.
pub mod opcode {
    pub const MOVE: u8 = 0xb7;
    pub const ADD: u8 = 0x07;
    pub const SUBTRACT: u8 = 0x17;
    pub const OR: u8 = 0x47;
    pub const AND: u8 = 0x57;
    pub const SHIFT_LEFT: u8 = 0x67;
    pub const SHIFT_RIGHT: u8 = 0x77;
    pub const XOR: u8 = 0xa7;
    /// Makes an operation or a jump use its source register instead of its immediate.
    pub const REGISTER: u8 = 0x08;
    pub const MOVE_REGISTER: u8 = MOVE | REGISTER;
    pub const LOAD_BYTE: u8 = 0x71;
    pub const LOAD_HALF_WORD: u8 = 0x69;
    pub const LOAD_WORD: u8 = 0x61;
    /// It takes two instructions.
    pub const LOAD_IMMEDIATE_64: u8 = 0x18;
    /// From the packet of register 6, into register 0. They overwrite registers 1 to 5.
    pub const LOAD_PACKET_BYTE: u8 = 0x30;
    pub const LOAD_PACKET_HALF_WORD: u8 = 0x28;
    /// As above, with the source register added to the offset.
    pub const LOAD_INDEXED_BYTE: u8 = 0x50;
    pub const LOAD_INDEXED_HALF_WORD: u8 = 0x48;
    pub const STORE_BYTE: u8 = 0x73;
    pub const STORE_WORD: u8 = 0x63;
    pub const STORE_IMMEDIATE_HALF_WORD: u8 = 0x6a;
    pub const STORE_IMMEDIATE_WORD: u8 = 0x62;
    pub const JUMP: u8 = 0x05;
    pub const JUMP_IF_EQUAL_64: u8 = 0x15;
    /// These compare 32 bits, without a sign.
    pub const JUMP_IF_EQUAL: u8 = 0x16;
    pub const JUMP_IF_GREATER: u8 = 0x26;
    pub const JUMP_IF_ANY_BIT: u8 = 0x46;
    pub const JUMP_IF_NOT_EQUAL: u8 = 0x56;
    pub const JUMP_IF_LESS: u8 = 0xa6;
    pub const CALL: u8 = 0x85;
    pub const EXIT: u8 = 0x95;
}

const MAP_CREATE: libc::c_long = 0;
const MAP_UPDATE_ELEMENT: libc::c_long = 2;
const MAP_DELETE_ELEMENT: libc::c_long = 3;
const PROGRAM_LOAD: libc::c_long = 5;
const LINK_CREATE: libc::c_long = 28;
const MAP_TYPE_LPM_TRIE: u32 = 11;
const NO_PREALLOCATION: u32 = 1;
const ATTACH_TYPE_TCX_EGRESS: u32 = 47;

/// `struct bpf_insn`.
#[repr(C)]
pub struct Instruction {
    opcode: u8,
    registers: u8,
    offset: i16,
    immediate: i32,
}

impl Instruction {
    pub fn new((opcode, destination, source, offset, immediate): (u8, u8, u8, i16, i32)) -> Self {
        let registers =
            if cfg!(target_endian = "little") { source << 4 | destination } else { destination << 4 | source };
        Self { opcode, registers, offset, immediate }
    }
}

#[derive(Default)]
pub struct Assembler {
    instructions: Vec<Instruction>,
    /// The index and the label of each jump whose label is still to come.
    pending_jumps: Vec<(usize, &'static str)>,
}

impl Assembler {
    /// Each is an opcode, a destination register, a source register, an offset and an immediate.
    pub fn add_instructions<const N: usize>(&mut self, instructions: [(u8, u8, u8, i16, i32); N]) {
        self.instructions.extend(instructions.map(Instruction::new));
    }

    /// Jumps to the next occurrence of `label`. With [`opcode::REGISTER`], `operand` is a register.
    pub fn add_jump(&mut self, opcode: u8, register: u8, operand: i32, label: &'static str) {
        let (source, immediate) = if opcode & opcode::REGISTER == 0 { (0, operand) } else { (operand as u8, 0) };
        self.pending_jumps.push((self.instructions.len(), label));
        self.add_instructions([(opcode, register, source, 0, immediate)]);
    }

    pub fn add_label(&mut self, label: &'static str) {
        for (index, _) in self.pending_jumps.extract_if(.., |(_, it)| *it == label) {
            let distance = self.instructions.len() - index - 1;
            self.instructions[index].offset = distance.try_into().expect("a program has under 32,768 instructions");
        }
    }

    pub fn into_instructions(self) -> Vec<Instruction> {
        assert_eq!(self.pending_jumps, [], "a jump has no label");
        self.instructions
    }
}

/// # Safety
///
/// `attributes` is the start of `union bpf_attr` for `command`, and its pointers are valid.
unsafe fn run_command<T>(command: libc::c_long, attributes: &T) -> io::Result<RawFd> {
    // SAFETY: as above.
    match unsafe { libc::syscall(libc::SYS_bpf, command, &raw const *attributes, size_of::<T>()) } {
        -1 => Err(io::Error::last_os_error()),
        result => Ok(result as RawFd),
    }
}

/// It needs `CAP_BPF`.
pub fn load_program(program_type: u32, program: &[Instruction]) -> io::Result<OwnedFd> {
    #[repr(C)]
    struct LoadAttributes {
        program_type: u32,
        instruction_count: u32,
        instructions: u64,
        license: u64,
    }
    let attributes = LoadAttributes {
        program_type,
        instruction_count: program.len() as u32,
        instructions: program.as_ptr() as u64,
        license: c"MIT".as_ptr() as u64,
    };
    // SAFETY: what `attributes` points to outlives the call, which returns a new descriptor.
    unsafe { Ok(OwnedFd::from_raw_fd(run_command(PROGRAM_LOAD, &attributes)?)) }
}

/// `program` sees each packet that the interface sends, until the result is dropped. It needs Linux 6.6.
pub fn attach_to_egress(program: &OwnedFd, interface_index: u32) -> io::Result<OwnedFd> {
    let attributes = [program.as_raw_fd().cast_unsigned(), interface_index, ATTACH_TYPE_TCX_EGRESS];
    // SAFETY: `attributes` has no pointer, and the call returns a new descriptor.
    unsafe { Ok(OwnedFd::from_raw_fd(run_command(LINK_CREATE, &attributes)?)) }
}

/// A map from prefixes of up to `N` bytes to one byte. A program finds the longest that matches.
pub struct PrefixMap<const N: usize>(pub OwnedFd);

impl<const N: usize> PrefixMap<N> {
    pub fn create(max_entry_count: u32) -> io::Result<Self> {
        let attributes = [MAP_TYPE_LPM_TRIE, (size_of::<u32>() + N) as u32, 1, max_entry_count, NO_PREALLOCATION];
        // SAFETY: `attributes` has no pointer, and the call returns a new descriptor.
        unsafe { Ok(Self(OwnedFd::from_raw_fd(run_command(MAP_CREATE, &attributes)?))) }
    }

    /// `None` removes `prefix`.
    pub fn set_value(&self, prefix: &[u8], value: Option<u8>) -> io::Result<()> {
        #[repr(C)]
        struct ElementAttributes {
            map: RawFd,
            padding: u32,
            key: u64,
            value: u64,
        }
        let mut key = [&(8 * prefix.len() as u32).to_ne_bytes(), prefix].concat();
        key.resize(size_of::<u32>() + N, 0);
        let attributes = ElementAttributes {
            map: self.0.as_raw_fd(),
            padding: 0,
            key: key.as_ptr() as u64,
            value: value.as_ref().map_or(0, |it| &raw const *it as u64),
        };
        // SAFETY: `key` and `value` have the map's sizes, and outlive the call.
        unsafe { run_command(if value.is_some() { MAP_UPDATE_ELEMENT } else { MAP_DELETE_ELEMENT }, &attributes) }
            .map(drop)
    }
}
