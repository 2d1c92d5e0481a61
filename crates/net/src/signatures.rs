//! A peer's word that others can pass on. It is signed with the key of the peer's certificate, so it outlasts the peer and its disk.

use rustls::SignatureScheme;
use rustls::pki_types::CertificateDer;
use rustls::server::ParsedCertificate;
use serde::{Deserialize, Serialize};

use crate::identity::{Tls, ciphers, is_for, timeless_now};
use crate::{Net, PeerId};

const SCHEME: SignatureScheme = SignatureScheme::ECDSA_NISTP256_SHA256;
/// The public key ends its description in a certificate.
const KEY_BYTES: usize = 65;
/// Nothing that TLS has this key sign begins so.
const CONTEXT: &[u8] = b"shardcount statement\0";

/// A peer without credentials leaves all but `signer` empty, and checks nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signature {
    pub signer: PeerId,
    certificate: Vec<u8>,
    bytes: Vec<u8>,
}

impl Signature {
    /// What a simulated peer signs with.
    pub fn blank(signer: PeerId) -> Signature {
        Signature { signer, certificate: Vec::new(), bytes: Vec::new() }
    }
}

impl Tls {
    fn sign(&self, signer: PeerId, statement: &[u8]) -> Option<Signature> {
        let bytes = self.key.choose_scheme(&[SCHEME])?.sign(&[CONTEXT, statement].concat()).ok()?;
        Some(Signature { signer, certificate: self.certificate.to_vec(), bytes })
    }

    fn is_genuine(&self, signature: &Signature, statement: &[u8]) -> bool {
        let certificate = CertificateDer::from_slice(&signature.certificate);
        let Ok(parsed) = ParsedCertificate::try_from(&certificate) else { return false };
        let (description, signed) = (parsed.subject_public_key_info(), [CONTEXT, statement].concat());
        let Some(key) = description.last_chunk::<KEY_BYTES>() else { return false };
        let schemes = ciphers().signature_verification_algorithms.mapping.iter();
        let mut algorithms = schemes.filter(|(scheme, _)| *scheme == SCHEME).flat_map(|(_, it)| *it);
        is_for(&certificate, signature.signer)
            && self.verifier.verify_client_cert(&certificate, &[], timeless_now()).is_ok()
            && algorithms.any(|it| it.verify_signature(key, &signed, &signature.bytes).is_ok())
    }
}

impl Net {
    /// `None` if this peer's key is not of the kind that an authority issues.
    pub fn sign(&self, statement: &[u8]) -> Option<Signature> {
        self.0.tls.as_ref().map_or(Some(Signature::blank(self.me())), |tls| tls.sign(self.me(), statement))
    }

    /// Whether the signer, who may have been revoked since, has said that. It takes too long for the I/O thread.
    pub fn is_genuine(&self, signature: &Signature, statement: &[u8]) -> bool {
        self.0.tls.as_ref().is_none_or(|tls| tls.is_genuine(signature, statement))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::{Authority, IdentityError};

    #[test]
    fn a_signature_passes_only_for_its_statement_its_signer_and_its_authority() -> Result<(), IdentityError> {
        let (ours, theirs) = (Authority::generate()?, Authority::generate()?);
        let peer = |authority: &Authority, id| Tls::new(&authority.issue(PeerId(id))?, PeerId(id));
        let (reader, signer, stranger) = (peer(&ours, 0)?, peer(&ours, 1)?, peer(&theirs, 1)?);
        let sound = signer.sign(PeerId(1), b"this").unwrap();
        assert!(reader.is_genuine(&sound, b"this") && !reader.is_genuine(&sound, b"that"));
        for forged in [
            signer.sign(PeerId(2), b"this").unwrap(),
            stranger.sign(PeerId(1), b"this").unwrap(),
            Signature { signer: PeerId(0), certificate: reader.certificate.to_vec(), ..sound },
            Signature::blank(PeerId(1)),
        ] {
            assert!(!reader.is_genuine(&forged, b"this"), "{forged:?}");
        }
        Ok(())
    }
}
