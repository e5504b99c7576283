//! Runs a PAC file in QuickJS, which has no access to files or sockets.

use std::{
    cell::OnceCell,
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, UdpSocket},
    rc::Rc,
    time::{Duration, Instant},
};

use ipnet::IpNet;
use rquickjs::{CatchResultExt, Coerced, Context, Ctx, Function, Runtime, context::EvalOptions};
use serde::{Deserialize, Serialize};

use crate::Address;

pub const RUN_TIMEOUT: Duration = Duration::from_secs(2);
const MEMORY_LIMIT: usize = 64 << 20;
/// A further entry of a result is ignored.
const MAX_ROUTE_COUNT: usize = 8;

/// The answers for `dnsResolve`.
pub type Lookups = BTreeMap<String, Option<IpAddr>>;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Evaluation {
    /// The proxies in their order. `None` is `DIRECT`.
    Routes(Vec<Option<Address>>),
    /// The caller resolves this name and runs the script again, so that no thread waits for DNS.
    NeedsLookup(String),
}

pub fn run_script(script: &str, target: &Address, lookups: Lookups) -> Result<Evaluation, String> {
    let (deadline, missing_name) = (Instant::now() + RUN_TIMEOUT, Rc::new(OnceCell::new()));
    let runtime = Runtime::new().map_err(|error| error.to_string())?;
    runtime.set_memory_limit(MEMORY_LIMIT);
    runtime.set_interrupt_handler(Some(Box::new(move || Instant::now() >= deadline)));
    let shared_name = missing_name.clone();
    let resolve_name = move |Coerced(name): Coerced<String>| {
        let address = name
            .parse()
            .ok()
            .or_else(|| lookups.get(&name).copied().unwrap_or_else(|| shared_name.set(name).ok().and(None)));
        address.filter(IpAddr::is_ipv4).map(|address| address.to_string())
    };
    let result = Context::full(&runtime).map_err(|error| error.to_string())?.with(|context| {
        call_function(&context, script, target, resolve_name).catch(&context).map_err(|error| error.to_string())
    });
    match missing_name.get() {
        Some(name) => Ok(Evaluation::NeedsLookup(name.clone())),
        None => parse_routes(&result?.unwrap_or_default()).map(Evaluation::Routes),
    }
}

fn call_function(
    context: &Ctx<'_>,
    script: &str,
    target: &Address,
    resolve_name: impl Fn(Coerced<String>) -> Option<String> + 'static,
) -> rquickjs::Result<Option<String>> {
    let is_in_network = |Coerced(address): Coerced<String>, Coerced(network): Coerced<String>| {
        address.parse::<IpAddr>().is_ok_and(|it| network.parse::<IpNet>().is_ok_and(|network| network.contains(&it)))
    };
    let globals = context.globals();
    globals.set("resolveName", Function::new(context.clone(), resolve_name)?)?;
    globals.set("isInNetEx", Function::new(context.clone(), is_in_network)?)?;
    globals.set("myIpAddress", Function::new(context.clone(), || find_own_address().to_string())?)?;
    for source in [include_str!("functions.js"), script] {
        let mut options = EvalOptions::default();
        options.strict = false;
        context.eval_with_options::<(), _>(source, options)?;
    }
    let host = target.host.to_string();
    let url = if target.port == 443 { format!("https://{host}/") } else { format!("https://{target}/") };
    context.eval::<Function, _>("FindProxyForURL")?.call((url, host.trim_matches(['[', ']'])))
}

/// Returns the source address of the default route, or else of a private network's. A UDP `connect` sends nothing.
fn find_own_address() -> IpAddr {
    let find_source = |address| {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok()?;
        socket.connect((Ipv4Addr::from(address), 9)).and_then(|()| socket.local_addr()).ok()
    };
    let source = [[192, 0, 2, 1], [10, 0, 0, 1], [172, 16, 0, 1], [192, 168, 0, 1]].into_iter().find_map(find_source);
    source.map_or(Ipv4Addr::LOCALHOST.into(), |address| address.ip())
}

