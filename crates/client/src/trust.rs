//! Whose word a client takes for a peer's identity.

use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use serde::Deserialize;

/// Certificate authorities, read from PEM. A client that has none speaks plain HTTP.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Trust(RootCertStore);

#[derive(Debug, thiserror::Error)]
#[error("the authority is not a certificate in PEM")]
pub struct BadAuthority;

impl TryFrom<String> for Trust {
    type Error = BadAuthority;

    fn try_from(pem: String) -> Result<Trust, BadAuthority> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem.as_bytes()).flatten());
        if roots.is_empty() { Err(BadAuthority) } else { Ok(Trust(roots)) }
    }
}

pub(crate) fn tls_config(trust: Option<Trust>) -> ClientConfig {
    #[expect(deprecated, reason = "it lacks only post-quantum key exchange")]
    let provider = rustls::crypto::ring::default_provider();
    // The library would offer P-384 first, which costs milliseconds for each connection.
    let provider = CryptoProvider { kx_groups: vec![kx_group::X25519, kx_group::SECP256R1], ..provider };
    ClientConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
        .with_root_certificates(trust.map_or_else(RootCertStore::empty, |trust| trust.0))
        .with_no_client_auth()
}
