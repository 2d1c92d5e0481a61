//! Whose word a client takes for a peer's identity.

use std::sync::Arc;
use std::time::Duration;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use serde::Deserialize;

/// Certificate authorities, read from PEM. A client that has none speaks plain HTTP.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Trust {
    roots: RootCertStore,
    exact: Vec<CertificateDer<'static>>,
}

impl Trust {
    /// Also trusts whoever has the key of the first certificate in `pem`, whatever that names and whoever signed it.
    pub fn and_exactly(mut self, pem: &str) -> Trust {
        self.exact.extend(CertificateDer::from_pem_slice(pem.as_bytes()));
        self
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the authority is not a certificate in PEM")]
pub struct BadAuthority;

impl TryFrom<String> for Trust {
    type Error = BadAuthority;

    fn try_from(pem: String) -> Result<Trust, BadAuthority> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem.as_bytes()).flatten());
        if roots.is_empty() { Err(BadAuthority) } else { Ok(Trust { roots, exact: Vec::new() }) }
    }
}

pub(crate) fn tls_config(trust: Option<Trust>) -> ClientConfig {
    #[expect(deprecated, reason = "it lacks only post-quantum key exchange")]
    let provider = rustls::crypto::ring::default_provider();
    // The library would offer P-384 first, which costs milliseconds for each connection.
    let provider =
        Arc::new(CryptoProvider { kx_groups: vec![kx_group::X25519, kx_group::SECP256R1], ..provider });
    let config = ClientConfig::builder_with_details(provider.clone(), Arc::new(NotBefore1975))
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions");
    let config = match trust {
        Some(Trust { roots, exact }) if !exact.is_empty() => {
            let usual = WebPkiServerVerifier::builder_with_provider(Arc::new(roots), provider).build();
            let usual = usual.expect("a trust has an authority");
            config.dangerous().with_custom_certificate_verifier(Arc::new(Pinned { exact, usual }))
        }
        trust => config.with_root_certificates(trust.map_or_else(RootCertStore::empty, |trust| trust.roots)),
    };
    config.with_no_client_auth()
}

/// The machine's clock, unless that is unset. A cluster's own certificates are valid from the start of 1975, and any others
/// are held to their dates.
#[derive(Debug)]
struct NotBefore1975;

impl TimeProvider for NotBefore1975 {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::now().max(UnixTime::since_unix_epoch(Duration::from_secs(157_766_400))))
    }
}

/// Takes the `exact` certificates as they are. All else is checked as usual, and so is the proof of the key.
#[derive(Debug)]
struct Pinned {
    exact: Vec<CertificateDer<'static>>,
    usual: Arc<WebPkiServerVerifier>,
}

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.exact.iter().any(|known| known[..] == shown[..]) {
            return Ok(ServerCertVerified::assertion());
        }
        self.usual.verify_server_cert(shown, chain, name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, shown, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, shown, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
