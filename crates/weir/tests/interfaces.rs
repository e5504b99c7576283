//! The client's local interfaces and commands, through real processes. Each test plays both application and service.

mod support;

mod interfaces {
    mod bursts;
    mod byte_counts;
    mod commands;
    mod connector_state;
    mod console;
    mod differential;
    mod doctor;
    mod fixture;
    mod guards;
    mod http_proxy;
    mod known_issues;
    mod library;
    #[cfg(target_os = "linux")]
    mod load_generator;
    mod names;
    mod settings;
    mod tunnels;
}
