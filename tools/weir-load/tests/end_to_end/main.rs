//! Tests of the library and the binary on loopback sockets.

mod command_line;
mod deployment;
mod library;
mod proxy;
