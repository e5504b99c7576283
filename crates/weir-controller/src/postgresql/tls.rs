//! TLS to the server, with the checks of libpq's `sslmode`.

use std::{net::IpAddr, path::PathBuf, sync::Arc};

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor, verify_server_name,
    },
    crypto::{self, WebPkiSupportedAlgorithms},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime, pem::PemObject},
    server::ParsedCertificate,
};
use tokio_rustls::TlsConnector;

use super::certificate::{is_directly_trusted, matches_common_name, parse_certificate};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TlsMode {
    Disable,
    Prefer,
    Require,
    VerifyCa,
    VerifyFull,
}

pub(crate) struct TlsSettings {
    pub mode: TlsMode,
    /// The only roots that are trusted. With it, the chain is verified in every mode.
    pub root_file: Option<PathBuf>,
    pub has_system_roots: bool,
    /// The client's certificate chain and key.
    pub client_files: Option<(PathBuf, PathBuf)>,
}

impl TlsSettings {
    /// Reads the files, so that each new connection uses renewed certificates.
    pub fn create_connector(&self) -> Result<TlsConnector, String> {
        let provider = Arc::new(crypto::aws_lc_rs::default_provider());
        let algorithms = provider.signature_verification_algorithms;
        let verifier =
            Verifier { roots: self.load_roots()?, checks_name: self.mode == TlsMode::VerifyFull, algorithms };
        let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let builder = builder.map_err(|error| error.to_string())?.dangerous();
        let builder = builder.with_custom_certificate_verifier(Arc::new(verifier));
        let config = match &self.client_files {
            None => builder.with_no_client_auth(),
            Some((chain_file, key_file)) => {
                let key = PrivateKeyDer::from_pem_file(key_file);
                let key = key.map_err(|error| format!("cannot read {}: {error}", key_file.display()))?;
                let config = builder.with_client_auth_cert(load_certificates(chain_file)?, key);
                config.map_err(|error| format!("sslcert and sslkey are unusable: {error}"))?
            }
        };
        Ok(TlsConnector::from(Arc::new(config)))
    }

    /// Returns the mode for a server at `address`. On the way to another host, anyone could pose as the server and learn
    /// the password, so only an explicit `disable` waives the verification.
    pub fn select_mode(&self, address: IpAddr) -> Result<TlsMode, &'static str> {
        if self.mode == TlsMode::Disable || address.to_canonical().is_loopback() {
            return Ok(self.mode);
        }
        if self.root_file.is_none() && !self.has_system_roots {
            return Err(
                "a database on another host needs verified TLS; append ?sslmode=verify-full&sslrootcert=FILE to \
                        controller.database, or ?sslmode=disable if the network between them is trusted",
            );
        }
        Ok(self.mode.max(TlsMode::Require))
    }

    fn load_roots(&self) -> Result<Option<Roots>, String> {
        let mut certificates = match &self.root_file {
            Some(path) => load_certificates(path)?,
            None if self.has_system_roots => rustls_native_certs::load_native_certs().certs,
            None => return Ok(None),
        };
        // A trust anchor of the web PKI has no validity period, and libpq checks the root's.
        certificates.retain(|root| parse_certificate(root).is_ok_and(|it| it.validity().is_valid()));
        let mut store = RootCertStore::empty();
        store.add_parsable_certificates(certificates.clone());
        if store.is_empty() {
            return Err(
                "sslrootcert holds no usable certificate, or only ones that have expired or are not yet valid".into()
            );
        }
        Ok(Some(Roots { store, certificates }))
    }
}

fn load_certificates(path: &PathBuf) -> Result<Vec<CertificateDer<'static>>, String> {
    let certificates = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
    certificates.map_err(|error| format!("cannot read {}: {error}", path.display()))
}

#[derive(Debug)]
struct Roots {
    store: RootCertStore,
    certificates: Vec<CertificateDer<'static>>,
}

#[derive(Debug)]
struct Verifier {
    roots: Option<Roots>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let Some(Roots { store, certificates }) = &self.roots else { return Ok(ServerCertVerified::assertion()) };
        let (certificate, parse_for_web) = (parse_certificate(end_entity)?, || ParsedCertificate::try_from(end_entity));
        if !certificates.iter().any(|root| is_directly_trusted(&certificate, root)) {
            verify_server_cert_signed_by_trust_anchor(
                &parse_for_web()?,
                store,
                intermediates,
                now,
                self.algorithms.all,
            )?;
        }
        if self.checks_name && !matches_common_name(&certificate, name) {
            verify_server_name(&parse_for_web()?, name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = get_public_key(certificate)?;
        let key = webpki::RawPublicKeyEntity::try_from(&key).map_err(|_| CertificateError::BadEncoding)?;
        let mappings = self.algorithms.mapping.iter().filter(|(scheme, _)| *scheme == signature.scheme);
        let mut algorithms = mappings.flat_map(|(_, algorithms)| *algorithms);
        match algorithms.any(|algorithm| key.verify_signature(*algorithm, message, signature.signature()).is_ok()) {
            true => Ok(HandshakeSignatureValid::assertion()),
            false => Err(CertificateError::BadSignature.into()),
        }
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls13_signature_with_raw_key(message, &get_public_key(certificate)?, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

fn get_public_key<'a>(certificate: &'a CertificateDer<'_>) -> Result<SubjectPublicKeyInfoDer<'a>, Error> {
    Ok(parse_certificate(certificate)?.tbs_certificate.subject_pki.raw.into())
}
