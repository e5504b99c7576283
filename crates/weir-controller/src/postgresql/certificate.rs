//! Server certificates that libpq accepts and the web PKI does not, such as those of PostgreSQL's manual: a self-signed
//! one that is its own root, one of X.509 version 1, and one with only a common name.

use rustls::{
    CertificateError, Error,
    pki_types::{CertificateDer, ServerName},
};
use x509_parser::{certificate::X509Certificate, extensions::GeneralName, parse_x509_certificate, x509::X509Version};

pub(super) fn parse_certificate<'a>(certificate: &'a CertificateDer<'_>) -> Result<X509Certificate<'a>, Error> {
    Ok(parse_x509_certificate(certificate).map_err(|_| CertificateError::BadEncoding)?.1)
}

/// Returns whether `certificate` is valid now, and either is `root` or has version 1 and is signed by `root`.
pub(super) fn is_directly_trusted(certificate: &X509Certificate<'_>, root: &CertificateDer<'_>) -> bool {
    let Ok(root) = parse_certificate(root) else { return false };
    let is_issuer = certificate.version() == X509Version::V1
        && (root.is_ca() || root.version() == X509Version::V1)
        && matches!(root.name_constraints(), Ok(None));
    (is_issuer || root == *certificate)
        && certificate.issuer() == root.subject()
        && [certificate, &root].iter().all(|it| it.validity().is_valid())
        && certificate.verify_signature(Some(root.public_key())).is_ok()
}

/// Returns whether `certificate` has no alternative name of the kind of `name`, and a common name that matches `name`.
pub(super) fn matches_common_name(certificate: &X509Certificate<'_>, name: &ServerName<'_>) -> bool {
    let is_same_kind = |alternative: &GeneralName<'_>| match name {
        ServerName::IpAddress(_) => matches!(alternative, GeneralName::IPAddress(_)),
        _ => matches!(alternative, GeneralName::DNSName(_)),
    };
    let Ok(alternatives) = certificate.subject_alternative_name() else { return false };
    if alternatives.is_some_and(|it| it.value.general_names.iter().any(is_same_kind)) {
        return false;
    }
    let (name, common_name) = (name.to_str(), certificate.subject().iter_common_name().next());
    let is_match = |pattern: &str| match (pattern.strip_prefix("*."), name.split_once('.')) {
        (Some(expected), Some((_, domain))) => expected.eq_ignore_ascii_case(domain),
        _ => pattern.eq_ignore_ascii_case(&name),
    };
    common_name.is_some_and(|it| it.as_str().is_ok_and(is_match))
}
