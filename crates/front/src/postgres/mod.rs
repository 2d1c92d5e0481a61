//! PostgreSQL's simple query protocol, with a token as the password.
//!
//! A session is one straight line: start, log in, then statements. Nothing reaches a statement without
//! passing the login, whatever errors come before. Prepared statements and SCRAM are left out.

mod reply;

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::{SinkExt, StreamExt};
use host::{Host, Stream};
use peer::Peer;
use pgwire::api::auth::{
    DefaultServerParameterProvider, finish_authentication, protocol_negotiation,
    save_startup_parameters_to_metadata,
};
use pgwire::api::query::send_ready_for_query;
use pgwire::api::{ClientInfo, ConnectionHandle, ConnectionManager, DefaultClient, PgWireConnectionState};
use pgwire::error::{PgWireError, PgWireResult};
use pgwire::messages::response::{EmptyQueryResponse, GssEncResponse, SslResponse, TransactionStatus};
use pgwire::messages::startup::{Authentication, SecretKey};
use pgwire::messages::{
    PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend, SslNegotiationMetaMessage,
};
use pgwire::tokio::server::PgWireMessageServerCodec;
use tokio::io::{AsyncReadExt, Join, ReadHalf, Take, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::codec::Framed;

use self::reply::{complaint, refusal};
use crate::MAX_SQL_BYTES;
use crate::connections::{Connection, Stage};
use crate::door::{Door, USE_TLS, Visitor};

const DATABASE: &str = "shardcount";
const MAX_LOGIN_BYTES: u64 = 16 << 10;
const LOGIN_TIMEOUT: Duration = Duration::from_secs(30);

/// The library would buffer a message of a gigabyte, so the socket gives out after a set number of bytes.
type Socket =
    Framed<Join<Take<ReadHalf<Box<dyn Stream>>>, WriteHalf<Box<dyn Stream>>>, PgWireMessageServerCodec<()>>;

struct Session {
    socket: Socket,
    connection: Connection,
    /// Whether a password may be asked for.
    private: bool,
    peer: Peer,
    host: Host,
    sessions: Arc<ConnectionManager>,
    /// What arrived while a statement ran.
    early: Option<Frontend>,
}

/// Never returns.
pub async fn serve(listener: TcpListener, door: Door, peer: Peer, host: Host) {
    let sessions = Arc::new(ConnectionManager::new());
    let converse = async |stream: TcpStream, connection: Connection, door: Door, peer, host, sessions| {
        let client = DefaultClient::new(stream.peer_addr()?, false);
        let Visitor { stream, private } = door.admit_postgres(stream).await?;
        let (reader, writer) = tokio::io::split(connection.watch(stream));
        let stream = tokio::io::join(reader.take(MAX_LOGIN_BYTES), writer);
        let socket = Framed::new(stream, PgWireMessageServerCodec::new(client));
        Session { socket, connection, private, peer, host, sessions, early: None }.run().await
    };
    crate::listen::accept(listener, host.memory().clone(), |stream, connection| {
        let session =
            converse(stream, connection, door.clone(), peer.clone(), host.clone(), sessions.clone());
        async move {
            if let Err(error) = session.await {
                tracing::debug!(%error, "a PostgreSQL connection ended badly");
            }
        }
    })
    .await;
}

impl Session {
    async fn run(mut self) -> PgWireResult<()> {
        let Ok(login) = tokio::time::timeout(LOGIN_TIMEOUT, self.log_in()).await else { return Ok(()) };
        let Some(token) = login? else { return Ok(()) };

        self.connection.showed_token();
        let key = self.host.random();
        let (pid, secret) = ((key >> 33) as i32, SecretKey::I32(key as i32));
        let (handle, _registered) = self.sessions.register(pid, secret.clone());
        self.socket.set_pid_and_secret_key(pid, secret);
        let mut parameters = DefaultServerParameterProvider::default();
        parameters.server_version = format!("16.0 (Shardcount {})", env!("CARGO_PKG_VERSION"));
        finish_authentication(&mut self.socket, &parameters).await?;

        loop {
            match self.next_request().await? {
                Frontend::Query(query) => self.statement(&query.query, &token, &handle).await?,
                Frontend::Terminate(_) => return Ok(()),
                Frontend::Sync(_) => {}
                _ => {
                    let advice = "prepared statements are not supported; use the simple query protocol";
                    self.socket.send(complaint("ERROR", "0A000", advice)).await?;
                    while !matches!(self.next_request().await?, Frontend::Sync(_)) {}
                }
            }
            send_ready_for_query(&mut self.socket, TransactionStatus::Idle).await?;
        }
    }

    /// The client's token, if it is a good one.
    async fn log_in(&mut self) -> PgWireResult<Option<String>> {
        let startup = loop {
            match receive(&mut self.socket).await? {
                Frontend::SslNegotiation(SslNegotiationMetaMessage::PostgresSsl(_)) => {
                    self.socket.send(Backend::SslResponse(SslResponse::Refuse)).await?;
                }
                Frontend::SslNegotiation(SslNegotiationMetaMessage::PostgresGss(_)) => {
                    self.socket.send(Backend::GssEncResponse(GssEncResponse::Refuse)).await?;
                }
                Frontend::SslNegotiation(_) => self.socket.set_state(PgWireConnectionState::AwaitingStartup),
                Frontend::Startup(startup) => break startup,
                Frontend::CancelRequest(cancel) => {
                    self.sessions.cancel(cancel.pid, &cancel.secret_key).await;
                    return Ok(None);
                }
                _ => return Ok(None),
            }
        };
        if !self.private {
            self.socket.send(complaint("FATAL", "28000", USE_TLS)).await?;
            return Ok(None);
        }
        protocol_negotiation(&mut self.socket, &startup).await?;
        save_startup_parameters_to_metadata(&mut self.socket, &startup);
        self.socket.set_state(PgWireConnectionState::AuthenticationInProgress);
        self.socket.send(Backend::Authentication(Authentication::CleartextPassword)).await?;

        let Frontend::PasswordMessageFamily(password) = receive(&mut self.socket).await? else {
            return Ok(None);
        };
        let token = password.into_password()?.password;
        let (code, advice) = if self.peer.authorize(&token).await.is_err() {
            ("28P01", "password authentication failed; give a token as the password".to_owned())
        } else if startup.parameters.get("database").is_some_and(|name| name != DATABASE) {
            ("3D000", format!("there is no such database; connect to \"{DATABASE}\""))
        } else {
            return Ok(Some(token));
        };
        self.socket.send(complaint("FATAL", code, advice)).await?;
        Ok(None)
    }

    async fn next_request(&mut self) -> PgWireResult<Frontend> {
        let request = match self.early.take() {
            Some(request) => request,
            None => {
                self.free_buffers();
                self.allow_one_request();
                receive(&mut self.socket).await?
            }
        };
        self.allow_one_request();
        Ok(request)
    }

    /// An idle session would otherwise keep room for its longest message each way.
    fn free_buffers(&mut self) {
        let shrink = |buffer: &mut BytesMut| *buffer = BytesMut::from(&buffer[..]);
        shrink(self.socket.read_buffer_mut());
        shrink(self.socket.write_buffer_mut());
        self.connection.keeps(self.socket.read_buffer().len());
    }

    fn allow_one_request(&mut self) {
        self.socket.get_mut().reader_mut().set_limit(MAX_SQL_BYTES as u64);
    }

    async fn statement(&mut self, text: &str, token: &str, handle: &ConnectionHandle) -> PgWireResult<()> {
        if text.chars().all(|c| c == ';' || c.is_whitespace()) {
            return Ok(self.socket.feed(Backend::EmptyQueryResponse(EmptyQueryResponse::new())).await?);
        }
        self.connection.enter(Stage::Working);
        let cancelled = handle.start_query().await;
        let answering = async {
            // Again each time, since a token may be revoked while its session lasts.
            let permit = self.peer.authorize(token).await?;
            self.peer.sql(permit, text, peer::Options::default()).await
        };
        let hung_up = async {
            self.early = Some(receive(&mut self.socket).await?);
            std::future::pending().await
        };
        let outcome = tokio::select! {
            answer = answering => answer.map_err(|error| refusal(&error)),
            _ = cancelled => Err(complaint("ERROR", "57014", "the statement was cancelled")),
            ended = hung_up => return ended,
        };
        self.connection.enter(Stage::Waiting);
        match outcome {
            Ok(answer) => reply::send(&mut self.socket, answer).await,
            Err(error) => Ok(self.socket.feed(error).await?),
        }
    }
}

async fn receive(socket: &mut Socket) -> PgWireResult<Frontend> {
    socket.next().await.unwrap_or_else(|| Err(PgWireError::IoError(std::io::ErrorKind::UnexpectedEof.into())))
}
