//! TLS for clients, on the same ports as plain text, and who may do without it.
//!
//! A token that crosses a network in the clear is as good as stolen. So unless the operator says otherwise, only
//! clients on this machine are served without TLS.

use std::io::{self, Cursor};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use host::Stream;
use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::connections::Connection;

/// For a client's first bytes and its handshake.
const GREETING: Duration = Duration::from_secs(30);
const TLS_HANDSHAKE: u8 = 22;
/// A length of 8, and PostgreSQL's codes 1234.5679 and 1234.5680.
const POSTGRES_ASKS_TLS: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];
const POSTGRES_ASKS_GSS: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 48];

pub(crate) const USE_TLS: &str = "this peer takes your token only over TLS; connect with it";

#[derive(Clone)]
pub struct Door {
    tls: TlsAcceptor,
    shown: Arc<Shown>,
    plaintext: Plaintext,
    passage: Arc<Passage>,
}

/// The certificate that the next client gets.
#[derive(Debug)]
struct Shown(Mutex<Arc<CertifiedKey>>);

impl ResolvesServerCert for Shown {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.lock().clone())
    }
}

/// Fails unless the key is the certificate's.
fn certified(certificate: &str, key: &str) -> io::Result<Arc<CertifiedKey>> {
    let chain: Result<_, _> = CertificateDer::pem_slice_iter(certificate.as_bytes()).collect();
    let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).map_err(io::Error::other)?;
    let certified = CertifiedKey::from_der(chain.map_err(io::Error::other)?, key, &net::identity::ciphers());
    Ok(Arc::new(certified.map_err(io::Error::other)?))
}

/// What the stream of a client that has been let in is put through.
type Passage = dyn Fn(Box<dyn Stream>) -> Box<dyn Stream> + Send + Sync;

/// From where tokens are taken without TLS.
#[derive(Clone, Copy, Default, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Plaintext {
    // Not the default, since local scripts would need TLS too. Choose it if others can watch the machine's own
    // traffic, or a proxy on it passes on remote clients. Nothing was measured. See journal/postgres-port.md.
    Never,
    /// From the peer's own machine
    #[default]
    Local,
    // Not the default, since it gives tokens away. Choose it only on a trusted network, for clients that have no
    // TLS. What it saves was not measured. See journal/switches.md.
    /// Anyone on the way can read them
    Anywhere,
}

pub(crate) struct Visitor {
    pub stream: Box<dyn Stream>,
    /// Whether tokens are taken on this connection.
    pub private: bool,
    /// Whether it is plain text that never leaves this machine.
    pub local: bool,
}

impl Door {
    /// Both in PEM. The certificate may be followed by its chain.
    pub fn new(certificate: &str, key: &str, plaintext: Plaintext) -> io::Result<Self> {
        let shown = Arc::new(Shown(certified(certificate, key)?.into()));
        let builder = ServerConfig::builder_with_provider(net::identity::ciphers())
            .with_safe_default_protocol_versions();
        let config =
            builder.map_err(io::Error::other)?.with_no_client_auth().with_cert_resolver(shown.clone());
        Ok(Self { tls: Arc::new(config).into(), shown, plaintext, passage: Arc::new(|stream| stream) })
    }

    /// Shows new clients this certificate, at every clone of the door. Returns whether it is another than before.
    pub fn renew(&self, certificate: &str, key: &str) -> io::Result<bool> {
        let renewed = certified(certificate, key)?;
        Ok(std::mem::replace(&mut *self.shown.0.lock(), renewed.clone()).cert != renewed.cert)
    }

    /// Clients do not come through `host`, so this is where a test slows their streams.
    pub fn behind(
        self,
        passage: impl Fn(Box<dyn Stream>) -> Box<dyn Stream> + Send + Sync + 'static,
    ) -> Self {
        Self { passage: Arc::new(passage), ..self }
    }

    pub(crate) async fn admit_http(&self, stream: TcpStream, connection: &Connection) -> io::Result<Visitor> {
        let socket = stream.as_raw_fd();
        let greet = async {
            let mut first = [0];
            stream.peek(&mut first).await?;
            if first == [TLS_HANDSHAKE] {
                return self.secure(connection.count_reads(socket, stream)).await;
            }
            Ok(self.plain(is_local(&stream)?, connection.count_reads(socket, stream)))
        };
        timeout(GREETING, greet).await?
    }

    /// Reads no further than the request for TLS, so that nothing sent in the clear can pass for encrypted.
    pub(crate) async fn admit_postgres(
        &self,
        mut stream: TcpStream,
        connection: &Connection,
    ) -> io::Result<Visitor> {
        let socket = stream.as_raw_fd();
        let greet = async {
            let mut first = [0; 8];
            stream.read_exact(&mut first).await?;
            if first == POSTGRES_ASKS_GSS {
                stream.write_all(b"N").await?;
                stream.read_exact(&mut first).await?;
            }
            if first == POSTGRES_ASKS_TLS {
                stream.write_all(b"S").await?;
                return self.secure(connection.count_reads(socket, stream)).await;
            }
            let local = is_local(&stream)?;
            let (reader, writer) = stream.into_split();
            let stream = tokio::io::join(Cursor::new(first).chain(reader), writer);
            Ok(self.plain(local, connection.count_reads(socket, stream)))
        };
        timeout(GREETING, greet).await?
    }

    async fn secure(&self, stream: impl Stream) -> io::Result<Visitor> {
        let stream = Box::new(Box::pin(self.tls.accept(stream)).await?);
        Ok(Visitor { stream: (self.passage)(stream), private: true, local: false })
    }

    fn plain(&self, local: bool, stream: impl Stream) -> Visitor {
        let private = match self.plaintext {
            Plaintext::Never => false,
            Plaintext::Local => local,
            Plaintext::Anywhere => true,
        };
        Visitor { stream: (self.passage)(Box::new(stream)), private, local }
    }
}

fn is_local(stream: &TcpStream) -> io::Result<bool> {
    let (client, own) = (stream.peer_addr()?.ip(), stream.local_addr()?.ip());
    Ok(client == own || client.to_canonical().is_loopback())
}
