//! The cluster's certificate authority, and the credentials that it issues.
//!
//! A certificate names one peer, and only the authority signs, so a peer can pass for no other. Certificates do
//! not expire, because a cluster must come back whatever its clocks say: a stolen one is revoked by its peer's id.

use std::fmt;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose, SanType,
    SignatureAlgorithm,
};
use rustls::client::{Resumption, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::sign::SigningKey;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::PeerId;

/// Every client understands P-256, and it signs and verifies many times faster than P-384.
const KEYS: &SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;

#[derive(Debug, thiserror::Error)]
pub enum IdentityError {
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("cannot read a certificate or key: {0}")]
    Pem(#[from] rustls::pki_types::pem::Error),
    #[error("cannot use the credentials: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot use the authority's certificate: {0}")]
    Authority(#[from] rustls::server::VerifierBuilderError),
    #[error("the certificate was not issued for {0}")]
    NotFor(PeerId),
}

/// Whoever holds this can admit peers. No peer needs it. In PEM.
#[derive(Clone, Serialize, Deserialize)]
pub struct Authority {
    pub certificate: String,
    key: String,
}

/// What one peer needs to prove its id and to check those of others. In PEM.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials").finish_non_exhaustive()
    }
}

impl Authority {
    pub fn generate() -> Result<Self, IdentityError> {
        Self::with_key(KeyPair::generate_for(KEYS)?)
    }

    /// All who know `secret` derive authorities that accept each other's certificates.
    pub fn from_secret(secret: [u8; 32]) -> Result<Self, IdentityError> {
        /// Any 32 bytes after this are an Ed25519 key in PKCS #8 (RFC 8410).
        const HEADER: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];
        let key = [&HEADER[..], &secret].concat();
        Self::with_key(KeyPair::from_pkcs8_der_and_sign_algo(&key.into(), &rcgen::PKCS_ED25519)?)
    }

    fn with_key(key: KeyPair) -> Result<Self, IdentityError> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Shardcount cluster");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(Self { certificate: params.self_signed(&key)?.pem(), key: key.serialize_pem() })
    }

    pub fn issue(&self, peer: PeerId) -> Result<Credentials, IdentityError> {
        self.issue_at(peer, None)
    }

    /// With an address, clients that trust the authority can check the peer by it.
    pub fn issue_at(&self, peer: PeerId, address: Option<IpAddr>) -> Result<Credentials, IdentityError> {
        let issuer = Issuer::from_ca_cert_pem(&self.certificate, KeyPair::from_pem(&self.key)?)?;
        let mut params = CertificateParams::new([name(peer).to_str().into_owned()])?;
        params.distinguished_name.push(DnType::CommonName, peer.to_string());
        params.subject_alt_names.extend(address.map(SanType::IpAddress));
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(KEYS)?;
        let certificate = params.signed_by(&key, &issuer)?.pem();
        Ok(Credentials { authority: self.certificate.clone(), certificate, key: key.serialize_pem() })
    }
}

/// For every use of TLS. The library's own order puts P-384 first, whose exchange takes milliseconds.
#[expect(deprecated, reason = "ring has no post-quantum exchange, but builds anywhere")]
pub fn ciphers() -> Arc<CryptoProvider> {
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() })
}

pub fn name(peer: PeerId) -> ServerName<'static> {
    ServerName::try_from(format!("{peer}.shardcount.internal")).expect("a valid DNS name")
}

pub(crate) fn is_for(certificate: &CertificateDer<'_>, peer: PeerId) -> bool {
    ParsedCertificate::try_from(certificate)
        .is_ok_and(|parsed| verify_server_name(&parsed, &name(peer)).is_ok())
}

/// Shows TLS the year 2000, in which every certificate of an [`Authority`] is valid. A switch with no battery starts in 1970,
/// when none is.
#[derive(Debug)]
struct Timeless;

impl TimeProvider for Timeless {
    fn current_time(&self) -> Option<UnixTime> {
        Some(timeless_now())
    }
}

pub(crate) fn timeless_now() -> UnixTime {
    UnixTime::since_unix_epoch(Duration::from_secs(946_684_800))
}

pub struct Tls {
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
    pub(crate) certificate: CertificateDer<'static>,
    pub(crate) key: Arc<dyn SigningKey>,
    pub(crate) verifier: Arc<dyn ClientCertVerifier>,
}

impl Tls {
    pub fn new(credentials: &Credentials, me: PeerId) -> Result<Self, IdentityError> {
        let certificate = CertificateDer::from_pem_slice(credentials.certificate.as_bytes())?;
        if !is_for(&certificate, me) {
            return Err(IdentityError::NotFor(me));
        }
        let key = PrivateKeyDer::from_pem_slice(credentials.key.as_bytes())?;
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(credentials.authority.as_bytes())?)?;
        let provider = ciphers();
        let versions = [&rustls::version::TLS13];

        let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(Timeless))
            .with_protocol_versions(&versions)?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        client.resumption = Resumption::disabled();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_details(provider.clone(), Arc::new(Timeless))
            .with_protocol_versions(&versions)?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(vec![certificate.clone()], key.clone_key())?;
        server.send_tls13_tickets = 0;
        let (connector, acceptor) = (Arc::new(client).into(), Arc::new(server).into());
        Ok(Self {
            connector,
            acceptor,
            certificate,
            key: provider.key_provider.load_private_key(key)?,
            verifier,
        })
    }
}
