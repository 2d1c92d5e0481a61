//! From a connection's first message to its permit.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use peer::{Error, Permit, scram};
use pgwire::messages::PgWireBackendMessage as Backend;
use pgwire::messages::startup::{Authentication, NegotiateProtocolVersion, SecretKey};

use super::Port;
use super::complaint::{Failure, Result, refusal, refuse, state};
use super::settings::Settings;
use super::wire::{Fields, Wire, malformed, utf8};
use crate::door::USE_TLS;

const DATABASE: &str = "shardcount";
const MAX_LOGIN_BYTES: usize = 4 << 10;
const SCRAM: &str = "SCRAM-SHA-256";
/// It is hashed once for every token.
const MAX_TRANSCRIPT_BYTES: usize = 640;
const LOGIN_TIMEOUT: Duration = Duration::from_secs(30);
const PROTOCOL: u32 = 3 << 16;
/// In the place of a protocol's version.
const CANCEL: u32 = 1234 << 16 | 5678;

pub enum Method {
    /// The token itself, where it stays on this machine.
    Password,
    /// Only a proof of it, so that neither a listener nor an impostor learns it.
    Scram,
}

/// Without a method, it must come back over TLS. `None` if it came only to cancel another connection's statement.
pub async fn log_in(
    port: &Port,
    wire: &mut Wire,
    method: Option<Method>,
) -> Result<Option<(Permit, Settings)>> {
    let login = async {
        let startup = wire.receive_startup(MAX_LOGIN_BYTES).await?;
        let mut fields = Fields(&startup);
        let version = fields.u32()?;
        if version == CANCEL {
            let (pid, secret) = (fields.u32()? as i32, fields.u32()? as i32);
            port.sessions.cancel(pid, &SecretKey::I32(secret)).await;
            return Ok(None);
        }
        let method = method.ok_or_else(|| refusal(state::INVALID_AUTHORIZATION_SPECIFICATION, USE_TLS))?;
        let parameters = negotiate(wire, version, fields)?;
        let permit = match method {
            Method::Password => ask_for_token(port, wire).await?,
            Method::Scram => ask_for_proof(port, wire).await?,
        };
        if parameters.iter().any(|&(name, value)| name == "database" && value != DATABASE) {
            let advice = format!("there is no such database; connect to \"{DATABASE}\"");
            return refuse(state::INVALID_CATALOG_NAME, advice);
        }
        Ok(Some((permit, Settings::at_startup(&parameters)?)))
    };
    tokio::time::timeout(LOGIN_TIMEOUT, login).await.map_err(std::io::Error::from)?
}

/// Reads the client's parameters, and tells one that speaks a later protocol to fall back.
fn negotiate<'a>(wire: &mut Wire, version: u32, mut fields: Fields<'a>) -> Result<Vec<(&'a str, &'a str)>> {
    if version >> 16 != PROTOCOL >> 16 {
        return refuse(state::FEATURE_NOT_SUPPORTED, "use version 3 of PostgreSQL's protocol");
    }
    let (mut parameters, mut extensions) = (Vec::new(), Vec::new());
    loop {
        match fields.text()? {
            "" => break,
            name if name.starts_with("_pq_.") => extensions.push(fields.text().map(|_| name.to_owned())?),
            name => parameters.push((name, fields.text()?)),
        }
    }
    if version != PROTOCOL || !extensions.is_empty() {
        wire.put(Backend::NegotiateProtocolVersion(NegotiateProtocolVersion::new(
            PROTOCOL as i32,
            extensions,
        )));
    }
    Ok(parameters)
}

async fn ask_for_token(port: &Port, wire: &mut Wire) -> Result<Permit> {
    let password = ask(wire, Authentication::CleartextPassword).await?;
    port.peer.authorize(Fields(&password).text()?).await.map_err(turn_away)
}

/// The exchange of RFC 5802, without channel binding.
async fn ask_for_proof(port: &Port, wire: &mut Wire) -> Result<Permit> {
    let first = ask(wire, Authentication::SASL(vec![SCRAM.into()])).await?;
    let mut fields = Fields(&first);
    let (SCRAM, Some(first)) = (fields.text()?, fields.value()?) else { return Err(malformed()) };
    let (header, greeting) = utf8(first)?.split_at_checked(3).ok_or_else(malformed)?;
    let ("n,," | "y,,", Some(client_nonce)) =
        (header, greeting.split(',').find_map(|it| it.strip_prefix("r=")))
    else {
        return Err(malformed());
    };

    let nonce = format!("{client_nonce}{:016x}{:016x}", port.host.random(), port.host.random());
    let challenge = format!("r={nonce},s={},i={}", BASE64.encode(scram::SALT), scram::ITERATIONS);
    let last = ask(wire, Authentication::SASLContinue(challenge.clone().into())).await?;
    let (echo, proof) = utf8(&last)?.rsplit_once(",p=").ok_or_else(malformed)?;
    let proof = BASE64.decode(proof).ok().and_then(|proof| proof.try_into().ok()).ok_or_else(malformed)?;
    let transcript = format!("{greeting},{challenge},{echo}");
    if echo != format!("c={},r={nonce}", BASE64.encode(header)) || transcript.len() > MAX_TRANSCRIPT_BYTES {
        return Err(malformed());
    }

    let (permit, signature) = port.peer.authorize_proof(&transcript, proof).await.map_err(turn_away)?;
    let farewell = format!("v={}", BASE64.encode(signature));
    wire.put(Backend::Authentication(Authentication::SASLFinal(farewell.into())));
    Ok(permit)
}

async fn ask(wire: &mut Wire, question: Authentication) -> Result<Vec<u8>> {
    wire.put(Backend::Authentication(question));
    wire.flush().await?;
    match wire.receive(MAX_LOGIN_BYTES).await? {
        (b'p', answer) => Ok(answer),
        _ => Err(std::io::Error::other("the client did not log in").into()),
    }
}

fn turn_away(error: Error) -> Failure {
    match error {
        Error::Unauthorized => {
            refusal(state::INVALID_PASSWORD, "password authentication failed; give a token as the password")
        }
        other => other.into(),
    }
}