/// Skips SOCKS and HTTPS proxies. An empty `text` means `DIRECT`.
fn parse_routes(text: &str) -> Result<Vec<Option<Address>>, String> {
    let parse_entry = |entry: &str| match entry.to_ascii_lowercase().split_whitespace().collect::<Vec<_>>()[..] {
        ["direct"] => Some(None),
        ["proxy" | "http", proxy] => Address::parse(proxy).or_else(|| Address::parse(&format!("{proxy}:80"))).map(Some),
        _ => None,
    };
    let routes: Vec<_> = text.split(';').filter_map(parse_entry).take(MAX_ROUTE_COUNT).collect();
    match (routes.is_empty(), text.trim().is_empty()) {
        (false, _) => Ok(routes),
        (true, true) => Ok(vec![None]),
        (true, false) => {
            Err(format!("its result {:?} has neither PROXY nor DIRECT", text.chars().take(100).collect::<String>()))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_body(body: &str) -> Result<Evaluation, String> {
        let lookups = [("relay.corp.test".into(), Some([10, 1, 2, 3].into())), ("absent".into(), None)];
        let script = format!("function FindProxyForURL(url, host) {{ {body} }}");
        run_script(&script, &Address::parse("relay.corp.test:443").unwrap(), lookups.into())
    }

    #[test]
    fn standard_functions_give_the_answers_of_a_browser() {
        // A Thursday.
        let clock = "Date.prototype.getTime = () => Date.UTC(2026, 11, 24, 13, 30, 5);";
        for condition in [
            "url == 'https://relay.corp.test/' && !isPlainHostName(host) && dnsDomainLevels(host) == 2",
            "dnsDomainIs(host, '.corp.test') && localHostOrDomainIs('relay', host) && !localHostOrDomainIs('re', host)",
            "shExpMatch(url, 'https://*.corp.t?st/*') && !shExpMatch('relayxcorp', 'relay.corp')",
            "isInNet(host, '10.1.0.0', '255.255.0.0') && !isInNet(host, '10.2.0.0', '255.255.0.0')",
            "isInNet('200.1.1.1', '200.0.0.0', '255.0.0.0') && !isInNet(dnsResolve('absent'), '0.0.0.0', '0.0.0.0')",
            "dnsResolve('absent') === null && isResolvable(host) && isInNetEx('fd00::1', 'fd00::/8')",
            "isInNet(myIpAddress(), '0.0.0.0', '0.0.0.0') && (undeclared = 010) == 8",
            "weekdayRange('MON', 'FRI', 'GMT') && weekdayRange('THU', 'GMT') && !weekdayRange('FRI', 'WED', 'GMT')",
            "timeRange(13, 'GMT') && timeRange(9, 13, 'GMT') && !timeRange(13, 31, 2, 0, 'GMT')",
            "dateRange(24, 'DEC', 'GMT') && dateRange('NOV', 'FEB', 'GMT') && !dateRange(1, 23, 'GMT')",
            "dateRange(1, 'JUN', 2026, 3, 'JAN', 2027, 'GMT') && !dateRange(2027, 'GMT')",
        ] {
            let result = run_body(&format!("{clock} return {condition} ? 'DIRECT' : 'false'"));
            assert_eq!(result, Ok(Evaluation::Routes(vec![None])), "{condition}");
        }
        assert_eq!(run_body("isResolvable('a'); isResolvable('b')"), Ok(Evaluation::NeedsLookup("a".into())));
    }

    #[test]
    fn result_keeps_its_usable_entries_in_order() {
        let expected = vec![Address::parse("a:1"), Address::parse("[fd00::1]:80"), None];
        let result = run_body("return ' proxy  A:1;SOCKS b:2; PROXY a/b:1;PROXY [fd00::1] ; DIRECT;'");
        assert_eq!(result, Ok(Evaluation::Routes(expected)));
        assert_eq!(run_body("return null"), Ok(Evaluation::Routes(vec![None])));
    }

    #[test]
    fn faulty_script_ends_with_its_cause() {
        for (body, expected) in [
            ("return 'SOCKS a:1'", "neither PROXY nor DIRECT"),
            ("<html>", "unexpected token"),
            ("for (;;) try { for (;;); } catch {}", "interrupted"),
            ("return FindProxyForURL() + 1", "stack"),
            ("new ArrayBuffer(1 << 30)", "memory"),
        ] {
            let error = run_body(body).unwrap_err();
            assert!(error.contains(expected), "{body}: {error}");
        }
    }
}
