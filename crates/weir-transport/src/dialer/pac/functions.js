// The functions that browsers give a PAC file. The host provides resolveName, myIpAddress and isInNetEx.

function alert() {}
function dnsResolve(host) { return resolveName(host) ?? null; }
function isPlainHostName(host) { return !/[.:]/.test(host); }
function dnsDomainIs(host, domain) { return String(host).endsWith(domain); }
function dnsDomainLevels(host) { return host.split(".").length - 1; }
function localHostOrDomainIs(host, name) { return host == name || name.startsWith(host + "."); }
function isResolvable(host) { return dnsResolve(host) != null; }
function isResolvableEx(host) { return isResolvable(host); }
function dnsResolveEx(host) { return dnsResolve(host) || ""; }
function myIpAddressEx() { return myIpAddress(); }
function convert_addr(address) { return address.split(".").reduce((sum, part) => (sum << 8) | (part & 255), 0); }

function isInNet(host, network, mask) {
  const address = host && dnsResolve(host);
  return !!address && ((convert_addr(address) ^ convert_addr(network)) & convert_addr(mask)) == 0;
}

// As in browsers, other characters keep their meaning in a regular expression.
function shExpMatch(text, pattern) {
  return new RegExp("^" + pattern.replaceAll(".", "\\.").replaceAll("*", ".*").replaceAll("?", ".") + "$").test(text);
}

{
  // Removes a final "GMT" from `values`, and returns a date whose UTC fields are those of the chosen zone.
  const takeClock = values => {
    const now = new Date(), isGmt = values.at(-1) == "GMT" && values.pop();
    return new Date(now.getTime() - (isGmt ? 0 : 60000 * now.getTimezoneOffset()));
  };
  // A range whose end precedes its start wraps around.
  const isWithin = (value, first, last) => first <= last ? first <= value && value <= last : first <= value || value <= last;
  // `values` are one bound, or two of equal length.
  const splitBounds = values => values.length == 1 ? [values, values] : [values.slice(0, values.length / 2), values.slice(values.length / 2)];

  globalThis.weekdayRange = (...values) => {
    const now = takeClock(values), days = values.map(name => "SUN MON TUE WED THU FRI SAT".split(" ").indexOf(name));
    return !days.includes(-1) && isWithin(now.getUTCDay(), days[0], days.at(-1));
  };

  globalThis.timeRange = (...values) => {
    const now = takeClock(values), [first, last] = splitBounds(values);
    const encode = fields => fields.slice(0, first.length).reduce((sum, field) => 60 * sum + Number(field), 0);
    return isWithin(encode([now.getUTCHours(), now.getUTCMinutes(), now.getUTCSeconds()]), encode(first), encode(last));
  };

  globalThis.dateRange = (...values) => {
    const now = takeClock(values), months = "JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC".split(" ");
    // Each becomes its weight, its own value and that of today.
    const fields = values.map(value => months.includes(value) ? [32, months.indexOf(value), now.getUTCMonth()]
      : value < 32 ? [1, Number(value), now.getUTCDate()] : [32 * 12, Number(value), now.getUTCFullYear()]);
    const isOneDate = new Set(fields.map(field => field[0])).size == fields.length;
    const [first, last] = isOneDate ? [fields, fields] : splitBounds(fields);
    const encode = (bound, index) => bound.reduce((sum, field) => sum + field[0] * field[index], 0);
    return isWithin(encode(first, 2), encode(first, 1), encode(last, 1));
  };
}
